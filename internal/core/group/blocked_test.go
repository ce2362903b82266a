package group

import (
	"context"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// send submits a command that is in no stream.
func (r *rig) send(line string, changes ...func(*Request)) *Request {
	words := strings.Fields(line)
	req := &Request{Batch: command.New(words[0], words[1:]...), Caller: make(Signal, 1)}
	req.Slot = slotOfK
	for _, change := range changes {
		change(req)
	}
	r.Submit(req)
	return req
}

func withToken(req *Request) { binary.BigEndian.PutUint64(req.Token[:], 1000<<16) }

// got requires the strings of a reply.
func (r *rig) got(req *Request, want string) {
	r.t.Helper()
	r.ended(Done, req)
	var texts []string
	for items := req.Reply.Cursor(); items.More(); {
		if text := items.Next().Bytes; len(text) > 0 {
			texts = append(texts, string(text))
		}
	}
	r.expect(strings.Join(texts, " ") == want, "it got %q, and not %q", texts, want)
}

func (r *rig) pass(d time.Duration) {
	r.now += d
	r.tick()
}

func TestBlockedPopsAreServedInOrderAndBeforeLaterOnes(t *testing.T) {
	r := newRig(t, false)
	second, third, fourth := r.send("blpop k k 0"), r.send("blmove k {k}2 left left 0"), r.send("blpop k 0")
	first := r.send("blpop {k}3 k 0", func(req *Request) { req.Blocking.Elapsed = time.Second })
	chained := r.send("blpop {k}2 0")
	r.send("rpush k a b c")
	late := r.send("lpop k")
	r.Flush()
	r.ended(0, first, second, third, chained)
	r.settle()
	r.got(first, "k a")
	r.got(second, "k b")
	r.got(third, "c")
	r.got(chained, "{k}2 c")
	r.got(late, "")
	r.ended(0, fourth)
}

func TestANullIsConfirmed(t *testing.T) {
	r := newRig(t, false)
	pop, read := r.send("blpop k 5"), r.send("xread block 5000 streams {k}s $")
	r.pass(5*time.Second - 1)
	r.settle()
	r.pass(1)
	r.ended(0, pop, read)
	r.confirm()
	r.got(pop, "")
	r.got(read, "")
}

func TestAReaderMeetsAnEntryThatIsNotCommittedYet(t *testing.T) {
	r := newRig(t, false)
	r.send("xadd k 1 f old")
	fromStart, fromNow := r.send("xread block 0 streams k 0"), r.send("xread block 0 streams k $")
	r.send("xadd k 2 f new")
	r.settle()
	r.got(fromStart, "k 1-0 f old")
	r.got(fromNow, "k 2-0 f new")
}

func TestBlockedRequestsFollowTheLeadership(t *testing.T) {
	r := newRig(t, false)
	pop := r.send("blpop k 0")
	r.pass(time.Minute)
	r.ended(0, pop)
	r.depose()
	r.ended(Moved, pop)
	r.expect(r.unanswered == 0, "%d are counted as unanswered", r.unanswered)
}

func TestAnAbandonedPopTakesNothingAndIsLetGo(t *testing.T) {
	r := newRig(t, false)
	ctx, leave := context.WithCancel(t.Context())
	leaves := func(req *Request) { req.Interest = ctx }
	woken, forgotten, stays := r.send("blpop k 0", leaves), r.send("blpop {k}2 0", leaves), r.send("blpop k 0")
	leave()
	r.send("rpush k a")
	r.settle()
	r.got(stays, "k a")
	r.pass(lookEvery)
	r.ended(Busy, woken, forgotten)
	r.expect(r.unanswered == 0 && r.reign.blocked.lines == nil, "the group still holds %+v", r.reign.blocked)
}

func TestCopiesOfAPopThatAreBlockedTogetherTakeOneItem(t *testing.T) {
	r := newRig(t, false)
	first, again := r.send("blpop k 9", withToken), r.send("blpop k 9", withToken)
	r.send("rpush k a b")
	r.settle()
	r.got(first, "k a")
	r.got(again, "k a")
}

func TestACopyTakesNothingOnceItsTryHasEnded(t *testing.T) {
	r := newRig(t, false)
	try := func(length time.Duration) *Request {
		return r.send("blpop k 0", withToken, func(req *Request) { req.Blocking = command.Blocking{InTries: true, TryUntil: length} })
	}
	copies := []*Request{try(time.Second), try(0)}
	r.send("rpush k a")
	r.settle()
	r.ended(Done, copies...)
	for _, req := range copies {
		r.expect(req.Reply.First().Kind == reply.Pending, "a copy got %+v", req.Reply.First())
	}
}

func TestAPushRunsOnlyOneRequestInVain(t *testing.T) {
	r := newRig(t, false)
	r.send("xgroup create k g $ mkstream")
	var readers []*Request
	for i := range 3 {
		readers = append(readers, r.send(fmt.Sprint("xreadgroup group g c", i, " block 0 streams k >")))
	}
	r.send("xadd k 1 f v")
	r.settle()
	r.got(readers[0], "k 1-0 f v")
	r.expect(!readers[2].Blocking.Woken, "the third reader ran again")

	r.send(command.FlushSlots + " 16383")
	r.settle()
	r.settle()
	r.got(readers[2], "NOGROUP No such key 'k' or consumer group 'g' in XREADGROUP with GROUP option")
}

func TestConsumersAreWokenWhenTheirStreamExpires(t *testing.T) {
	r := newRig(t, false)
	r.send("xgroup create k g 0 mkstream")
	first, second := r.send("xreadgroup group g a block 0 streams k >"), r.send("xreadgroup group g b block 0 streams k >")
	r.send("expire k 10")
	r.settle()
	r.pass(9 * time.Second)
	r.settle()
	r.ended(0, first, second)
	r.pass(2 * time.Second)
	r.settle()
	for _, consumer := range []*Request{first, second} {
		r.got(consumer, "NOGROUP No such key 'k' or consumer group 'g' in XREADGROUP with GROUP option")
	}
}

func TestWokenRequestsDoNotLiftTheBoundOnUnansweredOnes(t *testing.T) {
	r := newRig(t, false)
	r.send("blpop k 0")
	for range requestsMax - 1 {
		r.send("llen k")
	}
	r.send("rpush k a")
	r.ended(Busy, r.send("llen k"))
}

func TestAnAcknowledgementRunsNoBlockedConsumerAgain(t *testing.T) {
	r := newRig(t, false)
	r.send("xadd k 1 f v")
	r.send("xgroup create k g 0")
	r.send("xreadgroup group g a streams k >")
	consumer := r.send("xreadgroup group g b block 0 streams k >")
	r.send("xack k g 1")
	r.expect(!consumer.Blocking.Woken, "the consumer was run again")
}

func TestOneGroupsReadRunsNoConsumerOfAnotherAgain(t *testing.T) {
	r := newRig(t, false)
	r.send("xadd k 1 f v")
	r.send("xgroup create k behind 0")
	r.send("xgroup create k level $")
	consumer := r.send("xreadgroup group level b block 0 streams k >")
	r.send("xreadgroup group behind a streams k >")
	r.expect(!consumer.Blocking.Woken, "the consumer was run again")
	r.send("xgroup setid k level 0")
	r.settle()
	r.got(consumer, "k 1-0 f v")
}

// Otherwise a write would take as long as its effects times the lines.
func TestTheLinesOfAKeyAreGoneThroughOnceHoweverOftenItChanges(t *testing.T) {
	var room waitingRoom
	room.keep(new(Request), []command.Want{{Key: "k", What: "1"}}, false, 0, time.Second)
	room.stir([]byte("k"))
	l := room.stirred[0]
	all := l.ofKey.all
	l.ofKey.all = []*line{nil} // To go through these would panic.
	room.stir([]byte("k"))
	l.ofKey.all = all
	room.keep(new(Request), []command.Want{{Key: "k", What: "2"}}, false, 0, time.Second)
	if room.stir([]byte("k")); len(room.stirred) != 2 {
		t.Fatalf("%d lines are stirred", len(room.stirred))
	}
}

// try makes a request a forwarder's try of ten seconds.
func try(elapsed time.Duration) func(*Request) {
	return func(req *Request) {
		req.Blocking = command.Blocking{InTries: true, Elapsed: elapsed, TryUntil: elapsed + 10*time.Second}
	}
}

func TestAnotherTypeDoesNotEndAWaitAtItsNextTry(t *testing.T) {
	r := newRig(t, false)
	r.send("set k text")
	pop := r.send("blpop k 0", try(10*time.Second))
	r.send("del k")
	r.send("rpush k a")
	r.settle()
	r.got(pop, "k a")
}

func TestAPopKeepsItsPlaceBetweenTries(t *testing.T) {
	for _, returns := range []bool{true, false} {
		r := newRig(t, false)
		r.send("blpop k 0", try(0))
		r.pass(3 * time.Second)
		young := r.send("blpop k 0", try(0))
		r.pass(7 * time.Second)
		r.settle()
		r.send("rpush k a")
		late := r.send("lpop k")
		served := young
		if returns {
			served = r.send("blpop k 0", try(10*time.Second))
		} else {
			r.pass(command.GiveWayMax)
		}
		r.settle()
		r.got(served, "k a")
		r.got(late, "")
	}
}

func TestSeveralPopsKeepTheirPlacesWhicheverComesBackFirst(t *testing.T) {
	const apart = 10 * time.Millisecond
	r := newRig(t, false)
	r.send("blpop k 0", try(apart))
	r.send("blpop k 0", try(0))
	r.pass(10 * time.Second)
	r.settle()
	r.send("rpush k a b")
	late := r.send("lpop k")
	second, first := r.send("blpop k 0", try(10*time.Second)), r.send("blpop k 0", try(10*time.Second+apart))
	r.settle()
	r.got(first, "k a")
	r.got(second, "k b")
	r.got(late, "")
	r.expect(r.unanswered == 0 && r.reign.blocked.lines == nil, "the group still holds %+v", r.reign.blocked)
}
