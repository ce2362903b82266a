package group

import "time"

// A leader reaps the keys whose expiry is owed to a feed a batch at a time, and waits for each batch to be committed.
// After a full batch it also rests, so a flood of expiries makes the feed late, and leaves the loop to the clients.
// Each key that they write lets it reap one more, so it keeps up with any steady rate. See journal/feeds.md.
const (
	reapKeysMin = 128
	reapKeysMax = 1024
	reapRest    = 25 * time.Millisecond
)

// reaping is how far a leader has got with that.
type reaping struct {
	stamp      time.Duration // That of the latest batch.
	restsUntil time.Duration
	written    int // The overlay's count of written keys after it.
}

// runsAlone reports whether a request that needs the group to itself may have it, or be waiting for the overlay to empty. See mayServe.
func (g *Group) runsAlone() bool {
	return g.waiting.head != nil || g.slicing() || g.reign.alone && !g.reign.overlay.Empty()
}

// reap joins the open entry. It opens one only for expiries that are committed, since proposeTime decides when time is worth an entry.
func (g *Group) reap() {
	reign := g.reign
	if reign == nil || !g.state.Owes(g.logTime()) || reign.overlay.Open() == 0 && !g.state.Owes(g.state.Now()) {
		return
	}
	if g.runsAlone() || reign.reaped.stamp > g.state.Now() || !g.replica.Serving() || g.replica.Stalled() {
		return
	}
	written := reign.overlay.KeysWritten() - reign.reaped.written
	if g.logTime() < reign.reaped.restsUntil && written < reapKeysMin {
		return
	}
	draft := reign.overlay.Draft(g.logTime())
	full := reign.runner.Reap(draft, min(reapKeysMin+written, reapKeysMax))
	if !draft.Changes() {
		draft.Discard()
		return
	}
	draft.Admit()
	reign.alone, reign.reaped = false, reaping{stamp: draft.Now(), written: reign.overlay.KeysWritten()}
	if full {
		reign.reaped.restsUntil = draft.Now() + reapRest
	}
	g.host.Overran(reign.runner.Took())
	g.stirChanged(draft)
	g.wake()
}
