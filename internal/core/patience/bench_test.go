package patience

import (
	"bytes"
	"testing"
	"time"
)

// BenchmarkOneWriteAtATime is all that the rule does for a write, when 10,000 healthy connections take turns.
func BenchmarkOneWriteAtATime(b *testing.B) {
	conns, request := make([]Conn, 10_000), bytes.Repeat([]byte("x"), 120)
	var marks Marks
	for i := 0; b.Loop(); i++ {
		c, now := &conns[i*7919%len(conns)], time.Duration(i)*time.Microsecond
		c.Step(now, Event{Kind: Input, Paused: true, Bytes: request}, &marks)
		c.Step(now, Event{Kind: Take, Write: uint64(i) + 1, Since: now}, &marks)
		c.Step(now, Event{Kind: Reply, Write: uint64(i) + 1, Succeeded: true}, &marks)
	}
}

// BenchmarkAnAnnouncedPipeline is all that the rule does for a pipeline of 16 writes, at their node and at its two witnesses.
func BenchmarkAnAnnouncedPipeline(b *testing.B) {
	const writes, writeBytes = 16, 40
	conns, input := make([]Conn, 100), bytes.Repeat([]byte("x"), writes*writeBytes)
	announcer := NewAnnouncer(1 << 40)
	for i := range conns {
		conns[i].AnnounceTo(announcer)
	}
	var marks Marks
	var witnesses [2]Witness
	for i := 0; b.Loop(); i++ {
		c, now := &conns[i%len(conns)], time.Duration(i)*100*time.Microsecond
		c.Step(now, Event{Kind: Input, Paused: true, Bytes: input}, &marks)
		for w := range writes {
			c.Step(now, Event{Kind: Take, Write: uint64(i*writes + w + 1), Since: now, Bytes: input[(w+1)*writeBytes:]}, &marks)
		}
		frame := announcer.Frame(now, false)
		for w := range witnesses {
			if err := witnesses[w].Take(now, 1, frame); err != nil {
				b.Fatal(err)
			}
		}
		for w := range writes {
			c.Step(now, Event{Kind: Reply, Write: uint64(i*writes + w + 1), Succeeded: true}, &marks)
		}
	}
}
