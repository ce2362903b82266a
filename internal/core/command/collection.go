package command

import (
	"iter"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// A collection is the elements at a key, with the rules that all types share. An absent key is an empty collection, so
// the first element makes the key and the last one takes it away. All work counts against the batch's limit.
//
// What an element's name and value mean is up to the type: see dictionary, sortedSet and list.
// Those encodings are stored in logs, snapshots and backups, so they do not change.
type collection struct {
	c     *Call
	key   []byte
	kind  kv.Type
	timed bool // It is a hash whose fields may expire. See timed.go.
}

// pairs yields elements, or what a type makes of them: fields and their values, or members and their scores.
type pairs = iter.Seq2[[]byte, []byte]

// collection fails the command if the key holds another type.
func (c *Call) collection(key []byte, kind kv.Type) collection {
	v, _, present := c.Get(key)
	c.require(!present || v.Type == kind, ErrWrongType)
	return collection{c, key, kind, v.Timed}
}

func (x collection) elements() int {
	if x.c.failed() {
		return 0
	}
	return x.c.Elements(x.key).Len()
}

func (x collection) empty() bool { return x.c.failed() || !x.c.Elements(x.key).Exceeds(0) }

func (x collection) get(name []byte) (value []byte, present bool) {
	if !x.c.spend(lookupSteps, len(x.key)+len(name)) {
		return nil, false
	}
	return x.c.Elements(x.key).Get(name)
}

// rank returns the number of elements before a name, which need not be present.
func (x collection) rank(name []byte) int {
	if !x.c.spend(lookupSteps, len(x.key)+len(name)) {
		return 0
	}
	return x.c.Elements(x.key).Rank(name)
}

// at returns the element of a rank, or a nil name if there is none.
func (x collection) at(rank int) (name, value []byte) {
	if x.c.spend(lookupSteps, len(x.key)) {
		name, value, _ = x.c.Elements(x.key).At(rank)
	}
	return name, value
}

// walk yields a span of the elements as they were when it began, whatever the loop changes.
func (x collection) walk(s span, direction kv.Direction) pairs {
	return func(yield func(name, value []byte) bool) {
		x.c.spend(lookupSteps, len(x.key))
		for name, value := range x.c.Elements(x.key).Range(s.from, s.to, direction) {
			if !x.c.spend(1, len(name)+len(value)) || !yield(name, value) {
				return
			}
		}
	}
}

func (x collection) put(name, value []byte) {
	if !x.c.spend(changeSteps, len(x.key)+len(name)+len(value)) {
		return
	}
	if !x.c.Elements(x.key).TryPut(name, value) {
		if !x.c.has(x.key) {
			x.c.Create(x.key, x.kind, kv.Never)
		}
		x.c.Elements(x.key).Put(name, value)
	}
	x.c.shrunk--
}

// drop removes an element that is known to be present.
func (x collection) drop(name []byte) {
	if x.c.failed() || x.c.Elements(x.key).Exceeds(1) {
		x.dropOneOfSeveral(name)
	} else if x.c.spend(changeSteps, len(x.key)+len(name)) {
		x.c.Delete(x.key)
	}
}

// dropOneOfSeveral saves counting the elements, for which the uncommitted ones may have to be put in order.
func (x collection) dropOneOfSeveral(name []byte) {
	if x.c.spend(changeSteps, len(x.key)+len(name)) {
		x.c.Elements(x.key).Remove(name)
		x.c.noteRemoval()
	}
}

const (
	// fewElementsMax is how many elements are simply removed one by one.
	fewElementsMax = 4096
	// fewItemsMax takes its place for a list. A queue's changes are always in order, which makes each of them cost far more.
	fewItemsMax = 48
)

// removesRanges reports whether one effect may remove many elements. A borrowed key's effects are replayed one by one.
func (x collection) removesRanges() bool {
	return !x.c.failed() && x.c.at(x.key).Slot() != kv.Borrowed
}

// dropSpans removes the elements of spans that are in order.
func (x collection) dropSpans(spans ...span) {
	kept := make([]span, 0, 5)
	n, removed, from := x.elements(), 0, 0
	for _, gone := range spans {
		kept = append(kept, span{from, max(from, gone.from)})
		removed, from = removed+gone.len(), gone.to
	}
	if removed > 0 && rebuildIsBetter(removed, n-removed) && (removed == n || !x.removesRanges()) {
		x.rebuild(x.put, append(kept, span{from, max(from, n)})...)
		return
	}
	for _, s := range slices.Backward(spans) {
		x.dropSpan(s)
	}
}

func (x collection) dropSpan(s span) {
	if s.len() <= fewItemsMax || s.len() <= fewElementsMax && x.kind != kv.List || !x.removesRanges() {
		for name := range x.walk(s, kv.Ascending) {
			x.drop(name)
		}
	} else if x.spendOnRange(0) {
		x.c.Elements(x.key).RemoveRange(s.from, s.to)
		x.c.shrunk += s.len() - 1 // The first has been counted.
	}
}

// spendOnRange comes before the removal of a range. It counts as one already, so that a batch which lacks the steps runs in slices.
func (x collection) spendOnRange(steps int) bool {
	x.c.noteRemoval()
	return x.c.spend(rangeSteps+steps, len(x.key))
}

// rebuildIsBetter reports whether so many elements are to go that it is worth copying the others to a new collection.
// That lets a command remove any number, if it keeps few. It is not for small ones, since a copy logs the values too.
// It counts elements, and leaves out a copy that would pass the limit on work, since removals may run in slices.
func rebuildIsBetter(removed, kept int) bool {
	return kept == 0 || removed > max(kept, fewElementsMax) && kept*(changeSteps+keepSteps) <= stepsMax
}

// collect returns the name and the value of each element in the spans.
func (x collection) collect(spans ...span) (elements [][2][]byte) {
	for _, s := range spans {
		for name, value := range x.walk(s, kv.Ascending) {
			elements = append(elements, [2][]byte{name, value})
			if len(elements)*changeSteps > stepsMax { // They could never be stored again.
				x.c.spend(stepsMax, 0)
			}
		}
	}
	return elements
}

// rebuild empties the collection, and hands add the elements that were in the given spans. The key keeps its expiry.
func (x collection) rebuild(add func(name, value []byte), kept ...span) {
	elements := x.collect(kept...)
	x.c.spend(len(elements)*keepSteps, 0)
	_, expiry, _ := x.c.Get(x.key)
	x.c.Delete(x.key)
	x.c.WithoutGrowth(func() {
		for _, e := range elements {
			add(e[0], e[1])
			x.c.mayPause()
		}
	})
	x.c.Expire(x.key, expiry)
}
