package front

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/patience"
)

// B711.
func TestANodeInAMinorityKeepsOnlyTheWaitsThatCouldLoseAnItem(t *testing.T) {
	server := &Server{config: Config{Plain: &Plain{Trouble: func() string { return "CLUSTERDOWN this node is cut off" }}}}
	for line, stays := range map[string]bool{"blpop q 1": true, "bzpopmin q 0": true, "brpoplpush q q 1": false, "lpush q job": false} {
		words, k := strings.Fields(line), &call{conn: &conn{server: server, loop: &loop{server: server}, client: &clientPart{client: new(client)}}}
		k.Batch = command.New(words[0], words[1:]...)
		if k.admit(); k.StaysPatient() != stays {
			t.Errorf("whether %q is kept is %v", line, !stays)
		}
	}
}

// B3282. The node must learn of a cut before a timeout of 1 s, and the loop's own tick comes only once a second.
func TestANodeAsksForItsReachAsSoonAsAJobQueuesWriteIsSlow(t *testing.T) {
	asked := false
	l := loneLoop(Config{Plain: &Plain{Warn: func([]patience.Warning) {}, Reach: func() patience.Reach { asked = true; return patience.ToAll }}})
	c := l.arrive(1)
	k := c.newCall()
	k.whileHeard = true
	c.push(k)
	c.step(patience.Event{Kind: patience.Take, Write: 1})
	c.isWatched, l.writing = true, append(l.writing, c)
	for l.now = 0; l.now <= patience.SlowAfter+2*patience.TickEvery; l.now += patience.TickEvery {
		if l.watchWaiting(); asked && l.now < patience.SlowAfter {
			t.Fatal("it asks about a write that is not slow")
		}
	}
	if !asked {
		t.Error("it has not asked")
	}
}
