package group

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Bulletin tells the node what a replica has applied. Followers give them too, so a new leader has the messages of the last.
type Bulletin struct {
	Group placement.GroupID
	// Term and Stamp say how far the replica has got. All the Notices are of that term.
	Term    uint64
	Stamp   time.Duration
	Notices []kv.Notice
	// Skipped says that it got there by a snapshot or a restart, and so cannot tell what was published on the way.
	Skipped bool
}

// applyAndAnnounce is for entries of the given term. It may run aside, and reports whether they have published anything.
// A new era of a pair of sites counts as a skip, since the earlier messages had other terms at the site that published them.
func applyAndAnnounce(host Host, id placement.GroupID, state *kv.State, term uint64, entries ...[]byte) (published bool) {
	era := state.Duty().Era
	state.Apply(entries...)
	b := Bulletin{Group: id, Term: termInEra(state, term), Stamp: state.Now(), Notices: state.TakeNotices()}
	if state.Duty().Era != era {
		b.Notices, b.Skipped = state.Arrivals(), true
	}
	host.Announce(b)
	return len(b.Notices) > 0
}

// announceSkip is for a state that has come from a file.
func (g *Group) announceSkip() {
	state := g.State()
	state.TakeNotices()
	g.host.Announce(Bulletin{Group: g.replica.Group(), Term: termInEra(state, g.replica.Applied().Term), Stamp: state.Now(), Notices: state.Arrivals(), Skipped: true})
}

// termInEra is the term that subscribers are told. Each site of a pair has its own terms, so those of a later era must come after all others.
func termInEra(state *kv.State, term uint64) uint64 { return state.Duty().Era<<40 | term }
