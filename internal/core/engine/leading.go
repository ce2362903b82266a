package engine

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/leading"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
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
func (e *Engine) SetSpace(s Space) { e.space = s }

// diskFull is also true while the node cannot save a new map, as under a quota. It must not lead by its old one.
func (e *Engine) diskFull() bool { return e.space.Full() || e.MapUnsaved }

// Probed ends what World.Probe began.
func (e *Engine) Probed(took time.Duration) { e.policy.Probed(took) }

// Worked says how much CPU time the engine's thread has used since the last turn began. A tick that is late by no more than
// that was held up by the node's load, which would hold up any other leader as much. So only the rest counts against the node.
func (e *Engine) Worked(cpu time.Duration) { e.worked, e.busyness.loop = cpu, e.busyness.loop+cpu }

// Queued says how long requests have lately waited to be given to the engine.
func (e *Engine) Queued(wait time.Duration) { e.queued = wait }

// busyClocks count the CPU time that has been used since the last tick.
type busyClocks struct {
	loop           time.Duration // This is the engine's own thread's.
	coreTimeBefore time.Duration // This is Config.CoreTime at that tick.
}

// lap goes by the engine's thread or by all cores, since either may be the first to be full.
// But a thread that never rests may have time to spare, as longer turns cost less for each request. So that alone never counts as full.
func (b *busyClocks) lap(coreTime time.Duration) time.Duration {
	busy := max(min(b.loop, consensus.TickInterval*7/8), coreTime-b.coreTimeBefore)
	*b = busyClocks{coreTimeBefore: coreTime}
	return busy
}

// Greeted says how much time has just gone to connections that had yet to log in. A node that gave way for
// the wait that they cause would let anyone choose its cell's leaders, and they could follow to the next.
func (e *Engine) Greeted(took time.Duration) { e.greeted += took }

// excuseStrangers returns how much of the node's wait they may have caused. On a starved node that is several times what they have taken,
// since the kernel makes a thread that has worked for them wait for its next turn. So ticks that are late count too, up to a point.
func (e *Engine) excuseStrangers(late time.Duration) time.Duration {
	const latenessFactor = 4
	greeted := e.greeted
	e.greeted, e.lateness = greeted*15/16, e.lateness*15/16+late
	return greeted + min(e.lateness, latenessFactor*greeted)
}

// A seat shows a group to package leading.
type seat struct {
	*consensus.Replica
	group *group.Group
}

func (s seat) HandOver(to placement.NodeID) { s.group.HandOver(to) }

func (s seat) Served() leading.Served {
	counts := s.group.Counts()
	return leading.Served{Requests: counts.Ops, Took: counts.Took}
}

func (e *Engine) tickPolicy() {
	late := max(0, e.now.Monotonic-e.nextTick-e.worked)
	c := leading.Circumstances{Now: e.now.Monotonic, Late: late, DiskFull: e.diskFull(), Leaving: e.leaving, MapIsOld: e.mapIsOld()}
	c.Occupied = e.pacer.Tick() + e.excuseStrangers(late)
	if c.Balances = e.CoreTime != nil && e.Map.Level.HasBurdens(); c.Balances {
		c.TellsGiving = e.Map.Level.TellsGiving()
		c.Busy, c.Queued = e.busyness.lap(e.CoreTime()), e.queued
	}
	if e.Door != nil {
		c.Door = e.Door()
	}
	if len(e.unsynced) > 0 {
		c.Unsynced = c.Now - e.unsynced[0].since
	}
	for _, p := range e.neighbours {
		if len(p.transfers) > 0 {
			c.Copying = append(c.Copying, p.id)
		}
	}
	// Nodes with the same limit reach it together, and have nothing to gain by passing groups round.
	c.Refuses, c.Roomy = e.atLimit(e.stateBytes), !e.atLimit(e.stateBytes+e.stateBytes/8)

	was := e.policy.Unfit()
	e.policy.Tick(c, e.seats)
	if unfit := e.policy.Unfit(); unfit == "" && was != "" {
		e.Log.Info("this node is fit to lead again")
	} else if unfit != "" && was == "" {
		e.Log.Warn("this node avoids leading", "reason", unfit)
	}
	for _, p := range e.neighbours {
		if e.policy.Greets(p.id) {
			p.link.Greet()
		}
	}
}

func (h host) Probe()                               { h.World.Probe() }
func (h host) Pad(node placement.NodeID, bytes int) { h.peer(node).link.Pad(bytes) }

func (h host) Ending(node placement.NodeID, group placement.GroupID) bool {
	return h.peer(node).link.Ending(group)
}

func (h host) Saturated(node placement.NodeID) bool { return h.peer(node).link.Saturated() }
func (h host) Rate(node placement.NodeID) int       { return h.peer(node).link.Rate() }

func (h host) Unanswered(node placement.NodeID) time.Duration { return h.peer(node).link.Unanswered() }

func (h host) Backlog(node placement.NodeID, group placement.GroupID) int {
	return h.peer(node).link.Backlog(group)
}

func (h host) TooLarge(bytes int) bool { return h.policy.TooLarge(bytes) }

func (h host) Zone(node placement.NodeID) string { return h.Map.Zone(node) }

func (h host) LeaderRank(node placement.NodeID) int { return h.Map.LeaderRank(node) }

func (h host) Health(node placement.NodeID) consensus.Health {
	its := h.policy.Health(node)
	if node == h.Self() {
		its.Leases, its.Wall = h.Leases, h.now.Wall
		return its
	}
	p := h.peer(node)
	its.RoomBytes, its.Distance = p.roomBytes, p.distance
	if its.Leases = p.leases; its.Linked || p.clock.last.Monotonic >= h.driftedAt {
		its.Wall = p.clock.at(h.now)
	}
	return its
}

func (h host) Overdue(node placement.NodeID, c *membership.Config) bool {
	return h.policy.Overdue(node, c)
}

func (h host) CouldCommit(node placement.NodeID, c *membership.Config, without ...placement.NodeID) bool {
	return h.policy.CouldCommit(node, c, without...)
}
