package front

import (
	"io"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestAConnectionWhoseWriteHasBegunIsNotClosedWhileACommandCanBeRefused(t *testing.T) {
	r := newLoneRig(t, Config{Plain: &Plain{Cluster: func() string { return "test" }, Trouble: func() string { return "" }}})
	seen, release := r.stall("k")
	value, begun := strings.Repeat("v", 1<<20), r.dial()
	begun.send(encode("MSET", "k", value, "k", value, "k", value))
	await(t, "the write has begun", func() bool { return seen() == 1 })
	large := encode("SET", "k", value)
	for range 200 {
		r.dial().send(large[:len(large)-1])
	}
	await(t, "many commands have been refused", func() bool {
		skipping := 0
		r.onEachLoop(func(l *loop) {
			for c := range l.conns {
				if c.parser.Partial() && len(c.in) == 0 {
					skipping++
				}
			}
		})
		return skipping >= 30
	})
	release()
	begun.expect("OK")
}

func TestAConnectionThatHasWrittenIsNotClosedForItsUnreadReplies(t *testing.T) {
	r := newLoneRig(t, Config{tick: time.Hour, Plain: &Plain{Cluster: func() string { return "test" }, Trouble: func() string { return "" }}})
	r.narrow()
	const reads = 16 << 10
	r.dial().play("SET k " + strings.Repeat("v", 900) + " -> OK")
	var users []user
	for range 12 {
		u := r.dial()
		go io.WriteString(u, "INCR n\r\n"+strings.Repeat("GET k\r\n", reads))
		users = append(users, u)
	}
	for before := uint64(0); before < 2 || before < r.commands(); time.Sleep(200 * time.Millisecond) {
		before = r.commands()
	}
	var reading sync.WaitGroup
	for _, u := range users {
		reading.Go(func() {
			for i := range 1 + reads {
				if _, err := u.Replies.Read(); err != nil {
					t.Errorf("reply %d: %v", i, err)
					return
				}
			}
		})
	}
	reading.Wait()
}

func TestABurstOfMiddlingCommandsClosesNoConnectionThatHasWritten(t *testing.T) {
	r := newLoneRig(t, Config{tick: time.Hour, Plain: &Plain{Cluster: func() string { return "test" }, Trouble: func() string { return "" }}})
	set := encode("SET", "k", strings.Repeat("v", 100_000))
	var users []user
	for range 1500 {
		u := r.dial()
		u.send("INCR n\r\n" + set[:len(set)-1])
		u.expect("…")
		users = append(users, u)
	}
	for _, u := range users {
		u.send("\nPING\r\n")
		u.expect("…", "PONG")
	}
}
