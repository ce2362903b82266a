package front

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAQueueServesWhoeverHasHadLeast(t *testing.T) {
	dice, all := rand.New(rand.NewPCG(1, 2)), make([]share, 200)
	var q queue
	for range 200_000 {
		switch s := &all[dice.IntN(len(all))]; {
		case s.place == 0:
			s.charged = max(s.charged, q.floor)
			q.push(s)
		case dice.IntN(20) == 0:
			q.remove(s)
		case dice.IntN(20) == 0:
			s.charged += time.Duration(dice.IntN(3))
			q.recharge(s)
		default:
			first, waiting := q.first(), 0
			for i := range all {
				if waiting += min(all[i].place, 1); all[i].place > 0 && all[i].charged < first.charged {
					t.Fatalf("one with %d goes before one with %d", first.charged, all[i].charged)
				}
			}
			if q.len() != waiting || first.place == 0 || cap(q.level.shares) > 8*len(all) {
				t.Fatalf("%d wait, and it counts %d in a slice for %d", waiting, q.len(), cap(q.level.shares))
			}
			q.remove(first)
			first.charged += time.Duration(dice.IntN(10))
		}
	}
}

// B2122.
func TestAnIdleShareGoesBeforeBusyOnesThatTie(t *testing.T) {
	var q queue
	for range 50 {
		q.push(&share{charged: goTime})
	}
	q.remove(q.first())
	idle := &share{charged: q.floor}
	if q.push(idle); q.first() != idle {
		t.Error("it waits for them")
	}
}

func TestAReplyGoesBeforeItsClientsOtherConnectionsAreRead(t *testing.T) {
	l := loneLoop(Config{})
	answered := l.regular(1)
	answered.dequeue()
	k := answered.newCall()
	answered.push(k)
	answered.charge(goTime)
	crowd := []*conn{l.regular(1), l.regular(1)}
	k.Answered(nil)
	if order := []*conn{l.next(), l.next(), l.next()}; !slices.Equal(order, append([]*conn{answered}, crowd...)) {
		t.Error("the reply waits for a round of the others, or those have lost their order")
	}
}

func TestABurstOfRepliesTakesTurnsWithTheReading(t *testing.T) {
	var q queue
	var replies, reads [3]share
	for i := range replies {
		q.answered.push(&replies[i])
		q.push(&reads[i])
	}
	for i, want := range []*share{&replies[0], &reads[0], &replies[1], &reads[1], &replies[2], &reads[2]} {
		if q.peek(0) != want || q.first() != want {
			t.Fatalf("go %d is for another connection, or another is fetched for it", i)
		}
		q.remove(want)
	}
}
