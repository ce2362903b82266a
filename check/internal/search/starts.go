package search

import (
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/harrowgate/tappet/history"
)

// writeStarts adds an operation, before all others, for each key that starts with a given value,
// or for all the keys on one lease.
func (p *Problem) writeStarts() {
	write := func(keys ...int32) {
		o := op{id: none, lo: dawn, hi: dawn, ripe: p.keys[keys[0]].initial.Ripe, first: int32(len(p.cells)), required: true}
		for _, k := range keys {
			c := cell{op: int32(len(p.ops)), key: k, want: none, effect: put, put: p.valueID(k, p.keys[k].initial.Value)}
			if p.keys[k].initial.Lease != nil {
				c.lease = grantLease
			}
			p.cells = append(p.cells, c)
		}
		o.end = int32(len(p.cells))
		p.ops = append(p.ops, o)
	}
	var leases []any
	mates := map[any][]int32{}
	for k := range int32(len(p.keys)) {
		switch initial := p.keys[k].initial; {
		case initial.Any || !initial.Value.Present:
		case initial.Lease == nil:
			write(k)
		default:
			if mates[initial.Lease] == nil {
				leases = append(leases, initial.Lease)
			}
			mates[initial.Lease] = append(mates[initial.Lease], k)
		}
	}
	for _, lease := range leases {
		write(mates[lease]...)
	}
}

// chosen spells the starting values that the moves so far have chosen.
func (s *state) chosen() map[string]history.Value {
	var chosen map[string]history.Value
	var texts map[int32]string
	for _, m := range s.moveLog {
		if m.kind != choose {
			continue
		}
		if chosen == nil {
			chosen, texts = map[string]history.Value{}, s.spellings()
		}
		switch k := &s.keys[s.values[m.id].key]; {
		case m.id == k.junk():
			chosen[k.name] = history.Some("a value that no operation mentions")
		case m.id != k.absent:
			chosen[k.name] = history.Some(texts[m.id])
		}
	}
	return chosen
}

// spellings returns the text of every value that has one.
func (p *Problem) spellings() map[int32]string {
	texts := make(map[int32]string, len(p.values))
	for text, id := range p.texts {
		texts[id] = text.text
	}
	for n, id := range p.numbers {
		texts[id] = strconv.FormatInt(n.number, 10)
	}
	return texts
}

// startsMax bounds the starting values of a counter whose increments nobody saw.
const startsMax = 4096

// listStarts gives each key one starting value of every kind that the operations can tell apart.
// It reports false if there were too many, so that some are missing.
func (p *Problem) listStarts() (complete bool) {
	if !slices.ContainsFunc(p.keys, func(k key) bool { return k.initial.Any }) {
		return true
	}
	// Junk does as well as any value that nobody can find before the key has certainly changed.
	findsWritten, listed := p.findsWritten(), make([]bool, len(p.values))
	list := func(v int32) {
		if k := &p.keys[p.values[v].key]; !listed[v] {
			listed[v], k.starts = true, append(k.starts, v)
		}
	}
	for _, k := range p.keys {
		list(k.absent)
		list(k.junk())
	}
	for i := range p.cells {
		if c := &p.cells[i]; c.want != none && (p.keys[c.key].added || c.test != isNot && !findsWritten(c)) {
			list(c.want)
		}
	}

	for _, from := range slices.SortedFunc(maps.Keys(p.extensions), func(a, b extension) int { return int(a.from - b.from) }) {
		list(from.from)
	}

	// Unseen increments can lead up to a number that is tested for. An optional one on a single
	// key gains nothing over starting higher, unless the key had to differ from that number first, or the range ends too soon.
	reach := make([]float64, len(p.keys))
	for _, c := range p.cells {
		if c.effect == add {
			reach[c.key] += math.Abs(float64(p.operands[c.put].by))
		}
	}
	gains := make([]bool, len(p.keys))
	for _, c := range p.cells {
		if c.want != none && p.values[c.want].numeric {
			nearTheEnd := math.Abs(float64(p.values[c.want].number))+reach[c.key] >= 1<<63
			gains[c.key] = gains[c.key] || c.test == isNot || nearTheEnd
		}
	}
	steps := make([][]int64, len(p.keys))
	for _, c := range p.cells {
		if o := &p.ops[c.op]; c.effect == add && (o.required || o.end-o.first > 1 || gains[c.key]) {
			steps[c.key] = append(steps[c.key], p.operands[c.put].by)
		}
	}
	complete = true
	for k := range p.keys {
		if len(steps[k]) > 0 && p.keys[k].initial.Any {
			complete = p.addNumericStarts(int32(k), steps[k]) && complete
		}
	}
	return complete
}

func (p *Problem) addNumericStarts(k int32, steps []int64) (complete bool) {
	key, numbers := &p.keys[k], map[int64]bool{}
	for _, v := range key.starts {
		if p.values[v].numeric {
			numbers[p.values[v].number] = true
		}
	}
	for _, by := range steps {
		if len(numbers) > startsMax {
			break
		}
		for _, n := range slices.Collect(maps.Keys(numbers)) {
			numbers[n-by] = true
		}
	}
	// One number stands for all the others only if no sum can overflow from it.
	reach := 0.0
	for _, by := range steps {
		reach += math.Abs(float64(by))
	}
	complete = len(numbers) <= startsMax && reach < 1<<62
	unrelated := int64(0)
	for numbers[unrelated] {
		unrelated++
	}
	numbers[unrelated] = true
	for _, n := range slices.Sorted(maps.Keys(numbers)) {
		if v := p.numberID(k, n); p.values[v].tested == dawn {
			key.starts = append(key.starts, v)
		}
	}
	return complete
}
