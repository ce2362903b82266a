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
