package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/lab/journeys"
)

// Some runs make calls on several of the roaming slots at once. Those lie now in one group and now in three, so a loan meets every step of a handoff.

// A callMaker makes the call for an operation whose first key has the tag.
type callMaker func(s *simulation, tag int, op history.Op) *call

func (s *simulation) plainCall(tag int, op history.Op) *call {
	return s.newCall(tag, op, op.Kind != history.Get && s.chance(0.8))
}

// startJourneys makes a call about once in each gap. The slots must be roaming.
func (s *simulation) startJourneys(gap time.Duration, makers ...callMaker) {
	var trains []string
	for _, tag := range roamingTags {
		trains = append(trains, key(tag, ""))
	}
	s.traveller = new(journeys.NewRoute(trains...).Traveller())
	hints := slices.Repeat(s.machines[:1], len(trains))
	var next func()
	next = func() {
		if !s.lulled {
			op := s.traveller.Draw(s.rand, s.calls)
			home := homeOf(op)
			c := oneOf(s.dice, makers...)(s, roamingTags[home], op)
			s.sendByHints(c, &hints[home])
			c.ended = func() { s.learnOfJourney(c) }
		}
		s.after(s.upTo(oneOf(s.dice, ms, 3*gap, 3*gap)), next)
	}
	next()
}

// homeOf returns the place among the roaming tags of that of the first key.
func homeOf(op history.Op) int {
	return slices.IndexFunc(roamingTags, func(tag int) bool { return strings.HasPrefix(op.Keys[0], key(tag, "")) })
}

func (s *simulation) learnOfJourney(c *call) {
	if err := s.traveller.Learn(&c.Op); err != nil {
		s.violated("%v, as %v shows", err, c)
	}
	switch {
	case journeys.Sells(&c.Op):
		s.marks["journey sold"]++
	case c.Kind == history.Txn && c.Outcome == history.OK:
		s.marks["transfer made"]++
	}
}

// auditJourneys is for a healed cluster with no load. No key may have stayed locked.
func (s *simulation) auditJourneys() {
	if s.traveller == nil {
		return
	}
	for _, op := range s.traveller.Closing() {
		c := s.insist(roamingTags[homeOf(op)], op)
		s.within(time.Minute, 20*ms, func() bool { return s.pending == 0 })
		s.learnOfJourney(c)
	}
}
