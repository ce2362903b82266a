package pubsub

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A subscriber that leaves is owed every message that was acknowledged before it asked. No hub can say when it has sent those, since
// a deposed leader and a follower both lack some without knowing it. So a linearizable read finds where each slot's messages end,
// and the subscriber stays until the listener has heard that far. No time limit could be right: see spec/subscriptions.md.

// A drain is a Change's part in that.
type drain struct {
	draining bool
	unasked  []placement.SlotRange // The ends of these are to be asked for at the next tick.
	asking   int                   // So many questions are on their way.
	ends     []Extent              // The listener has yet to hear up to these.
}

func (d *drain) knowsEnds() bool { return len(d.unasked)+d.asking == 0 }

func (l *Listener) beginDrain(c *Change) {
	for _, e := range c.Edits {
		if e.Drain {
			c.topics = append(c.topics, l.topics[e.Topic])
			c.need(l.topics[e.Topic].slots)
		}
	}
	slices.SortFunc(c.needed, func(a, b placement.SlotRange) int { return int(a.First) - int(b.First) })
	c.needed, c.draining = slices.Compact(c.needed), true
	l.drains = append(l.drains, c)
	for _, slots := range c.needed {
		l.askEnds(c, slots)
	}
}

// askEnds sends a question for each range among the slots.
func (l *Listener) askEnds(c *Change, slots placement.SlotRange) {
	for first := slots.First; first <= slots.Last; {
		asked := placement.SlotRange{First: first, Last: min(slots.Last, l.world.RangeOf(first).Last)}
		first, c.asking = asked.Last+1, c.asking+1
		l.world.AskEnd(asked, func(_ Node, end Extent, ok bool) {
			if c.draining {
				l.takeEnd(c, asked, end, ok)
				l.sendRounds()
			}
		})
	}
}

func (l *Listener) takeEnd(c *Change, asked placement.SlotRange, end Extent, ok bool) {
	if c.asking--; !ok || end.Last < asked.First {
		c.unasked = append(c.unasked, asked)
		return
	}
	end.Last = min(end.Last, asked.Last)
	c.ends = append(c.ends, end)
	if l.askEnds(c, placement.SlotRange{First: end.Last + 1, Last: asked.Last}); !c.knowsEnds() {
		return
	}
	c.versions = versions{}
	for _, t := range c.topics { // The next round brings each source's progress.
		for _, p := range l.tapsOf(t) {
			if c.versions[p] = p.advance(); p.Plain {
				put(&p.drains, t.Topic, struct{}{})
			}
		}
	}
}

// tickDrain repeats the questions that have failed, and asks sources that lag how far they have got.
func (l *Listener) tickDrain(c *Change) {
	unasked := c.unasked
	c.unasked = nil
	for _, slots := range unasked {
		l.askEnds(c, slots)
	}
	for _, end := range c.ends {
		if p := l.sources[end.First].tap; p != nil && c.knowsEnds() {
			p.advance()
		}
	}
}

func (l *Listener) releaseDrains() {
	l.drains = slices.DeleteFunc(l.drains, func(c *Change) bool {
		over := c.knowsEnds() && l.knows(c) && l.hasHeardEnds(c)
		if over {
			l.apply(c)
		}
		return over
	})
}

// hasHeardEnds forgets those that have been heard. A plain address has heard its own before it confirms the round.
func (l *Listener) hasHeardEnds(c *Change) bool {
	for i := range c.ends {
		for end := &c.ends[i]; end.First <= end.Last; end.First++ {
			if s := &l.sources[end.First]; end.After(s.heard) && !s.tap.Plain {
				break
			}
		}
	}
	c.ends = slices.DeleteFunc(c.ends, func(end Extent) bool { return end.First > end.Last })
	return len(c.ends) == 0
}
