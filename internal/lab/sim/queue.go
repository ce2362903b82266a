package sim

import (
	"fmt"
	"strconv"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/lab/collections"
)

// A queueAudit judges the pushes and blocking pops of one list by what their clients were told.
type queueAudit struct {
	pushes       map[string]*call
	takers       map[string]*call
	acknowledged int // So many pushes have been.
	pops         int // So many have begun.
	fruitless    int // So many of those are known to have taken nothing.
	nulls        []*null
}

// A null says that every item which was acknowledged before its pop began was taken by a pop that began before it ended.
type null struct {
	*call
	pops  int // So many had begun when it ended.
	spare int // The number of those that may have taken an item, less the number of those items.
}

func (s *simulation) queueAudit(group int) *queueAudit {
	if s.queues[group] == nil {
		s.queues[group] = &queueAudit{pushes: map[string]*call{}, takers: map[string]*call{}}
	}
	return s.queues[group]
}

// useQueue pops more often than it pushes, so most pops block.
func (s *simulation) useQueue(group int, hint **machine) {
	q, list, item := s.queueAudit(group), key(group, collectionPrefix+"queue"), strconv.Itoa(s.calls)
	unread := history.Op{Kind: history.Set, Keys: []string{list}, Values: []string{item}}
	if s.chance(0.4) {
		c := s.sendOnCollection(group, hint, collections.Call{Op: unread, Words: []string{"rpush", list, item}})
		q.pushes[item], c.ended = c, func() { s.auditPush(q, c, item) }
		return
	}
	timeout, number, acknowledged := oneOf(s.dice, ms, 50*ms, 300*ms, sec), q.pops, q.acknowledged
	c := s.sendOnCollection(group, hint, collections.Call{Op: unread, Words: []string{"blpop", list, fmt.Sprint(timeout.Seconds())}})
	c.blocks, c.ended = timeout, func() { s.auditPop(q, c, number, acknowledged) }
	q.pops++
	s.marks["blocking pop sent"]++
}

func (s *simulation) auditPush(q *queueAudit, c *call, item string) {
	switch {
	case c.Outcome == history.OK:
		q.acknowledged++
	case c.Outcome == history.Failed && q.takers[item] != nil:
		s.violated("a pop went wrong: %v got an item whose push was refused", q.takers[item])
	case c.Outcome == history.Failed:
		delete(q.pushes, item)
	}
}

// auditPop takes how many pops had begun before this one, and how many pushes had been acknowledged.
func (s *simulation) auditPop(q *queueAudit, c *call, number, acknowledged int) {
	if c.Outcome == history.Unknown {
		return
	}
	if len(c.items) > 0 {
		item := c.items[1].Text
		if q.takers[item] != nil || q.pushes[item] == nil {
			s.violated("a pop went wrong: %v got %s, which %v pushed and %v took", c, item, q.pushes[item], q.takers[item])
		}
		q.takers[item] = c
		s.marks["blocking pop took an item"]++
		return
	}
	if c.Outcome == history.OK {
		q.nulls = append(q.nulls, &null{c, q.pops, q.pops - q.fruitless - acknowledged})
		s.marks["blocking pop timed out"]++
	}
	q.fruitless++
	for _, n := range q.nulls {
		if number < n.pops {
			n.spare--
		}
		if n.spare < 0 {
			s.violated("a pop went wrong: %v found nothing, though nobody can have taken every item", n.call)
		}
	}
}
