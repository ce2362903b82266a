package replay

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
)

type ops []history.Op

func (h ops) Len() int             { return len(h) }
func (h ops) Op(i int) *history.Op { return &h[i] }

// The search only ever hands over orders that are right, so the wrong ones are tried here.
func TestWrongOrdersAreRejected(t *testing.T) {
	a, ab, x := []string{"a"}, []string{"a", "b"}, history.Some("x")
	h := ops{
		0: {Kind: history.Set, Keys: ab, Values: []string{"x", "x"}, If: history.IfAbsent, TTL: 10, Call: 0, Return: 5, Outcome: history.OK},
		1: {Kind: history.Get, Keys: ab, Call: 0, Return: 9, Outcome: history.OK, Saw: []history.Value{x, x}},
		2: {Kind: history.Del, Keys: a, If: history.IfAbsent, Call: 6, Return: 9, Outcome: history.Refused},
		3: {Kind: history.Get, Keys: ab, Call: 7, Return: 20, Outcome: history.OK, Saw: []history.Value{{}, {}}},
		4: {Kind: history.Del, Keys: ab, If: history.IfEquals, Expect: "x", Call: 0, Outcome: history.Unknown},
		5: {Kind: history.Del, Keys: ab, Call: 0, Return: 99, Outcome: history.Failed},
		6: {Kind: history.Incr, Keys: a, By: 1, Call: 0, Outcome: history.Unknown},
	}
	for _, c := range []struct {
		order      string // of operations, and keys that expire
		clockError time.Duration
		want       string
	}{
		{"012a3", 0, ""},
		{"01243", 0, ""},
		{"012436", 0, ""},
		{"012", 0, "left out"},
		{"0112a3", 0, "twice"},
		{"102a3", 0, "it saw"},
		{"0123", 0, "it saw"},
		{"01423", 0, "condition disagrees"},
		{"4012a3", 0, "condition disagrees"},
		{"3012", 0, "this late"},
		{"3012", 1, ""},
		{"01a23", 0, "this late"},
		{"01253", 0, "this late"},
		{"0124a3", 0, "no expiry"},
		{"0126a3", 0, "cannot be incremented"},
	} {
		err := New(h, func(string) Key { return Key{} }, Clock{Error: c.clockError}).Verify(t.Context(), func(yield func(int, string) bool) {
			for _, step := range c.order {
				if step == 'a' && !yield(-1, "a") || step != 'a' && !yield(int(step-'0'), "") {
					return
				}
			}
		})
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.order, err, c.want)
		}
	}
}

func TestAReplayGoesOnFromWhereAnotherEnded(t *testing.T) {
	h := ops{
		0: {Kind: history.Get, Keys: []string{"a"}, Call: 0, Return: 9, Outcome: history.OK, Saw: []history.Value{{}}},
		1: {Kind: history.Del, Keys: []string{"a"}, Call: 0, Outcome: history.Unknown},
	}
	for _, c := range []struct {
		op            int
		since, within int64
		late          bool
	}{{0, 9, 0, false}, {0, 10, 0, true}, {1, 10, 0, false}, {1, 10, 10, false}, {1, 10, 9, true}} {
		r := New(h, func(string) Key { return Key{Since: &c.since} }, Clock{UnknownWithin: time.Duration(c.within)})
		if err := r.Step(c.op, ""); (err != nil) != c.late {
			t.Errorf("%+v: %v", c, err)
		}
		if r.Finish(8) != nil || (r.Finish(9) != nil) != (c.op == 1) {
			t.Errorf("%+v: the read is due at 9", c)
		}
	}
}
