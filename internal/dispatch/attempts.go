package dispatch

import "time"

// An attempt is a command on the wire. A call that is withdrawn leaves its
// attempt behind, without the call, to use up the reply.
type attempt struct {
	call  *Call
	slot  uint16
	large bool
	batch bool
	at    time.Time

	checks bool // See checkStale.
	passed bool // Its reply has come before that of an older attempt.
}

// attempts are those of one connection, from the oldest that has had no reply. They are numbered from 1. See resp.Batch.
type attempts struct {
	fifo[attempt]
	before int64 // So many are older.
	passed int   // So many of these have had their replies.
}

func (q *attempts) unanswered() int { return q.len() - q.passed }

// nextNumber returns that of the next attempt to be pushed.
func (q *attempts) nextNumber() int64 { return q.before + int64(q.len()) + 1 }

// answer takes the attempt with the given number, or with 0 the oldest. It returns its call, if it still has one.
func (q *attempts) answer(number int64) (call *Call, wasOldest, found bool) {
	var i int64
	if number != 0 {
		i = number - q.before - 1
	}
	if i < 0 || i >= int64(q.len()) || q.all()[i].passed {
		return nil, false, false
	}
	a := &q.all()[i]
	call, a.call, a.passed = a.call, nil, true
	for q.passed++; q.len() > 0 && q.all()[0].passed; q.before++ {
		q.pop()
		q.passed--
	}
	return call, i == 0, true
}
