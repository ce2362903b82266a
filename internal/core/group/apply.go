package group

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// A store is a group's state. Four fifths of what a node applies is as a
// follower, with nobody waiting, so that is done aside and not in the turn.
type store struct {
	state *kv.State // for use only through Group.State, except during a reign
	aside bool      // the host may still be working on it

	replayed uint64    // the writes up to this index were in it from the start
	incoming *kv.State // the snapshot being installed

	contents Contents // as last measured
}

// Contents is what a group's state holds.
type Contents struct {
	Keys     int   `json:"keys"`
	Expiring int   `json:"expiring"` // of those keys
	Bytes    int64 `json:"bytes"`
	// Restoring means that the group is closed to clients until a restore has finished.
	Restoring bool `json:"restoring,omitempty"`
}

// Measure brings Bytes and Status up to date with what was applied aside.
func (g *Group) Measure() {
	state := g.State()
	g.contents = Contents{state.Keys(), state.Expiring(), state.Size(), state.Restoring()}
}

// State returns what has been applied, which may be stale. It must not be changed.
func (g *Group) State() *kv.State {
	if g.aside {
		g.host.AwaitAside()
		g.aside = false
	}
	return g.state
}

// Bytes is about the size of the state.
func (g *Group) Bytes() int64 { return g.contents.Bytes }

// Install takes in a leader's snapshot, whose file the host has already saved.
func (g *Group) Install(install *consensus.Message, state *kv.State) {
	g.incoming = state
	g.replica.Install(install)
	g.incoming = nil
}

// machine shows a group to its replica.
type machine struct{ *Group }

func (m machine) Deposed()        { m.endReign() }
func (m machine) Impatient() bool { return m.proposed.head != nil }

func (m machine) Restore() {
	m.state = m.incoming
	m.giveUpOnWrites()
}

func (m machine) Apply(entries consensus.Entries) {
	if !m.replica.Leads() && !m.Impatient() {
		m.applyAside(entries)
		return
	}
	m.State()
	for at, entry := range entries.All() {
		m.apply(at.Term, entry)
	}
	m.Measure()
	if m.reign == nil && m.replica.Current() {
		m.reign = &reign{term: m.replica.Applied().Term, clockOffset: m.state.Now() - m.host.Now()}
	}
}

func (g *Group) applyAside(entries consensus.Entries) {
	state, replayed := g.state, g.replayed
	g.aside = true
	g.host.Aside(func() {
		for at, entry := range entries.All() {
			if at.Index > replayed {
				applyUnheard(state, entry)
			}
		}
	})
}

// applyUnheard applies an entry's writes, for which nobody waits.
func applyUnheard(state *kv.State, entry []byte) {
	eachWrite(state, entry, func(_ uint64, op command.Op) { state.Apply(op, nil) })
}

// eachWrite moves the state to an entry's time, and passes on its writes; see addWrite.
func eachWrite(state *kv.State, entry []byte, apply func(serial uint64, op command.Op)) {
	if d := wire.NewDecoder(entry); d.More() {
		state.Advance(kv.Stamp{Log: time.Duration(d.Uint()), Wall: int64(d.Uint()), Agreed: int64(d.Uint())})
		for serial := d.Uint(); d.More(); serial++ {
			apply(serial, d.Bytes())
		}
	}
}

func (g *Group) apply(term uint64, entry []byte) {
	// Terms never fall along the log: a write of an earlier term has missed its chance.
	for g.proposed.head != nil && g.proposed.head.term < term {
		g.endWrite(g.proposed.pop(), Moved)
	}
	if g.reign != nil {
		g.reign.uncommittedBytes -= len(entry)
	}
	eachWrite(g.state, entry, func(serial uint64, op command.Op) {
		if req := g.proposed.head; req != nil && req.term == term && req.serial == serial {
			g.state.Apply(op, &req.Reply)
			g.noteToken(req)
			g.endWrite(g.proposed.pop(), Done)
		} else {
			g.state.Apply(op, nil)
		}
	})
}
