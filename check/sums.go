package check

import (
	"context"
	"strconv"

	"github.com/harrowgate/tappet/check/internal/search"
	"github.com/harrowgate/tappet/history"
)

// orderBySums tries the search for counters, if the records are only reads of one key and positive additions to it.
func (c *checker) orderBySums(ctx context.Context, all *records, limits search.Limits) (_ search.Answer, found bool) {
	initial := c.recorded(c.Initial.Value)
	start, isCount := countOf(initial)
	if c.Initial.Any || !isCount && initial.Present {
		return
	}
	terms := make([]search.Term, 0, 64)
	for i := range all.Len() {
		op := all.Op(i)
		t := search.Term{By: op.By, Optional: !op.Answered()}
		t.From, t.To = c.span(op)
		switch {
		case len(op.Keys) > 1 || op.If != history.Always || op.Outcome == history.Refused || t.Optional && c.UnknownWithin > 0:
			return
		case op.Kind == history.Get && op.Saw[0] == initial:
			t.Saw = start
		case op.Kind == history.Get:
			if t.Saw, isCount = countOf(op.Saw[0]); !isCount || t.Saw <= start {
				return
			}
		case op.Kind != history.Incr || op.By < 0 || len(op.Saw) > 0:
			return
		}
		terms = append(terms, t)
	}
	order, found := search.OrderBySums(ctx, start, terms, limits)
	return search.Answer{Outcome: search.Ordered, Order: func(yield func(int, string) bool) {
		for _, id := range order {
			if !yield(id, "") {
				return
			}
		}
	}}, found
}

func countOf(v history.Value) (n int64, isCount bool) {
	n, _ = strconv.ParseInt(v.Text, 10, 64)
	return n, strconv.FormatInt(n, 10) == v.Text
}
