package front

import (
	"log/slog"
	"testing"
)

// pingFirst begins a connection with PING, and sends the next command unless that has failed.
func (l *loop) pingFirst(next string) (fails bool) {
	c := l.connect(origin{source: sourceOfHost(1)})
	if c.runPlain(commands["ping"]) {
		return true
	}
	c.runPlain(commands[next])
	return false
}

func loneHealthyLoop() *loop {
	return loneLoop(Config{Plain: &Plain{Trouble: func() string { return "" }}, Log: slog.New(slog.DiscardHandler)})
}

// B3901.
func TestADrainFailsNoPingOfAHostThatHasOnlyPrograms(t *testing.T) {
	l := loneHealthyLoop()
	for range 2 * checksToPass {
		l.pingFirst("select")
	}
	l.server.draining.hasBegun.Store(true)
	for range 2 * checksToPass {
		if l.pingFirst("select") || l.server.checkers.areAwaited(l.now) {
			t.Fatal("it is taken for a load balancer")
		}
	}
}

// B3900.
func TestProgramsPingsDoNotUseUpTheChecksOfTheirLoadBalancer(t *testing.T) {
	l := loneHealthyLoop()
	for _, next := range []string{"quit", "select", "info"} {
		l.pingFirst(next)
	}
	l.server.draining.hasBegun.Store(true)
	for range checksToFail {
		if !l.pingFirst("select") {
			t.Fatal("what may be a check has passed")
		}
	}
	if !l.server.checkers.areAwaited(l.now + checkGapMax/2) {
		t.Error("the port would close before the next check")
	}
}
