package sim

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/tally"
)

// This file stands in for forward/tallies.go and cluster/vouching.go.

const mayBeACopy = "it may be a copy"

func (f *forwarder) hasTallies() bool {
	return f.isPlain && !f.hasNoTallies && f.plan.Level.HasTallies()
}

func (c *plainConn) open(r *plainRequest) {
	if !c.hasTallies() {
		return
	}
	if r.entry = c.rule.Open(c.book, c.at.slot(), r.given, c.at); !c.isSettling {
		c.isSettling = true
		c.every(tally.ReportEvery, c.reportSettled)
	}
}

func (f *forwarder) reportSettled() {
	if f.isFrozen {
		return
	}
	for _, c := range f.conns {
		c.follow()
	}
	byShop := map[*shop][]*tally.Entry{}
	for _, e := range f.book.Settle(f.now) {
		byShop[e.Login.(*shop)] = append(byShop[e.Login.(*shop)], e)
	}
	for _, at := range f.shops {
		if len(byShop[at]) > 0 {
			f.report(at, command.SettleTallies, f.book.Report(uint64(f.number), byShop[at]))
		}
	}
}

func (f *forwarder) report(at *shop, name string, r tally.Report, more ...[]byte) {
	call := &forwardedCall{from: f, at: at, batch: command.New(name, append([][]byte{r.Append(nil)}, more...)...), finished: func(*command.Reply) {}}
	call.batch.Slot, call.Forwarded, call.Writes = at.slot(), true, name == command.SpendTallies
	call.start(f.wall().Add(10 * sec))
}

// tally gives a call that is about to start the tallies of its writes, if those are open.
func (c *plainConn) tally(call *forwardedCall, deadline time.Time) {
	var entries []*tally.Entry
	for _, r := range c.stream.Batch() {
		if r.entry != nil {
			entries = append(entries, r.entry)
		}
	}
	if len(entries) == 0 {
		return
	}
	unsent, report, isFollowed := *call, c.book.Report(uint64(c.number), entries), c.isFollowed()
	report.SeenAt = time.UnixMilli(epoch).Add(c.tokenTime() - c.tokenLag).UnixMilli()
	var prepare func(call *forwardedCall, report tally.Report) *forwardedCall
	prepare = func(call *forwardedCall, report tally.Report) *forwardedCall {
		call.batch.Tallies, call.finished = &report, func(r *command.Reply) {
			next, heard := unsent, report // An attempt that is still on its way keeps its own.
			if r == nil || r.First().Kind != reply.Error {
				c.settle(call, r)
			} else if rivals, isPutOff := heard.HearPutOff(r.First().Bytes); !isPutOff {
				c.settle(call, r)
			} else {
				c.marks["batch put off"]++
				c.inquire(tally.NewInquiry(rivals, deadline.Sub(c.wall()), call.OutTrouble, isFollowed), c.now, entries, prepare(&next, heard), deadline)
			}
		}
		return call
	}
	prepare(call, report)
}

// isFollowed is for the batch that is under way.
func (c *plainConn) isFollowed() bool {
	return len(c.unread) > 0 || c.taken[len(c.taken)-1] != c.stream.Queue[0]
}

// inquire gives the rivals one round trip. Those that are frozen or cut off give no word.
func (c *plainConn) inquire(q *tally.Inquiry, began time.Duration, entries []*tally.Entry, call *forwardedCall, deadline time.Time) {
	words := make([]tally.Word, len(q.Rivals))
	for i, rival := range q.Rivals {
		words[i] = tally.NotYet
		c.after(c.hop, func() {
			switch other := c.forwarders[rival.Node-1]; {
			case other.isDead:
				words[i] = tally.Never
			case other == c.forwarder || !other.isFrozen && !other.isUnheard() && !c.isUnheard():
				if words[i] = other.book.Answer(rival.About(entries)); words[i] == tally.Vouches {
					c.marks["rival vouched"]++
				}
			}
		})
	}
	c.after(2*c.hop, func() {
		switch {
		case c.isFrozen:
		case q.Hear(c.now-began, words):
			c.after(tally.AskEvery, func() { c.inquire(q, began, entries, call, deadline) })
		case c.stream.Queue[0].IsAbandoned(c.wall()):
			call.cause = mayBeACopy
			call.finished(nil)
		case !q.Clears(c.isFollowed()):
			c.marks["copy refused"]++
			c.report(c.at, command.SpendTallies, call.batch.Tallies.Spending(entries), tally.AppendRivals(nil, q.Rivals))
			call.cause = mayBeACopy
			call.finished(nil)
		default:
			call.start(deadline)
		}
	})
}
