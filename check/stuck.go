package check

import (
	"math"

	"github.com/harrowgate/tappet/check/internal/search"
)

// Stuck says where the search of some keys got no further.
type Stuck struct {
	At         int64 `json:"at"`
	Line       int   `json:"line"`       // that was answered nearest to that time
	InFlight   int   `json:"in_flight"`  // answered operations on those keys at that time
	Unanswered int   `json:"unanswered"` // writes that could still take effect then
}

// diagnose returns nil if the search ended before it had met any trouble.
func (r *refutation) diagnose(clue search.Clue) *Stuck {
	if len(clue.Times) == 0 {
		return nil
	}
	s, nearest := &Stuck{At: clue.Times[0]}, math.Inf(1)
	for i, span := range r.spans {
		if distance := gap(span.to, s.At); span.answered && distance < nearest {
			s.Line, nearest = r.records.Op(i).Line, distance
		}
		switch {
		case span.from > s.At || span.to < s.At:
		case span.answered:
			s.InFlight++
		default:
			s.Unanswered++
		}
	}
	return s
}
