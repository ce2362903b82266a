package forward

import (
	"strings"
	"sync/atomic"
	"testing"
)

func TestAScriptsSourceGoesOnlyToALeaderThatLacksIt(t *testing.T) {
	const source = "return(KEYS[1])"
	var sources atomic.Int32
	r := newRig(t, func(a attempt) string {
		switch {
		case strings.Contains(a.commands, source):
			sources.Add(1)
		case sources.Load() == 0:
			return "-NOSCRIPT No matching script. Please use EVAL.\r\n"
		}
		return bulk("ran")
	})
	u := r.send()
	for range 3 {
		u.send("EVAL " + source + " 1 {k}").expect("ran")
	}
	if sources.Load() != 1 {
		t.Errorf("three calls sent the source %d times", sources.Load())
	}
}

func TestAScriptThatIsResentWithItsSourceKeepsATokenInDoubt(t *testing.T) {
	const source = "return(KEYS[1])"
	var doubted atomic.Value
	r := newRig(t, func(a attempt) string {
		switch {
		case doubted.CompareAndSwap(nil, a.token):
			return "-UNCERTAIN\r\n"
		case !strings.Contains(a.commands, source):
			return "-NOSCRIPT No matching script. Please use EVAL.\r\n"
		case a.token != doubted.Load() || a.first:
			return bulk("ran twice")
		}
		return bulk("replayed")
	})
	r.send("EVAL " + source + " 1 {k}").expect("replayed")
}
