package queues

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
)

// The pops reach the leader over a few connections that they share. If each waited there for the one before to commit, most would run out of time.
func TestPopsThatNeedNotWaitShareTheirCommits(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	const workers = 640
	shared := s.goClient(s.Addrs()...)
	var senders []sender
	for range workers {
		senders = append(senders, s.over(s.proxy.Addr), shared)
	}
	s.ask("RPUSH {q}l" + strings.Repeat(" a", len(senders)))
	for _, n := range s.Nodes {
		e2e.NoError(t, n.Suffer(fault.Conditions{SyncDelay: 150 * time.Millisecond}))
	}
	time.Sleep(time.Second) // The nodes take a moment to read their faults.
	var pops []func(string)
	for _, send := range senders {
		pops = append(pops, s.start(send, "BLPOP {q}l 0"))
	}
	for _, expect := range pops {
		expect("{q}l a")
	}
}
