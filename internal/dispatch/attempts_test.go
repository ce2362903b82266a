package dispatch

import "testing"

func TestEachAttemptTakesOneReplyInAnyOrder(t *testing.T) {
	var q attempts
	calls := make([]Call, 5)
	for i := 1; i < len(calls); i++ {
		if number := q.nextNumber(); number != int64(i) {
			t.Fatalf("attempt %d has the number %d", i, number)
		}
		q.push(attempt{call: &calls[i]})
	}
	for _, step := range []struct {
		number     int64
		want       *Call
		unanswered int
	}{{3, &calls[3], 3}, {3, nil, 3}, {5, nil, 3}, {0, &calls[1], 2}, {1, nil, 2}, {2, &calls[2], 1}, {0, &calls[4], 0}, {0, nil, 0}} {
		if call, _, found := q.answer(step.number); call != step.want || found != (call != nil) || q.unanswered() != step.unanswered {
			t.Fatalf("the reply with the number %d went to %p, not %p, and left %d", step.number, call, step.want, q.unanswered())
		}
	}
}
