package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// A script that turns out to write nothing is a read. So it can be tried on what is committed, by any number of runners at once.
// The trial ends as soon as the script would do anything else, or would see something else in a draft. See spec/trials.md.

// trialTimeMax is how long a trial may take. A slower script is run again in the usual way.
const trialTimeMax = time.Millisecond

// MayBeTried reports whether the batch is one script that may write, in one slot. With a token, even a refusal would have to be recorded.
func (b *Batch) MayBeTried() bool {
	return b.flags&(Scripted|Write|Spans) == Scripted|Write && !b.Transaction && !b.HasToken()
}

// AllowsTrials reports whether no key is lent or claimed, since other runners would not know of that. They must end before the state changes.
func (x *Runner) AllowsTrials(s *kv.State) bool {
	s.Tx(0).TakeEffort(1) // Otherwise each of them would.
	return len(x.call.loans.all)+len(x.call.claims) == 0
}

// Try is Read for a batch that MayBeTried, and reports whether the reply stands. It only reads the state. The runner must be one that does nothing else.
func (x *Runner) Try(s *kv.State, b *Batch, now time.Duration, wall int64, r *Reply) bool {
	c, allowed, seed := &x.call, b.ScriptTime, b.seed
	c.state, c.tries, b.ScriptTime = s, true, min(allowed, trialTimeMax)
	c.advance(max(now, s.Now()), wall)
	if x.begin(x.reader.Tx(s, b.Slot), b, r) {
		x.run(r)
	}
	r.Lookups, b.ScriptTime = c.lookups, allowed
	c.state, c.Tx, c.Batch = nil, kv.Tx{}, nil
	hasDrawn := b.seed != 0
	if b.seed = seed; hasDrawn { // Runners that work side by side would make equal seeds.
		return false
	}
	return r.Err == OK && !r.Withheld && !c.ranOut && c.passed == nil
}

// mayBeTried admits the commands that only read their keys.
func (r *Row) mayBeTried() bool { return r.Flags == Read && r.Keys.First > 0 && r.blocks == nil }

// endTrial stops the batch, as a key that it lacks would.
func (c *Call) endTrial() { c.lack() }
