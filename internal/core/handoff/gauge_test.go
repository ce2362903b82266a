package handoff

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

// A thin pair has a taker whose links carry so many bytes a second. A step that needs over two seconds stops it, and is lost.
type thin struct {
	*pair
	gauge          Gauge
	bytesPerSecond int
	largest, stops int
}

func (p *thin) Allowance() int { return p.gauge.Allowance() }

func (p *thin) AskTaker(s command.Step) (answer Answer) {
	took := 400*time.Millisecond + time.Duration(len(s.Data))*time.Second/time.Duration(p.bytesPerSecond)
	if p.largest = max(p.largest, len(s.Data)); took <= 2*time.Second {
		answer = p.pair.AskTaker(s)
	} else {
		p.stops++
	}
	p.gauge.Note(len(s.Data), took, answer.Verdict != 0)
	return answer
}

func TestPartsAreSizedByWhatTheLinksCarry(t *testing.T) {
	const fast, slow = 100 << 20, 60 << 10
	for name, c := range map[string]struct{ first, later, largestMin, stopsMax int }{
		"fast links":           {fast, fast, PartBytes, 0},
		"thin links":           {slow, slow, 0, 0},
		"links that turn thin": {fast, slow, PartBytes, 5},
	} {
		p := &thin{pair: newPair(), bytesPerSecond: c.first}
		for i := range 1000 {
			p.giver.once(0, fmt.Sprint("set k", i, " ", strings.Repeat("v", 2000)))
		}
		p.before = func(s command.Step) {
			if s.Name == command.Part && s.N == 6 {
				p.bytesPerSecond = c.later
			}
		}
		m := &Mover{Host: p, Handoff: order, PartBytes: PartBytes}
		err := m.Run()
		if err != nil {
			err = m.Run()
		}
		if err != nil || p.taker.state.Keys() != 1000 || p.largest < c.largestMin || p.stops > c.stopsMax {
			t.Errorf("%s: the taker was stopped %d times, by parts of up to %d bytes, and has %d keys: %v", name, p.stops, p.largest, p.taker.state.Keys(), err)
		}
	}
}

func TestPartsGrowAgainAfterRoundTripsHave(t *testing.T) {
	for _, trip := range []time.Duration{350 * time.Millisecond, time.Second} {
		for quickSteps := range 8 {
			var g Gauge
			for range 1 + quickSteps {
				g.Note(g.Allowance(), 60*time.Millisecond, true)
			}
			for range 20 {
				g.Note(g.Allowance(), trip, true)
			}
			if g.Allowance() < allowanceMax {
				t.Errorf("after %d quick steps and 20 of %v, parts have %d bytes on a wide link", 1+quickSteps, trip, g.Allowance())
			}
		}
	}
}
