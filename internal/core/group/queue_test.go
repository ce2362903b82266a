package group

import (
	"testing"
	"time"
)

func TestAQueueFindsAnOverdueRequestBehindOneThatWasWoken(t *testing.T) {
	var q, earlier queue
	q.push(&Request{deadline: 5 * time.Second})
	q.push(&Request{deadline: 3 * time.Second})
	earlier.push(&Request{deadline: time.Second})
	q.prepend(earlier)
	if !q.overdue(time.Second) {
		t.Error("it missed the first request")
	}
	q.pop()
	if q.overdue(2*time.Second) || !q.overdue(3*time.Second) {
		t.Error("it is wrong about the last request")
	}
}
