package explain

import (
	"slices"

	"github.com/harrowgate/tappet/history"
)

// The names of anomalies. Each says what clients saw, and not what went wrong inside the store.
const (
	StaleRead     = "stale read"
	LostWrite     = "lost write"
	AppliedTwice  = "applied twice"
	TornWrite     = "torn write"
	EarlyExpiry   = "early expiry"
	Cycle         = "cycle"
	PhantomValue  = "phantom value"
	Contradiction = "contradiction" // none of the others can be shown
)

// Each account returns an anomaly and gives the argument, or else returns "" and says nothing.

// phantom is for a value that nothing had written yet.
func (d *Diagnosis) phantom(t *touch) string {
	k := t.key
	if !t.shows || !t.found.Present || t.kind == history.Incr || !k.whole || k.initial == nil || k.startsAs(t.found) || len(t.origin().sources) > 0 {
		return ""
	}
	d.say("%s found %q as %s.", t, k.name, t.found)
	d.say("No write that could have taken effect by then leaves that.")
	if w := last(k.touches, func(w *touch) bool { return precedes(t, w) && w.kind == history.Set && w.left == t.found }); w != nil {
		d.say("%s does, but %s was answered %s that was called.", w, t, d.before(t, w))
	} else if !k.initial.Present && len(d.Core) == 1 {
		d.say("If the store held data before the history began, say so with --initial.")
	}
	return PhantomValue
}

// repeated is for a list that has an element more often than it was appended.
func (d *Diagnosis) repeated(t *touch) string {
	p, seen := t.origin(), map[*touch]int{}
	for _, w := range p.list {
		if seen[w]++; seen[w] > 1 && p.appends[w.left.Text] == 1 && !precedes(t, w) {
			d.say("%s found %s in %q more than once.", t, w.left, t.key.name)
			d.say("Only %s appended it, so that was applied twice.", w)
			return AppliedTwice
		}
	}
	return ""
}

// counted returns how far t found a count that moves one way only beyond the least and the most that
// it can have been. It counts from the increment in the core before t, or else from the start.
func (d *Diagnosis) counted(t *touch) (base *touch, overLeast, overMost int64, ok bool) {
	k := t.key
	if !t.shows || !k.only(history.Incr) {
		return nil, 0, 0, false
	}
	start := *k.initial
	if base = last(d.core, func(w *touch) bool { return w.key == k && w.kind == history.Incr && w.leaves && precedes(w, t) }); base != nil {
		start = base.left
	}
	from, fromOK := number(start)
	found, foundOK := number(t.found)
	var least, most int64
	var rises, falls bool
	for _, w := range k.touches {
		rises, falls = rises || w.by > 0 || !small(w.by), falls || w.by < 0 || !small(w.by)
		if w == t || w == base || precedes(t, w) || base != nil && precedes(w, base) {
			continue
		}
		if most += w.by; w.ok && precedes(w, t) && (base == nil || precedes(base, w)) {
			least += w.by
		}
	}
	way := map[bool]int64{true: 1, false: -1}[rises]
	origin, _ := number(*k.initial)
	return base, way * (found - from - least), way * (found - from - most), fromOK && foundOK && rises != falls && way*(found-origin) >= 0
}

func (d *Diagnosis) sayCounts(base, t *touch) {
	if base != nil {
		d.sayDisagreement(base, t)
	} else {
		d.say("%q starts as %s, and %s found it as %s.", t.key.name, *t.key.initial, t, t.finding())
	}
}

func (d *Diagnosis) overcounted(t *touch) string {
	base, _, over, ok := d.counted(t)
	if !ok || over <= 0 {
		return ""
	}
	d.sayCounts(base, t)
	d.say("That is %d further than all the increments that could come between add up to, as if one was applied twice.", over)
	return AppliedTwice
}

func (d *Diagnosis) undercounted(t *touch) string {
	base, over, _, ok := d.counted(t)
	if !ok || over >= 0 {
		return ""
	}
	d.sayCounts(base, t)
	d.say("That is %d short, counting only the increments that certainly came between.", -over)
	return d.behind(t)
}

// behind names an answer that lacks a write which had been acknowledged.
func (d *Diagnosis) behind(t *touch) string {
	if t.kind != history.Get {
		d.say("%s went on to write from that older state, so a write was lost.", t)
		return LostWrite
	}
	d.say("So %s was answered from an older state. The newer one may or may not have been lost for good.", t)
	return StaleRead
}

// torn is for a write of several keys, of which one operation finds a part.
func (d *Diagnosis) torn(t *touch) string {
	for _, other := range d.byOp[t.op] {
		seen := other.origin().sole
		if other == t || seen == nil {
			continue
		}
		w := d.beside(seen, t.key)
		if w == nil {
			continue
		}
		proved := d.Minimal && !slices.ContainsFunc(d.core, func(x *touch) bool { return x.op != t.op && x.op != w.op || x.key != t.key && x.key != other.key })
		if t.lacks(w) || proved && len(d.Keys) == 2 && len(d.Core) <= 2 && t.predates(w) {
			d.say("%s writes %q and %q at one instant.", w, other.key.name, t.key.name)
			d.say("Yet %s found %q as %s, which only %s can have left, and %q as %s.", t, other.key.name, other.found, w, t.key.name, t.found)
			d.say("So the store showed only a part of %s.", w)
			return TornWrite
		}
	}
	return ""
}

// outdated is for an operation that finds what a write had replaced before it was called.
func (d *Diagnosis) outdated(t *touch) string {
	k, w := t.key, d.partner(t)
	missed := func(w *touch) bool { return w.key == k && w.ok && precedes(w, t) && t.lacks(w) }
	if w == nil || !precedes(w, t) || !t.predates(w) {
		w = last(d.core, missed)
	}
	if w == nil {
		if w = last(k.touches, missed); w == nil {
			return ""
		}
	}
	d.sayDisagreement(w, t)
	source := last(t.origin().sources, func(s *touch) bool { return k.plain() && t.found.Present && !precedes(w, s) })
	if source != nil {
		d.say("That is what %s writes, but it cannot have done so between the two.", source)
	}
	again := last(k.touches, func(x *touch) bool { return x.shows && w.leaves && x.found == w.left && precedes(t, x) })
	op := d.History.Op(int(w.op))
	if ttl, early := op.TTL, d.Ripe(op)-t.to; ttl > 0 && early > 0 && !t.found.Present {
		d.say("%s gave it %s, so it could not expire until %s after %s was answered.", w, ttl, Elapsed(early), t)
		if again == nil && early <= int64(ttl/2) {
			d.say("Nothing can have deleted it, and no later answer shows it, as if it had expired early.")
			return EarlyExpiry
		}
	}
	heir := last(k.touches[:min(len(k.touches), slices.Index(k.touches, t)+suspectsMax)], func(x *touch) bool {
		return x.kind != history.Get && precedes(w, x) && (t.origin().place(x) >= 0 || x.ok && x.shows && x.found == t.found && x.lacks(w))
	})
	if t.kind == history.Get && heir != nil {
		d.say("%s, too, was called after %s was answered, and wrote on a state without it. So a write was lost.", heir, w)
		return LostWrite
	}
	return d.behind(t)
}

func (d *Diagnosis) sayDisagreement(first, t *touch) {
	verb := map[history.Kind]string{history.Get: "%s found %q as %s", history.Append: "%s added to %q the text %s"}[first.kind]
	if verb == "" {
		verb = "%s left %q as %s"
	}
	d.say(verb+", and was answered %s %s was called.", first, first.key.name, first.left, d.before(first, t), t)
	d.say("Yet %s found %s.", t, t.finding())
}

// overwritten is for two writes that each replaced the same value.
func (d *Diagnosis) overwritten(t *touch) string {
	replaced := func(w *touch) bool { return w != nil && w.shows && w.leaves && w.found == t.found && w.left != t.found }
	rival := d.partner(t)
	// A count that turns round can come to the same number by any fault.
	if _, _, _, oneWay := d.counted(t); !replaced(t) || !replaced(rival) || !t.key.plain() && !oneWay {
		return ""
	}
	d.say("%s and %s both found %q as %s, and both replaced that.", rival, t, t.key.name, t.finding())
	d.say("No other write can have put it back in between, so one of the two was lost.")
	return LostWrite
}

// disagreeing is for two reads that find two states in an order which the writes do not allow.
func (d *Diagnosis) disagreeing(t *touch) string {
	reads := func(r *touch) bool {
		return r != nil && r.kind == history.Get && r.shows && (r.found.Present || !r.key.expiring) && (len(r.origin().sources) > 0 || r.key.startsAs(r.found))
	}
	first := d.partner(t)
	if !t.key.plain() || !reads(t) || !reads(first) || !precedes(first, t) || first.found == t.found {
		return ""
	}
	d.sayDisagreement(first, t)
	d.say("No write can have made that change between them, so one of the two was answered from an older state.")
	return StaleRead
}

// unexplained gives what is certain when no account fits.
func (d *Diagnosis) unexplained(t *touch) string {
	if first := last(d.core, func(l *touch) bool { return l.key == t.key && precedes(l, t) }); first != nil && first.leaves && t.shows && !t.mayHaveFound(first.left) {
		d.sayDisagreement(first, t)
	}
	for _, c := range d.core {
		if sole := c.origin().sole; sole != nil && len(d.Core) <= shortCoreMax {
			d.cite(sole)
		}
	}
	d.say("Every order that the times allow gives some numbered operation another answer than it got. %s was the last to be answered.", t)
	return Contradiction
}
