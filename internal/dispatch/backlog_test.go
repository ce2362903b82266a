package dispatch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// A bound on large replies must not hold other calls back, or they expire behind a long backlog (B97).
func TestAWriteIsSentWhileManyLargeRepliesAreOwed(t *testing.T) {
	const size = 1 << 20
	large := fmt.Sprintf("$%d\r\n%s", size, strings.Repeat("x", size))
	f := startFake(t, 1, inTurn(large, "-TRYAGAIN too many large replies are waiting", large, goSilent))
	c := f.dial(t, Options{Timeout: time.Minute, AttemptTimeout: time.Minute})
	read := get("large")
	for range 2 {
		if r := c.do(t.Context(), read); r.Err != nil {
			t.Fatal(r.Err)
		}
	}
	for range 100 {
		c.Go(&Call{Command: read})
	}
	c.Go(&Call{Command: incr("count")})
	isWrite := func(command string) bool { return strings.Contains(command, "count") }
	for start := time.Now(); !slices.ContainsFunc(f.commands(), isWrite); time.Sleep(time.Millisecond) {
		if time.Since(start) > 20*time.Second {
			t.Fatalf("the write is held back, after %d reads", len(f.commands()))
		}
	}
}
