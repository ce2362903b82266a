package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// A link that has been in trouble for longer than most elections take is appealed against, so often.
	appealAfter = time.Second
	appealPause = 50 * time.Millisecond

	// A node is missed once it has answered nothing in so long a run of appeals.
	missedAfter = time.Second
	// A longer gap ends the run: no call has waited, or the client itself was paused.
	appealGapMax = missedAfter
)

// appeals is the state of those that are put to a node, and of those against it.
type appeals struct {
	appealing, pinging, heard atomic.Bool
	appealedAt, silentSince   time.Time // the patrol's own
}

// appeal asks another node for a key whose leader has long been out of reach. The answer is only a redirection.
// But a leader that is told of such redirections, and gets no request from anybody, hands its groups over.
// So it is asked too, in case the trouble is with one connection, or a large command on a thin network.
// One that other clients do reach hands them over only if it is said to be missed.
func (r *routes) appeal(now time.Time, leader *node, key string) {
	r.mu.Lock()
	other := r.nodes[rand.N(len(r.nodes))]
	r.mu.Unlock()
	gap := now.Sub(leader.appealedAt)
	if gap < appealPause || other == leader || r.client.closed.Load() {
		return
	}
	if leader.appealedAt = now; leader.heard.Swap(false) || gap > appealGapMax {
		leader.silentSince = now
	}
	var missed *node
	if now.Sub(leader.silentSince) > missedAfter {
		missed = leader
	}
	leader.ping(now)
	leader.askForKey(now, key, nil)
	other.askForKey(now, key, missed)
}

// ping goes where nothing is held, so that a group that cannot commit does not make its leader seem out of reach.
func (n *node) ping(now time.Time) {
	if !n.pinging.Swap(true) {
		n.routesLink().ask(now, n.ends(&n.pinging), "CLUSTER", "MYID")
	}
}

func (n *node) askForKey(now time.Time, key string, missed *node) {
	if n.appealing.Swap(true) {
		return
	}
	if missed != nil {
		n.appealsLink().ask(now, func(*reply, error) {}, "UNREACHED", missed.addr)
	}
	n.appealsLink().ask(now, n.ends(&n.appealing), "EXISTS", key)
}

func (n *node) ends(asking *atomic.Bool) func(*reply, error) {
	return func(_ *reply, err error) {
		if err == nil {
			n.heard.Store(true)
		}
		asking.Store(false)
	}
}
