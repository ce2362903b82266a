package check

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harrowgate/tappet/history"
)

// restore replaces operations decoded from records, which lack their long values,
// with the originals.
func restore(ctx context.Context, in *input, all []*Quote) {
	type place struct {
		part, line int
		call       int64
	}
	quotes := map[place]*Quote{}
	for _, q := range all {
		quotes[place{q.part, q.Line, q.Call}] = q
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	places, left := slices.Collect(maps.Keys(quotes)), len(quotes)
	_ = forEachChunk(ctx, in, new(atomic.Int64), func(c chunk) error {
		holds := func(at place) bool { return at.part == c.part && at.line >= c.first && at.line <= c.last }
		if c.last != 0 && !slices.ContainsFunc(places, holds) {
			return nil
		}
		for entry, err := range c.entries {
			op := entry.Op
			if err != nil {
				return err
			} else if op == nil {
				continue
			}
			if q := quotes[place{c.part, op.Line, op.Call}]; q != nil {
				mu.Lock()
				q.Op, q.restored = op.Clone(), true
				if left--; left == 0 {
					stop()
				}
				mu.Unlock()
			}
		}
		return nil
	})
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
