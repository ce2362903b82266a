package check_test

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
)

// The oracle is the history format written once more, as a model for Porcupine. It shares no code with the
// search or the replayer, and takes no shortcut. Keys are "a", "b" and "c".

type world struct {
	values [3]history.Value
	leases [3]int // see leaseOf
}

// An event is an operation, or the expiry of a lease.
type event struct {
	op       history.Op
	optional bool
	lease    int
	bounded  bool // it is unanswered, and yet cannot take effect after its Return
}

func keyIndex(key string) int { return int(key[0] - 'a') }

// leaseOf names the expiry that op gives a key: by op's line, and by the key too if it vanishes by itself. It is 0 if there is none.
func leaseOf(op history.Op, k int) int {
	switch {
	case op.TTL == 0:
		return 0
	case op.Apart:
		return op.Line*leasesPerLine + 1 + k
	}
	return op.Line * leasesPerLine
}

const leasesPerLine = 4

// next returns the world after e, and whether e got the answer that it should.
func (w world) next(e event) (world, bool) {
	if e.lease != 0 {
		for k := range w.leases {
			if w.leases[k] == e.lease {
				w.values[k], w.leases[k] = history.Value{}, 0
			}
		}
		return w, true
	}
	after, op := w.run(e.op)
	right := op.Outcome == e.op.Outcome
	for i := range op.Keys {
		right = right && (!e.op.Step(i).Shown || op.Step(i).Saw == e.op.Step(i).Saw)
	}
	return after, right || !e.op.Answered()
}

// run returns the world after op, and op with the answer that a correct store gives.
func (w world) run(asked history.Op) (world, history.Op) {
	before, op := w, asked.Clone()
	op.Outcome, op.Saw = history.OK, nil
	for i, key := range op.Keys {
		step, v := asked.Step(i), w.values[keyIndex(key)]
		equal := v.Present && v.Text == step.Expect
		if ![...]bool{
			history.Always: true, history.IfAbsent: !v.Present, history.IfPresent: v.Present,
			history.IfEquals: equal, history.IfDiffers: !equal,
		}[step.If] {
			op.Outcome = history.Refused
		}
	}
	for i, key := range op.Keys {
		k, step := keyIndex(key), asked.Step(i)
		v, lease := w.values[k], leaseOf(op, k)
		switch {
		case op.Outcome == history.Refused:
		case step.Kind == history.Set:
			if w.values[k] = history.Some(step.Value); !op.KeepTTL {
				w.leases[k] = lease
			}
		case step.Kind == history.Del:
			w.values[k], w.leases[k] = history.Value{}, 0
		case step.Kind == history.Expire && v.Present:
			w.leases[k] = lease
		case step.Kind == history.Append:
			w.values[k] = history.Some(v.Text + step.Value)
		case step.Kind == history.Incr:
			n, err := strconv.Atoi(v.Text)
			if v.Present && err != nil {
				return before, unanswered(asked, history.Failed)
			}
			v = history.Some(strconv.Itoa(n + int(step.By)))
			w.values[k] = v
		}
		if op.Kind != history.Txn {
			op.Saw = append(op.Saw, v)
		} else if op.Outcome == history.OK {
			op.Steps[i].Saw, op.Steps[i].Shown = v, true
		}
	}
	return w, op
}

// unanswered returns op with another outcome, and with nothing seen.
func unanswered(op history.Op, outcome history.Outcome) history.Op {
	op = op.Clone()
	op.Outcome, op.Saw = outcome, nil
	for i := range op.Steps {
		op.Steps[i].Saw, op.Steps[i].Shown = history.Value{}, false
	}
	return op
}

func (e *event) end() int64 {
	if e.op.Answered() || e.bounded {
		return e.op.Return
	}
	return math.MaxInt64
}

func withExpiries(events []event) []event {
	for _, e := range events {
		var leases []int
		for _, key := range e.op.Keys {
			if lease := leaseOf(e.op, keyIndex(key)); lease != 0 && e.op.Outcome != history.Refused && !slices.Contains(leases, lease) {
				leases = append(leases, lease)
				events = append(events, event{op: history.Op{Call: e.op.Call + int64(e.op.TTL)}, lease: lease})
			}
		}
	}
	return events
}

func eventsOf(ops []history.Op) (events []event) {
	for _, op := range ops {
		if op.Answered() || op.Outcome == history.Unknown && op.Kind != history.Get {
			events = append(events, event{op: op})
		}
	}
	return events
}

func filledWith(v history.Value) world { return world{values: [3]history.Value{v, v, v}} }

// hasOrder is Porcupine's verdict. But Porcupine takes only one start, and about twice in a million it
// does not finish; then the brute-force search stands in.
func hasOrder(ops []history.Op, initial check.Initial) bool {
	starts := []world{filledWith(initial.Value)}
	if initial.Any {
		starts = everyStart(eventsOf(ops), [3]bool{})
	} else if verdict := askPorcupine(ops, starts[0], 10*time.Second); verdict != porcupine.Unknown {
		return verdict == porcupine.Ok
	}
	return someOrder(starts, withExpiries(eventsOf(ops)))
}

// askPorcupine takes a timeout of 0 for none.
func askPorcupine(ops []history.Op, start world, timeout time.Duration) porcupine.CheckResult {
	var operations []porcupine.Operation
	for _, e := range withExpiries(eventsOf(ops)) {
		operations = append(operations, porcupine.Operation{Input: e, Call: e.op.Call, Return: e.end()})
	}
	// What never returns can come last of all, which is as good as never.
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return start },
		Step: func(w, e, _ any) (bool, any) {
			after, ok := w.(world).next(e.(event))
			return ok, after
		},
	}, operations, timeout)
}

// someOrder tries every order of the events from every start. Unlike Porcupine, it lets the starts
// share what they learn, which matters when there are thousands.
func someOrder(starts []world, events []event) bool {
	type state struct {
		world
		done uint64
	}
	seen := map[state]bool{}
	var try func(state) bool
	try = func(s state) bool {
		if seen[s] {
			return false
		}
		seen[s] = true
		deadline := int64(math.MaxInt64)
		for i := range events {
			if s.done&(1<<i) == 0 {
				deadline = min(deadline, events[i].end())
			}
		}
		if deadline == math.MaxInt64 {
			return true
		}
		for i, e := range events {
			if s.done&(1<<i) != 0 || e.op.Call > deadline {
				continue
			}
			if e.optional && e.end() == deadline && try(state{s.world, s.done | 1<<i}) {
				return true
			}
			after, ok := s.next(e)
			if ok && (e.op.Answered() || after != s.world) && try(state{after, s.done | 1<<i}) {
				return true
			}
		}
		return false
	}
	return slices.ContainsFunc(starts, func(w world) bool { return try(state{world: w}) })
}

// coreHasOrder builds the problem that check.Result.Core describes; initial is nil unless the core needs it.
func coreHasOrder(ops []history.Op, lines []int, initial *check.Initial) bool {
	from, to := int64(math.MaxInt64), int64(math.MinInt64)
	for _, line := range lines {
		from, to = min(from, ops[line-1].Call), max(to, ops[line-1].Return)
	}
	var events []event
	var expiring [3]bool
	for _, op := range ops {
		writes := op.Kind != history.Get && (op.Outcome == history.OK || op.Outcome == history.Unknown)
		inCore := slices.Contains(lines, op.Line)
		if inCore || writes && op.Call <= to && (initial != nil || !op.Answered() || op.Return >= from) {
			events = append(events, event{op: op, optional: !inCore})
		}
		for _, key := range op.Keys {
			expiring[keyIndex(key)] = expiring[keyIndex(key)] || writes && op.TTL > 0
		}
	}
	switch {
	case initial != nil && initial.Any:
		expiring = [3]bool{}
	case initial != nil:
		return someOrder([]world{filledWith(initial.Value)}, withExpiries(events))
	}
	for k := range expiring {
		if expiring[k] {
			events = append(events, event{op: history.Op{Call: math.MinInt64}, lease: -1 - k})
		}
	}
	return someOrder(everyStart(events, expiring), withExpiries(events))
}

func everyStart(events []event, expiring [3]bool) []world {
	starts := []world{{}}
	for k := range expiring {
		others := starts
		for _, text := range startingValues(events, k) {
			for _, w := range others {
				if w.values[k] = history.Some(text); expiring[k] {
					w.leases[k] = -1 - k
				}
				starts = append(starts, w)
			}
		}
	}
	return starts
}

// startingValues returns one of each kind of value that the events can tell apart in key k.
func startingValues(events []event, k int) (texts []string) {
	var sums []int
	var suffixes []string
	for _, e := range events {
		for i, key := range e.op.Keys {
			if keyIndex(key) != k {
				continue
			}
			step := e.op.Step(i)
			if texts = append(texts, "1000000"); step.If.Compares() {
				texts = append(texts, step.Expect)
			}
			if step.Saw.Present {
				texts = append(texts, step.Saw.Text)
			}
			if step.Kind == history.Incr {
				sums = append(sums, int(step.By))
			} else if step.Kind == history.Append {
				suffixes = append(suffixes, step.Value)
			}
		}
	}
	for i := 0; i < len(texts); i++ {
		for _, suffix := range suffixes {
			if before, ends := strings.CutSuffix(texts[i], suffix); ends && !slices.Contains(texts, before) {
				texts = append(texts, before)
			}
		}
	}
	for _, by := range sums {
		for _, text := range texts {
			if n, err := strconv.Atoi(text); err == nil && n != 1000000 {
				texts = append(texts, strconv.Itoa(n-by))
			}
		}
		slices.Sort(texts)
		texts = slices.Compact(texts)
	}
	slices.Sort(texts)
	return slices.Compact(texts)
}
