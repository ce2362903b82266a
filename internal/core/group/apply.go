package group

import (
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// A store is a group's state. Four fifths of what a node applies is as a
// follower, with nobody waiting, so that is done aside and not in the turn.
type store struct {
	state *kv.State // for use only through Group.State, except during a reign
	aside bool      // the host may still be working on it

	replayed uint64    // the writes up to this index were in it from the start
	incoming *kv.State // the snapshot being installed
	vacated  bool      // see Vacate

	contents     Contents      // as last measured
	spent        kv.SpentTimes // likewise
	misfitLogged bool          // for this state
}

// Contents is what a group's state holds.
type Contents struct {
	Keys     int   `json:"keys"`
	Expiring int   `json:"expiring"` // of those keys
	Bytes    int64 `json:"bytes"`
	// Restoring means that the group is closed to clients until a restore has finished.
	Restoring bool `json:"restoring,omitempty"`
	// Closed means that it is fenced, or is a mirror.
	Closed bool `json:"closed,omitempty"`
	// Handed is the version of the latest handoff in which the group has taken or dropped slots.
	Handed uint64 `json:"handed,omitempty"`
	// Undecided means that a handoff holds up the requests of some slots.
	Undecided bool `json:"-"`
	// Ledger counts its open loans, and the outcomes that it has yet to deliver.
	Ledger int `json:"ledger,omitempty"`
	// Databases are the numbered databases' parts of Keys and Expiring.
	Databases []kv.DatabaseKeys `json:"-"`

	expired uint64
}

// Measure brings Bytes and Status up to date with what was applied aside.
func (g *Group) Measure() {
	if g.vacated { // Its successor is taking the memory.
		return
	}
	state := g.State()
	g.replica.Finished()
	if expired := state.Expired(); expired > g.contents.expired && g.replica.Serving() {
		g.counts.Expired += expired - g.contents.expired
	}
	if state.Misfits() > 0 && !g.misfitLogged {
		g.misfitLogged = true
		g.host.Logger().Error("the log has a change to a key that this replica lacks, so it or its leader has gone wrong; "+
			"'tappet status' names a replica that differs once they have been compared", "group", g.replica.Group(), "changes", state.Misfits())
	}
	g.spent.CopyFrom(state)
	g.contents = Contents{state.Keys(), state.Expiring(), state.Size(), state.Restoration().Closed, state.Mode() != kv.Open, state.Handed(), state.Undecided(), state.LedgerLen(), state.Databases(), state.Expired()}
}

// Spent reports whether the state refused unseen tokens of this Unix millisecond when it was last measured. It waits for nothing that is applied aside.
func (g *Group) Spent(made int64) bool { return g.spent.Spent(made) }

// State returns what has been applied, which may be stale. It must not be changed.
func (g *Group) State() *kv.State {
	if g.aside {
		g.host.AwaitAside()
		g.aside = false
	}
	return g.state
}

// Tidy has a state to which little is applied give back some memory. It reports whether there was any.
func (g *Group) Tidy() bool {
	if g.slicing() || !g.State().Untidy() {
		return false
	}
	if g.state.Tidy(); g.reign != nil {
		g.reign.overlay.Trim()
	}
	return true
}

// Bytes is about the size of the state, with the effects that are on their way to it.
func (g *Group) Bytes() int64 { return g.contents.Bytes + g.UncommittedBytes() }

// UncommittedBytes is about the size of the effects that a leader has decided, and has yet to apply.
func (g *Group) UncommittedBytes() int64 {
	if g.reign == nil {
		return 0
	}
	return g.reign.overlay.Bytes()
}

// Install takes in a leader's snapshot. If the replica needs it, the host has saved its file. Otherwise the state, if there is one, is closed.
func (g *Group) Install(install *consensus.Message, state *kv.State) {
	g.incoming = state
	if g.replica.Install(install); g.incoming != nil {
		g.incoming.Close()
	}
	g.incoming = nil
}

// Vacate drops the keys of a replica that does not lead, to make room for a snapshot that it needs. Its disk still has them.
// Until that is installed, the host must take no checkpoint of it, and give it only the messages that it Hears.
func (g *Group) Vacate() {
	g.State().DropKeys()
	g.vacated = true
}

// Hears lets no message through to a vacated replica by which it could come to lead, or cease to need its snapshot.
// It still answers its leader, which would otherwise take it for down, and forget the entries that come after that.
func (g *Group) Hears(kind consensus.Kind) bool {
	return !g.vacated || kind == consensus.Heartbeat || kind == consensus.Confirm
}

// Vacated reports whether the state lacks its keys.
func (g *Group) Vacated() bool { return g.vacated }

// machine shows a group to its replica.
type machine struct{ *Group }

func (m machine) Deposed() {
	m.endReign()
	m.directed = 0
}

func (m machine) Impatient() bool { return m.decided.head != nil || len(m.orphans) > 0 }

func (m machine) Restore() {
	old := m.State() // What is still being applied aside must be announced first.
	defer old.Close()
	m.state, m.incoming, m.vacated, m.misfitLogged = m.incoming, nil, false, false
	m.digests.restored = m.replica.Applied().Index
	m.noteLogged()
	m.announceSkip()
	m.giveUp(never)
	m.orphans = nil // A snapshot does not show whose entries it has.
}

func (m machine) Apply(entries consensus.Entries) {
	if m.vacated { // The snapshot has these.
		return
	}
	if !m.replica.Leads() && !m.Impatient() && !m.anyIsForScrubbing(entries) {
		for part := range entries.Parts(jobBytes) {
			m.applyAside(part)
		}
		return
	}
	m.State()
	m.reign.interrupt()
	for at, entry := range entries.All() {
		m.apply(at.Term, entry)
		if kv.AsksForDigest(entry) {
			m.beginHashing(at, entry)
		} else if _, ok := kv.FindingsIn(entry); ok {
			m.noteLogged()
		}
	}
	m.Measure()
	if m.reign == nil && m.replica.Current() && m.mayReign() {
		m.beginReign(m.replica.Applied().Term, kv.NewOverlay(m.state))
	}
}

// jobBytes of entries take some tens of microseconds to apply. A thread that does so can then soon turn to what is more urgent.
const jobBytes = 3 << 10

// A job has room on its stack for so many entries, which is enough unless nearly all of them are empty.
const jobEntriesUsual = 64

func (g *Group) applyAside(entries consensus.Entries) {
	host, id, state, replayed := g.host, g.replica.Group(), g.state, g.replayed
	g.aside = true
	host.Aside(func() {
		fresh := make([][]byte, 0, jobEntriesUsual) // These are all of one term.
		var term uint64
		applyFresh := func() {
			if len(fresh) > 0 {
				applyAndAnnounce(host, id, state, term, fresh...)
			}
		}
		for at, entry := range entries.All() {
			if at.Term != term {
				applyFresh()
				fresh, term = fresh[:0], at.Term
			}
			if at.Index > replayed {
				fresh = append(fresh, entry)
			}
		}
		applyFresh()
	})
}

// apply takes even a leader's own effects from the log, so that its state never has what is not committed.
func (g *Group) apply(term uint64, entry []byte) {
	// Terms never fall along the log: a request of an earlier term has missed its chance.
	for g.decided.head != nil && g.decided.head.term < term {
		g.endDecided(g.decided.pop(), Moved)
	}
	if applyAndAnnounce(g.host, g.replica.Group(), g.state, term, entry) {
		g.notePublished()
	}
	if g.reign != nil {
		g.reign.overlay.Trim()
		g.reign.runner.Applied(entry)
		g.mayRelease = g.reign.runner.Committed(g.state) || g.mayRelease
		g.sendReturns()
		g.reign.appliedAt = g.host.Now()
	}
	g.answerCommitted(term)
	g.settleOrphans(term)
}
