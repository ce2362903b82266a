package search

import "context"

const (
	// effortPerRound is what a walk, or a round of haggling, is counted as.
	effortPerRound = 10_000
	movesPerEffort = 30 // of a repair
)

// decide goes depth first, and if that gets nowhere tries whichever other way suits the problem.
func (s *searcher) decide(ctx context.Context) Outcome {
	start := s.position
	if s.config.Prices != nil {
		return s.haggle(ctx, 1)
	}
	if s.hasty = len(s.optional) > 0 && !s.config.Refuting; s.hasty && s.run(ctx) == Ordered {
		return Ordered
	}
	s.hasty = false
	s.rewind(start)
	if outcome := s.run(ctx); outcome != OutOfEffort || s.config.Refuting || ctx.Err() != nil {
		return outcome
	}
	s.rewind(start)
	if len(s.keys) > 1 {
		return s.mendLine(ctx)
	}
	rounds := 1 + s.limits.Effort/effortPerRound
	for seed := 0; seed < rounds && ctx.Err() == nil; seed++ {
		w := newStock(s.state, uint64(seed))
		if w == nil {
			break
		}
		if order := w.walk(ctx); order != nil && s.follow(order) == Ordered {
			return Ordered
		}
		s.rewind(start)
	}
	return s.haggle(ctx, rounds)
}

func (s *searcher) mendLine(ctx context.Context) Outcome {
	if !s.fitsLine() {
		return OutOfEffort
	}
	if s.narrowByPrecedence(ctx); s.contradiction != nil {
		s.clue = *s.contradiction
		return Impossible
	}
	order, stuck := repaired(ctx, newLine(s.Problem), s.limits.Effort*movesPerEffort)
	if order == nil {
		s.clue.Times = append([]int64{stuck}, s.clue.Times...)
		return OutOfEffort
	}
	// The state has its operations in order of times that have changed.
	for i := range s.values {
		s.values[i].needs = 0
	}
	s.state = newState(s.Problem)
	return s.follow(order)
}

// follow plays the writes of an order that was found in another way.
func (s *searcher) follow(order []move) Outcome {
	for len(order) > 0 && !s.finished() {
		m, goal := order[0], s.byReturn[s.goal]
		switch {
		case m.kind != apply || s.ops[m.id].lo <= s.horizon() && s.unmet(&s.ops[m.id]) == nil:
			order = order[1:]
		case !s.ops[goal].required:
			m = move{skip, goal}
		default:
			return OutOfEffort
		}
		if !s.finishes(m) || !s.done[m.id] {
			s.play(m)
		}
	}
	for !s.finished() && !s.ops[s.byReturn[s.goal]].required {
		s.play(move{skip, s.byReturn[s.goal]})
	}
	if !s.finished() {
		return OutOfEffort
	}
	return Ordered
}
