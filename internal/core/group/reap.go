package group

import "time"

// A leader reaps the keys whose expiry is owed to a feed a batch at a time, and waits for each batch to be committed.
// So a flood of expiries makes the feed late, but makes no turn long and no queue deep.
const (
	reapKeysMin = 256
	reapKeysMax = 1024
)

// reaping is how far a leader has got with that.
type reaping struct {
	stamp   time.Duration // That of the latest batch.
	written int           // The overlay's count of written keys after it.
}

// reap joins the open entry. It opens one only for expiries that are committed, since proposeTime decides when time is worth an entry.
func (g *Group) reap() {
	reign := g.reign
	if reign == nil || !g.state.Owes(g.logTime()) || reign.overlay.Open() == 0 && !g.state.Owes(g.state.Now()) {
		return
	}
	runsAlone := g.waiting.head != nil || reign.alone && !reign.overlay.Empty() // See mayServe.
	if runsAlone || reign.reaped.stamp > g.state.Now() || !g.replica.Serving() || g.replica.Stalled() {
		return
	}
	draft := reign.overlay.Draft(g.logTime())
	// The batch grows with the writes since the last, so that it keeps up with them.
	reign.runner.Reap(draft, min(reapKeysMin+reign.overlay.KeysWritten()-reign.reaped.written, reapKeysMax))
	if !draft.Changes() {
		draft.Discard()
		return
	}
	draft.Admit()
	reign.alone, reign.reaped = false, reaping{draft.Now(), reign.overlay.KeysWritten()}
	g.host.Overran(reign.runner.Took())
	g.stirChanged(draft)
	g.wake()
}
