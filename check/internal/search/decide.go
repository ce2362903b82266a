package search

import "context"

// effortPerRound is what a round of haggling is counted as.
const effortPerRound = 10_000

// decide goes depth first, and if that gets nowhere tries a sweep.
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
	return s.haggle(ctx, 1+s.limits.Effort/effortPerRound)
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
		if !m.finishes() || !s.done[m.id] {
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
