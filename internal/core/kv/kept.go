package kv

import (
	"slices"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/core/kv/tree"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Frozen keeps the old pages of its state through the arena, which counts them and can spill them to a file.
// This file does the same for its large values, which are on Go's heap. See journal/spilling.md.

// A keeper has the large values of one Frozen. Its moment's lock guards it, with its shelves and its trees.
type keeper struct {
	moment  *arena.Moment
	freeze  uint32                  // This is the pool's count of freezes, with this one.
	shelves map[uint16]*frozenShelf // They go by slot. It is nil once the moment has ended.

	// The state has let go of these, and they have yet to be spilled.
	strings []shelfPlace
	trees   []*keptTree

	// Only the spiller uses these.
	retries   retryView
	awaited   awaitedView
	ofRecords map[*Large]bool
	piece     []byte
}

type shelfPlace struct {
	shelf *frozenShelf
	place uint32
}

// A keptTree is a collection that the state has changed since it was frozen. Most of its nodes may still be the state's too.
type keptTree struct {
	shelfPlace
	keeper *keeper
	older  *keptTree // An earlier Frozen keeps this of the same collection.

	size, left int64 // It had the first, and the second has not been spilled.
	worn       int64 // The state has copied or dropped so much of it.
}

// held is about the memory that only its Frozen holds. It takes the wear to be even.
func (t *keptTree) held() int64 {
	return int64(float64(min(t.worn, t.size)) * float64(t.left) / float64(t.size))
}

// keep begins to look after the large values of a state that has just been frozen.
func (p *pool) keep(f *Frozen) {
	p.freezes++
	k := &keeper{moment: f.moment(), freeze: p.freezes, shelves: map[uint16]*frozenShelf{}, retries: f.retries, awaited: f.awaited}
	for i := range f.slots {
		keys := &f.slots[i].keys
		if keys.moment = k.moment; keys.shelf != nil {
			k.shelves[f.slots[i].number], keys.shelf.moment = keys.shelf, k.moment
		}
	}
	if len(k.shelves) > 0 {
		k.moment.Attach(k)
		p.keepers = append(p.keepers, k)
	}
}

// shelve follows the storing of a key's large value.
func (p *pool) shelve(l *Large) {
	p.arena.Weigh(l.size())
	if l.shelved = p.freezes; l == p.dropped {
		p.dropped = nil
	}
}

// unshelve hands a value that is leaving its place to the Frozens that have it there.
func (t *table) unshelve(place uint32, l *Large) {
	p, size, kept := t.pool, l.size(), int64(0)
	p.unlist(l)
	p.arena.Weigh(-size)
	for _, k := range p.keepers {
		if l.shelved >= k.freeze {
			continue
		}
		k.moment.Lock()
		if at := (shelfPlace{k.shelves[t.slot], place}); at.shelf != nil && l.tree == nil {
			k.strings, kept = append(k.strings, at), kept+size
			k.moment.Charge(size)
		} else if at.shelf != nil {
			l.kept = &keptTree{shelfPlace: at, keeper: k, older: l.kept, size: size, left: size}
			k.trees = append(k.trees, l.kept)
		}
		k.moment.Unlock()
	}
	if kept > 0 {
		p.arena.Retired(kept)
	} else if l.kept != nil {
		p.settleDropped()
		p.dropped = l
	}
}

// settleDropped is for when the last collection to leave its place will not be put back.
func (p *pool) settleDropped() {
	if l := p.dropped; l != nil {
		p.dropped = nil
		p.wear(l, l.size())
	}
}

// succeed says that a collection has been replaced by its fork.
func (p *pool) succeed(old, fork *Large) {
	if fork.kept = old.kept; p.dropped == old {
		p.dropped = nil
	}
}

// wear says that the state no longer shares so many more bytes of a collection with its Frozens.
func (p *pool) wear(l *Large, bytes int64) {
	var kept int64
	for link := &l.kept; *link != nil; {
		t := *link
		t.keeper.moment.Lock()
		before := t.held()
		t.worn += bytes
		t.keeper.moment.Charge(t.held() - before)
		kept += t.held() - before
		if t.worn >= t.size || t.left == 0 {
			*link = t.older
		} else {
			link = &t.older
		}
		t.keeper.moment.Unlock()
	}
	if kept > 0 {
		p.arena.Retired(kept)
	}
}

// wearOf returns about how many bytes an edit is going to copy or drop of those that a tree shares.
func (e *Effect) wearOf(t *tree.Tree) int {
	const deadlineBytes = 8 << 10 // It changes a field, and two places in the index.
	switch {
	case e.Kind == Deadline:
		return deadlineBytes
	case e.Kind != RemoveRange:
		return t.SharedOnTheWayTo(e.Name)
	case e.N > 0 || t.Len() == 0:
		return t.Size()
	}
	return t.SharedOnTheWayTo(e.Name) + t.Size()/t.Len()*max(0, t.Rank(e.Value)+1-t.Rank(e.Name))
}

// tidyKeepers comes after each Apply.
func (p *pool) tidyKeepers() {
	p.settleDropped()
	p.keepers = slices.DeleteFunc(p.keepers, func(k *keeper) bool { return k.moment.Ended() })
}

// Drop leaves nothing large behind the keptTrees, to which the state's collections may go on referring.
func (k *keeper) Drop() {
	for _, t := range k.trees {
		t.shelf, t.left = nil, 0
	}
	k.shelves, k.strings, k.trees = nil, nil, nil
	k.retries, k.awaited, k.ofRecords, k.piece = nil, awaitedView{}, nil, nil
}

// Spill takes the strings first, since only part of what is written of a tree frees memory.
func (k *keeper) Spill() bool { return k.spillString() || k.spillTree() }

// spillString leaves one in memory if a retry record has it too. It would not be freed, and a snapshot shows that they share it.
func (k *keeper) spillString() bool {
	if k.ofRecords == nil {
		k.ofRecords = largesOfRecords(k.retries, &k.awaited)
	}
	k.moment.Lock()
	defer k.moment.Unlock()
	last := len(k.strings) - 1
	if last < 0 {
		return false
	}
	at := k.strings[last]
	l := at.shelf.values[at.place-1]
	if k.strings = k.strings[:last]; !k.ofRecords[l] {
		at.shelf.replaceString(at.place, k.moment.Put(l.bytes))
	}
	k.moment.Charge(-l.size())
	return true
}

// spillTree writes the first elements that are left of a tree, so that even a huge one gives its memory back as it goes.
func (k *keeper) spillTree() bool {
	k.moment.Lock()
	if len(k.trees) == 0 {
		k.moment.Unlock()
		return false
	}
	t := k.trees[0] // The oldest has had the most time to wear.
	parted := t.shelf.part(t.place)
	rest := parted.rest.Fork()
	k.moment.Unlock()

	count := 0
	k.piece = k.piece[:0]
	for name, value := range rest.All() {
		if k.piece, count = wire.AppendBytes(wire.AppendBytes(k.piece, name), value), count+1; len(k.piece) >= treePieceBytes {
			break
		}
	}
	rest.RemoveRange(0, count)

	k.moment.Lock()
	defer k.moment.Unlock()
	before := t.held()
	parted.add(k.moment.Put(k.piece), count, rest)
	t.left = min(t.left, int64(rest.Size()))
	if k.moment.Charge(t.held() - before); rest.Len() == 0 {
		t.shelf, t.left, k.trees = nil, 0, k.trees[1:]
	}
	return true
}
