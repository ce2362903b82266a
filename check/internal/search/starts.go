package search

import (
	"maps"
	"slices"
)

// startsMax bounds the starting values of a counter whose increments nobody saw.
const startsMax = 4096

// listStarts gives each key one starting value of every kind that the operations can tell apart.
// It reports false if there were too many, so that some are missing.
func (p *Problem) listStarts() (complete bool) {
	if !p.config.AnyStart {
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

	// Unseen increments can lead up to a number that is tested for. An optional one on a single
	// key gains nothing over starting higher, unless the key had to differ from that number first.
	differs := make([]bool, len(p.keys))
	for _, c := range p.cells {
		differs[c.key] = differs[c.key] || c.test == isNot && p.values[c.want].numeric
	}
	steps := make([][]int64, len(p.keys))
	for _, c := range p.cells {
		if o := &p.ops[c.op]; c.effect == add && (o.required || o.end-o.first > 1 || differs[c.key]) {
			steps[c.key] = append(steps[c.key], o.by)
		}
	}
	complete = true
	for k := range p.keys {
		if len(steps[k]) > 0 {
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
	complete = len(numbers) <= startsMax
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
