package check

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harrowgate/tappet/check/internal/explain"
	"github.com/harrowgate/tappet/history"
)

// restore replaces operations decoded from records, which lack their long values,
// with the originals.
func (c *checker) restore(ctx context.Context, in *input, all []*Quote) {
	type place struct{ part, line int }
	quotes := map[place][]*Quote{}
	for _, q := range all {
		quotes[place{q.part, q.Line}] = append(quotes[place{q.part, q.Line}], q)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	places, left := slices.Collect(maps.Keys(quotes)), len(all)
	_ = forEachChunk(ctx, in, new(atomic.Int64), func(ch chunk) error {
		holds := func(at place) bool { return at.part == ch.part && at.line >= ch.first && at.line <= ch.last }
		ownLines := ch.last != 0
		if ownLines && !slices.ContainsFunc(places, holds) {
			return nil
		}
		for entry, err := range ch.entries {
			op := entry.Op
			if err != nil {
				return err
			} else if op == nil {
				continue
			}
			for _, q := range quotes[place{ch.part, op.Line}] {
				mu.Lock()
				if !q.restored && (ownLines || len(op.Keys) == len(q.Keys)) && c.isPartOf(&q.Op, op) {
					q.Op, q.restored = op.Clone(), true
					if left--; left == 0 {
						stop()
					}
				}
				mu.Unlock()
			}
		}
		return nil
	})
}

// isPartOf reports whether a record says of each of its keys just what op does. Its line is not
// enough to go by: several operations may share one, and a file may have changed since it was read.
func (e encoder) isPartOf(record, op *history.Op) bool {
	ofRecord, ofOp := explain.Places(record), explain.Places(op)
	spell := func(e encoder, op *history.Op, places []int) string {
		part := partAt(op, places)
		return string(e.appendRecord(nil, &part, 0, make([]uint32, len(part.Keys))))
	}
	for name, places := range ofRecord {
		if spell(encoder{verbatim: true}, record, places) != spell(e, op, ofOp[name]) {
			return false
		}
	}
	return true
}

// widen shrinks a stream's core again, with its operations as they will be quoted. A key may remember
// only its own part of a read, and the other parts may make some of the core needless.
func (f *follower) widen(ctx context.Context, r *refutation) *refutation {
	quotes := map[int]*Quote{}
	for _, i := range r.operations() {
		quotes[i] = &Quote{Op: r.records.Op(i).Clone()}
	}
	f.restore(ctx, &f.stream.input, slices.Collect(maps.Values(quotes)))
	// Nothing is known of the writes to keys outside the window.
	inWindow := func(key string) bool { _, is := r.expiring[key]; return is }
	all, wider := &records{names: r.records.names}, false
	for i := range r.records.Len() {
		op, e := r.records.Op(i), encoder{verbatim: true}
		if q := quotes[i]; q != nil {
			if whole := partOf(&q.Op, inWindow); len(whole.Keys) > len(op.Keys) {
				op, e, wider = &whole, f.encoder, true
			}
		}
		var numbers []uint32
		for _, key := range op.Keys {
			numbers = append(numbers, f.stream.keys.number(key))
		}
		all.add(e.appendRecord(nil, op, 0, numbers))
	}
	if !wider {
		return r
	}
	wide := f.newRefutation(all)
	wide.core, wide.keys, wide.prices = slices.Clone(r.core), r.keys, r.prices
	wide.expiring, wide.missing, wide.unread = r.expiring, r.missing, r.unread
	if f.prove(ctx, wide) != nil {
		r.minimal = false
		return r
	}
	return wide
}

// spellDigests deals with operations of a stream whose lines are gone. A digest becomes its value if
// another operation has that, and otherwise something that can be printed. It returns that mapping.
func (c *checker) spellDigests(all []*Quote) (full func(string) string) {
	values := map[string]string{}
	full = func(text string) string {
		if len(text) != verbatimBytesMax+1 || c.verbatim {
			return text
		}
		return cmp.Or(values[text], fmt.Sprintf("%s…#%x", text[:5], text[5:9]))
	}
	for _, q := range all {
		if q.restored {
			eachText(&q.Op, func(text *string) { values[c.recorded(history.Some(*text)).Text] = *text })
		}
	}
	for _, q := range all {
		if !q.restored {
			eachText(&q.Op, func(text *string) { *text = full(*text) })
		}
	}
	return full
}

func eachText(op *history.Op, visit func(*string)) {
	visit(&op.Expect)
	for i := range op.Values {
		visit(&op.Values[i])
	}
	for i := range op.Saw {
		visit(&op.Saw[i].Text)
	}
	for i := range op.Steps {
		visit(&op.Steps[i].Value)
		visit(&op.Steps[i].Expect)
		visit(&op.Steps[i].Saw.Text)
	}
}
