package check

import (
	"math"

	"github.com/harrowgate/tappet/check/internal/search"
	"github.com/harrowgate/tappet/history"
)

// Stuck says where the search of some keys got no further, and what would make it easier.
type Stuck struct {
	Line       int      `json:"line"`
	InFlight   int      `json:"in_flight"`  // answered operations on those keys at that time
	Unanswered int      `json:"unanswered"` // writes that could still take effect then
	Advice     []string `json:"advice"`
}

// crowd is how many operations at once are worth advising against.
const crowd = 16

// diagnose returns nil if the search ended before it had met any trouble.
func (r *refutation) diagnose(clue search.Clue) *Stuck {
	if len(clue.Times) == 0 {
		return nil
	}
	type fact struct{ key, value string }
	at, s := clue.Times[0], &Stuck{}
	written, nearest := map[fact]bool{}, math.Inf(1)
	var repeats, blind, counts bool
	for i, span := range r.spans {
		op := r.records.Op(i)
		if distance := gap(span.to, at); span.answered && distance < nearest {
			s.Line, nearest = op.Line, distance
		}
		switch {
		case span.from > at || span.to < at:
		case span.answered:
			s.InFlight++
		default:
			s.Unanswered++
		}
		for k := 0; span.writes && span.from <= at && k < len(op.Keys); k++ {
			step := op.Step(k)
			f := fact{op.Keys[k], step.Value}
			repeats, written[f] = repeats || hasValue(step.Kind) && written[f], true
			blind = blind || step.Kind == history.Del && step.If == history.Always && !step.Shown
			counts = counts || step.Kind == history.Incr
		}
	}
	advise := func(applies bool, advice string) {
		if applies {
			s.Advice = append(s.Advice, advice)
		}
	}
	advise(repeats, "write each value only once")
	advise(blind, `record in "saw" what each delete found`)
	advise(s.Unanswered > 0 && r.config.UnknownWithin == 0 && (repeats || blind || counts), "give unknown outcomes a deadline with --unknown-within")
	advise(s.InFlight > crowd, "use fewer clients on these keys")
	advise(true, "allow more time")
	return s
}
