package front

import (
	"container/heap"
	"time"
)

// relentEvery bounds the wait for a go, but for the rounds that follow. Among thousands of busy connections the floor rises by about
// 0.1 ms in a second, so one that had been charged for a single script would otherwise wait for as long as a rush lasts (B3011).
const relentEvery = 200 * time.Millisecond

// A queue has the shares that have work, in the order in which they are to be served. Nearly all of a crowd's connections
// have been idle, and so are level with the floor. Those need no sorting, and wait in order of arrival.
type queue struct {
	// floor is the charge of the one that is being served. Nobody saves up by being idle.
	floor  time.Duration
	level  fifo
	sorted byCharge

	// overdue were in the heap when the queue last relented. They take turns with the others, so however many they are, those keep half of the goes.
	overdue    fifo
	hadOverdue bool          // The last go was for one of them.
	relentedAt time.Duration // Or the heap was last seen empty then.
}

// A spot says where in a queue a share waits.
type spot struct {
	in    *fifo // It is nil in the heap.
	place int   // It counts from 1, and is 0 for a share that does not wait.
}

func (q *queue) len() int { return q.overdue.len + q.level.len + len(q.sorted) }

func (q *queue) push(s *share) {
	if s.charged <= q.floor {
		q.level.push(s)
	} else {
		heap.Push(&q.sorted, s)
	}
}

// forgive is for a share that has had all that it asked for, and is about to be pushed. If it is ahead by less than a go, it comes level.
// So a crowd with one request each is served in rounds. The floor rises by as much for all, so that those who are further ahead are reached.
func (q *queue) forgive(s *share) {
	if ahead := s.charged - q.floor; ahead > 0 && ahead < goTime {
		q.floor += max(1, ahead/time.Duration(q.len()+1))
		s.charged = q.floor
	}
}

// relent does nothing until it is time. It then promises a go to each share that is ahead, and lets half of its lead fade.
func (q *queue) relent(now time.Duration) {
	if len(q.sorted) == 0 {
		q.relentedAt = now
	} else if now-q.relentedAt >= relentEvery {
		for _, s := range q.sorted {
			s.charged -= (s.charged - q.floor) / 2
			q.overdue.push(s)
		}
		clear(q.sorted)
		q.sorted, q.relentedAt = q.sorted[:0], now
	}
}

func (q *queue) remove(s *share) {
	if s.in != nil {
		s.in.remove(s)
	} else {
		heap.Remove(&q.sorted, s.place-1)
	}
}

// recharge is for a share in the queue whose charge has risen.
func (q *queue) recharge(s *share) {
	switch s.in {
	case nil:
		heap.Fix(&q.sorted, s.place-1)
	case &q.level:
		q.level.remove(s)
		q.push(s)
	}
}

// first returns the one to serve next, and raises the floor to it. The queue must not be empty.
// One that has been idle wins a tie, since busy ones that do alike are charged alike, and may all tie (B2122).
func (q *queue) first() *share {
	if q.hadOverdue = q.overdue.len > 0 && (!q.hadOverdue || q.overdue.len == q.len()); q.hadOverdue {
		s := q.overdue.peek(0)
		q.overdue.remove(s) // A client stays in the queue while any of its connections does, and is promised only one go.
		q.push(s)
		return s
	}
	if len(q.sorted) == 0 || q.level.len > 0 && q.sorted[0].charged >= q.floor {
		s := q.level.peek(0)
		s.charged = q.floor
		return s
	}
	q.floor = max(q.floor, q.sorted[0].charged)
	return q.sorted[0]
}

// A fifo keeps shares in the order in which they came.
type fifo struct {
	shares []*share // Those that have left are nil.
	start  int      // The first that is left is there.
	before int      // So many places lie before the slice.
	len    int
}

func (r *fifo) push(s *share) {
	if len(r.shares) == cap(r.shares) && r.start > len(r.shares)/2 {
		kept := copy(r.shares, r.shares[r.start:])
		clear(r.shares[kept:])
		r.shares, r.before, r.start = r.shares[:kept], r.before+r.start, 0
	}
	r.shares = append(r.shares, s)
	r.len, s.spot = r.len+1, spot{r, r.before + len(r.shares)}
}

func (r *fifo) remove(s *share) {
	r.shares[s.place-1-r.before], s.spot = nil, spot{}
	if r.len--; r.len == 0 {
		r.shares, r.start, r.before = r.shares[:0], 0, 0
		return
	}
	for r.shares[r.start] == nil {
		r.start++
	}
}

// peek returns the one that is so many places behind the first, or nil.
func (r *fifo) peek(behind int) *share {
	if r.start+behind < len(r.shares) {
		return r.shares[r.start+behind]
	}
	return nil
}

// byCharge is a heap.
type byCharge []*share

func (h byCharge) Len() int           { return len(h) }
func (h byCharge) Less(i, j int) bool { return h[i].charged < h[j].charged }

func (h byCharge) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *byCharge) Push(x any) {
	s := x.(*share)
	*h = append(*h, s)
	s.place = len(*h)
}

func (h *byCharge) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	s.place, (*h)[last], *h = 0, nil, (*h)[:last]
	return s
}
