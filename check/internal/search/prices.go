package search

import (
	"context"
	"math"
	"slices"
)

// When values repeat, an unanswered write from long ago can explain almost any answer, but only once.
// Whether they are enough is a question of sharing out, and prices settle it: the sweep finds the
// cheapest order, and whatever kind of write it used too often gets dearer. Soon either the cheapest
// order makes do with the writes that there are, or it costs more than all of them together. Then
// there is none, and the prices are the proof.

const (
	startingPrice  = 1000
	effortPerRound = 10_000
)

// haggle returns OutOfEffort if the rounds run out.
func (s *searcher) haggle(ctx context.Context, rounds int) Outcome {
	w := newSweep(s.state)
	if w == nil {
		return OutOfEffort
	}
	for i := range w.kinds {
		k := &w.kinds[i]
		if k.price = startingPrice; k.test != anything {
			k.price = startingPrice * 2 / 3 // it is good for less
		}
		if s.config.Prices != nil {
			k.price = s.config.Prices[int(s.ops[k.ops[0]].id)]
		}
	}
	for round := range rounds {
		if s.config.Prices == nil {
			if end, finished := w.run(ctx, true); finished {
				for _, step := range end.trail.steps() {
					if !s.finished() {
						s.play(step.move)
					}
				}
				return Ordered
			}
		}
		end, finished := w.run(ctx, false)
		if end == nil {
			break
		}
		if !finished {
			s.clue = w.clue(end.trail)
			return Impossible
		}
		w.reprice(end.trail, 1/math.Sqrt(float64(1+round)))
	}
	return OutOfEffort
}

func (t *trail) steps() (steps []*trail) {
	for ; t != nil; t = t.before {
		steps = append(steps, t)
	}
	slices.Reverse(steps)
	return steps
}

// reprice goes by the moment at which the trail had used the most that it did not have.
func (w *sweep) reprice(t *trail, pace float64) {
	used, supply := make([]int, len(w.kinds)), make([]int, len(w.kinds))
	var worstUsed, worstSupply []int
	worst, event := -1, int32(0)
	for _, step := range t.steps() {
		if step.kind == none {
			continue
		}
		for ; event < step.event; event++ {
			if kind := w.events[event].kind; kind != none {
				supply[kind]++
			}
		}
		used[step.kind]++
		short := 0
		for i := range used {
			short += max(used[i]-supply[i], 0)
		}
		if short > worst {
			worst, worstUsed, worstSupply = short, slices.Clone(used), slices.Clone(supply)
		}
	}
	prices, highest := make([]float64, len(w.kinds)), 0.0
	for i, k := range w.kinds {
		prices[i] = float64(k.price)
		if worstUsed != nil {
			excess := float64(worstUsed[i]-worstSupply[i]) / float64(worstUsed[i]+worstSupply[i]+1)
			prices[i] *= math.Exp(pace * excess)
		}
		highest = max(highest, prices[i])
	}
	for i := range w.kinds {
		w.kinds[i].price = 1 + int(prices[i]/highest*startingPrice)
	}
}

func (w *sweep) clue(t *trail) Clue {
	clue := Clue{Times: []int64{w.events[w.current].at}, Keys: []string{w.keys[0].name}, Prices: map[int]int{}}
	for _, step := range t.steps() {
		if step.kind != none {
			clue.Spent = append(clue.Spent, w.events[step.event].at)
		}
	}
	for _, k := range w.kinds {
		for _, id := range k.ops {
			clue.Prices[int(w.ops[id].id)] = k.price
		}
	}
	return clue
}
