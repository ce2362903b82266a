package front

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/patience"
)

// startPace is how often a call that waits for its node to start looks again.
const startPace = 50 * time.Millisecond

// awaitsPeers reports whether a plain address has been in trouble ever since it started, as it is until it has heard from its peers.
func (s *Server) awaitsPeers() bool {
	if !s.isPlain() || s.wasWell.Load() {
		return false
	}
	if s.isTroubled() {
		return true
	}
	s.wasWell.Store(true)
	return false
}

// awaitsStart is for a call that came before the node had a cluster, or had heard from it. It reports whether the call waits for that, which it does in a numbered database, or with unlimited patience.
// The connection runs nothing else meanwhile, and the call is then dispatched again. If its time has run out, it is hung up on, as it would be by a Redis that is not yet listening.
func (c *conn) awaitsStart(k *call, keys int) bool {
	s := c.server
	isStarting := func() bool { return s.clusterID() == "" || !k.waitsOut && s.awaitsPeers() }
	switch {
	case !s.isPlain() || c.ended:
		return false
	case k.patience != 0 && !c.pipelineWrote && (c.leaving.Load() || isStarting() || k.due-timeLeftMin <= c.loop.now): // It has waited in vain.
		c.endWithout(k)
		k.Answered(nil)
		return true
	case k.patience != 0:
		_ = c.checkCluster(commands["get"], nil) // If that fails, the call is turned away, and the next command is told why.
		return false
	case c.database == 0 && c.patience(&k.Batch) != patience.Unlimited || k.admit() != "":
		return false
	}
	k.alone = true
	again, until := preparation{call: k, ready: true, slot: k.Slot, keys: keys}, min(k.due, c.loop.now+longPatience)
	go func() {
		for isStarting() && !c.leaving.Load() && time.Since(s.started) < until {
			time.Sleep(startPace)
		}
		c.loop.post(func(in *inbox) { in.prepared = append(in.prepared, again) })
	}()
	return true
}
