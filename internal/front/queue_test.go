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

// answer gives a connection a call that has been answered.
func (c *conn) answer(took time.Duration, replyBytes int) {
	k := c.newCall()
	c.push(k)
	k.Took, k.replyBytes = took, replyBytes
	k.Answered(nil)
}

func TestABurstOfRepliesTakesTurnsWithTheReading(t *testing.T) {
	l := loneLoop(Config{})
	var want []*conn
	for range 3 {
		answered := l.regular(1)
		answered.dequeue()
		answered.answer(0, 0)
		want = append(want, answered, l.regular(1))
	}
	for i, c := range want {
		if l.next() != c || l.onlyReplies != (i%2 == 0) {
			t.Fatalf("go %d is for another connection, or of another kind", i)
		}
	}
}

// round is how long it takes to give each of the crowd in a rush a go.
const round = 45 * time.Millisecond

// rush has a crowd ask again as soon as it is served, from one host or from many. It returns how long the connection waits for a go.
func (l *loop) rush(c *conn, hosts int) (waited time.Duration) {
	const crowd, cost = 3000, round / 3000
	for i := range crowd {
		l.regular(byte(1 + i%hosts))
	}
	began := l.now
	for other := l.next(); other != c && l.now-began < time.Minute; other = l.next() {
		other.chargeGo(cost, 1, 0)
		l.now += cost
		l.enqueue(other)
	}
	return l.now - began
}

// B3006 and B3011. The reply is large, its script has been charged, and more input has come.
func TestAReplyDoesNotWaitOutARush(t *testing.T) {
	for _, hosts := range []int{1, 250} {
		l := loneLoop(Config{})
		seller := l.regular(1)
		seller.readable = true
		seller.answer(5*time.Millisecond, 2000)
		if waited := l.rush(seller, hosts); waited > 0 || !l.onlyReplies || seller.place == 0 {
			t.Errorf("among %d hosts it waited for %v, or its input has left its place", hosts, waited)
		}
	}
}

// B3011.
func TestAConnectionThatHasBeenChargedDoesNotWaitOutARush(t *testing.T) {
	for host, hosts := range map[byte]int{1: 1, 255: 250} {
		l := loneLoop(Config{})
		seller := l.regular(host)
		l.next()
		seller.charge(100 * time.Millisecond)
		l.enqueue(seller)
		if waited := l.rush(seller, hosts); waited > relentEvery+round {
			t.Errorf("among %d hosts it waited for %v", hosts, waited)
		}
	}
}

func TestAClientsRepliesDoNotHoldUpAnothers(t *testing.T) {
	l := loneLoop(Config{})
	var last *conn
	for _, host := range append(slices.Repeat([]byte{66}, 500), 1) {
		last = l.regular(host)
		last.dequeue()
		last.answer(0, 0)
	}
	if l.next(); l.next() != last {
		t.Error("it waits for more than one of them")
	}
}

func TestThoseThatAreOverdueLeaveOthersHalfOfTheGoes(t *testing.T) {
	var q queue
	for range 1000 {
		q.push(&share{charged: time.Second})
	}
	q.relent(relentEvery)
	light := new(share)
	for range 100 {
		q.push(light)
		if first := q.first(); first.charged != time.Second/2 {
			t.Fatalf("one with a charge of %v goes first", first.charged)
		}
		if q.first() != light {
			t.Fatal("two that are overdue go in a row")
		}
		q.remove(light)
	}
}
