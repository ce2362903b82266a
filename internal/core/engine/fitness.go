package engine

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	stepsPerNode = 12 // that it takes a node to give away its share of the groups
	clearTicks   = 50 // after a leadership has ended, for a jam to show
)

// freeBytesMin is the least room in which a large write is sure to fit.
const freeBytesMin = 2 << 20

// Space is that of the file system under a node's directory; the zero value if it is unknown.
type Space struct {
	FreeBytes int64 `json:"free_bytes"`
	SizeBytes int64 `json:"size_bytes"`
}

// Full reports whether the next write may well fail.
func (s Space) Full() bool { return s.SizeBytes > 0 && s.FreeBytes < freeBytesMin }

// SetSpace tells the engine how much room its disk has.
func (e *Engine) SetSpace(s Space) {
	e.space = s
	e.health.SetFull(s.Full())
}

// tickHealth does what package health advises.
func (e *Engine) tickHealth() {
	var unsynced time.Duration
	if len(e.unsynced) > 0 {
		unsynced = e.now.Monotonic - e.unsynced[0].since
	}
	steps := e.health.Tick(e.now.Monotonic-e.nextTick, unsynced)
	e.clearJams()
	e.giveAway(steps * max(1, len(e.replicas)/placement.Replicas/stepsPerNode))

	if unfit := e.health.Unfit(); unfit != e.unfit {
		if unfit == "" {
			e.Log.Info("this node is fit to lead again")
		} else {
			e.Log.Warn("this node avoids leading", "reason", unfit)
		}
		e.unfit = unfit
	}
}

// clearJams throws away the queues behind which the node has led, however that ended. The old
// heartbeats in them would keep followers loyal; a closed connection tells them that the leader has gone.
func (e *Engine) clearJams() {
	jammed := slices.ContainsFunc(e.neighbours, func(p *peer) bool { return e.health.Of(p.id).Jammed })
	deposed, resigned := false, false
	for _, h := range e.replicas {
		if jammed && h.Replica().ResignIfJammed() {
			resigned = true
		}
		deposed = deposed || h.led && !h.Replica().Leads()
		h.led = h.Replica().Leads()
	}
	if deposed {
		e.clearUntil = e.ticks + clearTicks
	}
	if e.ticks >= e.clearUntil {
		return
	}
	for _, p := range e.neighbours {
		// A link that is not heard from cannot be timed, and may be jammed too.
		if link := e.health.Of(p.id); resigned || link.Jammed || deposed && !link.Linked {
			e.World.Hangup(p.id)
		}
	}
	if jammed {
		e.health.Resigned()
	}
}

func (e *Engine) giveAway(groups int) {
	for i := 0; i < len(e.replicas) && groups > 0; i++ {
		if e.replicas[i].GiveWay() {
			e.health.GaveWay()
			groups--
		}
	}
}

func (h host) Health(node placement.NodeID) consensus.Health {
	if node == h.Self() {
		own := h.health.Own()
		own.Leases, own.Wall = h.Leases, h.now.Wall
		return own
	}
	p, its := h.peer(node), h.health.Of(node)
	its.Leases = p.leases
	if p.wall != 0 {
		its.Wall = p.wall + (h.now.Monotonic - p.heardAt).Milliseconds()
	}
	return its
}
