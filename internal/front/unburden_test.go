package front

import (
	"strings"
	"testing"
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
		r.loop.await(func() {
			for c := range r.loop.conns {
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
