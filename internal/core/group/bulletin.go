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

// announce is for a state that has just applied entries of the given term. It may run aside.
func announce(host Host, id placement.GroupID, state *kv.State, term uint64) {
	host.Announce(Bulletin{Group: id, Term: term, Stamp: state.Now(), Notices: state.TakeNotices()})
}

// announceSkip is for a state that has come from a file.
func (g *Group) announceSkip() {
	state := g.State()
	state.TakeNotices()
	g.host.Announce(Bulletin{Group: g.replica.Group(), Term: g.replica.Applied().Term, Stamp: state.Now(), Notices: state.Arrivals(), Skipped: true})
}
