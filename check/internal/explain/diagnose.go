package explain

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/harrowgate/tappet/history"
)

// Evidence is a core that has been proved, and all that is known of its history.
type Evidence struct {
	History interface {
		Len() int
		Op(i int) *history.Op
	}
	Core    []int
	Minimal bool     // each operation of the core is needed
	Keys    []string // that the proof needs; none means all

	Span     func(op *history.Op) (from, to int64) // when it can take effect
	Ripe     func(op *history.Op) int64            // when what it wrote may expire
	Initial  *history.Value                        // nil if keys may start with anything
	Missing  map[string]int64                      // a write has been forgotten that could take effect up to then
	Expiring map[string]bool
	Untimed  bool
}

// A Diagnosis names an anomaly, and argues for the name. Operations are numbered as in the history.
type Diagnosis struct {
	Anomaly string
	Guilty  int
	Cited   []int    // outside the core
	Arrows  [][2]int // the first took effect before the second

	Evidence
	core     []*touch // those on keys that the proof needs, the last to be answered last
	byOp     map[ref][]*touch
	argument []sentence
}

// A ref is an operation's number.
type ref int

// A sentence is spelled only once the operations have their marks, and the values their full texts.
type sentence struct {
	format string
	args   []any
}

// suspectsMax bounds the work on a long core. Its end is where it runs out of explanations.
const suspectsMax = 40

// keysMax bounds the work on wide operations, since accounts go through pairs of keys. Those that the proof needs come first.
const keysMax = 256

// Diagnose tries each account on each operation, the last to be answered first: until then the
// store might have been right.
func Diagnose(e Evidence) *Diagnosis {
	d := &Diagnosis{Evidence: e, byOp: map[ref][]*touch{}}
	d.gather()
	for _, account := range []func(*touch) string{
		d.phantom, d.repeated, d.overcounted, d.torn, d.outdated, d.undercounted, d.overwritten, d.disagreeing, d.cyclic, d.unexplained,
	} {
		for _, suspect := range slices.Backward(d.core) {
			if d.Anomaly = account(suspect); d.Anomaly != "" {
				d.Guilty = int(suspect.op)
				return d
			}
		}
	}
	d.Anomaly, d.Guilty = Contradiction, d.Core[len(d.Core)-1]
	return d
}

func (d *Diagnosis) gather() {
	suspects := slices.SortedStableFunc(slices.Values(d.Core), func(a, b int) int {
		first := d.History.Op(a).Return
		return cmp.Compare(first, d.History.Op(b).Return)
	})
	suspects = suspects[max(len(suspects)-suspectsMax, 0):]
	keys, since := map[string]*key{}, int64(math.MaxInt64)
	needed := among(d.Keys)
	for _, wanted := range []bool{true, false} {
		for _, i := range slices.Backward(suspects) {
			op := d.History.Op(i)
			since = min(since, op.Call)
			for _, name := range op.Keys {
				if needed(name) != wanted || len(keys) == keysMax {
					continue
				}
				keys[name] = &key{name: name, whole: true, missing: math.MinInt64, expiring: d.Expiring[name], initial: d.Initial}
				if until, missing := d.Missing[name]; missing {
					keys[name].whole, keys[name].missing = false, until
				}
			}
		}
	}
	for i := range d.History.Len() {
		op := d.History.Op(i)
		writes := op.Writes()
		var places map[string][]int
		for at, name := range op.Keys {
			k := keys[name]
			if k == nil || !writes && !slices.Contains(suspects, i) && (op.Call < since || !needed(name)) {
				continue
			}
			if places == nil {
				places = Places(op)
			}
			if places[name][0] < at {
				continue
			}
			t := touchOf(op, k, places[name], writes)
			t.op = ref(i)
			t.from, t.to = d.Span(op)
			k.touches, k.kinds[t.kind] = append(k.touches, t), true
			if len(op.Keys) > 1 || slices.Contains(suspects, i) {
				d.byOp[t.op] = append(d.byOp[t.op], t)
			}
		}
	}
	for _, k := range keys {
		slices.SortStableFunc(k.touches, func(a, b *touch) int { return cmp.Compare(a.from, b.from) })
	}
	for _, i := range suspects {
		for _, t := range slices.Backward(d.byOp[ref(i)]) {
			if needed(t.key.name) {
				d.core = append(d.core, t)
			}
		}
	}
}

// beside returns what t's operation does to a key, or nil.
func (d *Diagnosis) beside(t *touch, k *key) *touch {
	if t.key == k {
		return t
	}
	return last(d.byOp[t.op], func(other *touch) bool { return other.key == k })
}

// partner returns the other operation of a minimal core of two on one key, or nil. The proof then shows
// that no other write can reconcile them.
func (d *Diagnosis) partner(t *touch) *touch {
	if !d.Minimal || len(d.Core) != 2 || len(d.core) != 2 || d.core[0].key != d.core[1].key {
		return nil
	}
	return last(d.core, func(other *touch) bool { return other != t })
}

// say adds a step to the argument. A touch becomes its operation's mark, and a Value is spelled.
func (d *Diagnosis) say(format string, args ...any) {
	for _, arg := range args {
		if t, is := arg.(*touch); is {
			d.cite(t)
		}
	}
	d.argument = append(d.argument, sentence{format, args})
}

func (d *Diagnosis) cite(t *touch) {
	if i := int(t.op); !slices.Contains(d.Core, i) && !slices.Contains(d.Cited, i) {
		d.Cited = append(d.Cited, i)
	}
}

// before draws an arrow from a reply to a later call, and returns "2ms before", or just "before".
func (d *Diagnosis) before(first, second *touch) string {
	if d.Arrows = append(d.Arrows, [2]int{int(first.op), int(second.op)}); d.Untimed {
		return "before"
	}
	answered := d.History.Op(int(first.op)).Return
	return Elapsed(d.History.Op(int(second.op)).Call-answered) + " before"
}

// Argument returns the steps as text. full returns the value for which a digest stands.
func (d *Diagnosis) Argument(marks map[int]string, full func(string) string) []string {
	return Each(d.argument, func(s sentence) string {
		args := slices.Clone(s.args)
		for i, arg := range args {
			switch arg := arg.(type) {
			case *touch:
				args[i] = marks[int(arg.op)]
			case history.Value:
				args[i] = Spell(history.Value{Text: full(arg.Text), Present: arg.Present})
			}
		}
		return fmt.Sprintf(s.format, args...)
	})
}
