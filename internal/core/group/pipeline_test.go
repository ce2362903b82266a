package group

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// As TestARefusalIsAnsweredWithTheWriteThatFollowedIt, for a read. Were it sent elsewhere while the write behind it
// is answered, a stock client would send it again, and it would see that write, with no error.
func TestAReadIsAnsweredWithTheWriteThatFollowedIt(t *testing.T) {
	for name, depose := range map[string]func(*rig){
		"the next leader commits the write": func(r *rig) {
			r.hear(consensus.Message{Kind: consensus.Heartbeat, Term: r.term() + 1, LogTerm: r.last().GetTerm(), Commit: r.last().GetIndex()})
		},
		"it wakes to all the answers, and to its successor": func(r *rig) {
			r.step(consensus.Message{Kind: consensus.ConfirmReply, Index: r.latest(consensus.Confirm).Index})
			r.step(r.acknowledgement())
			r.depose()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, false)
			r.add(1)
			r.commit()
			read, write := r.get(), r.add(1)
			r.Flush()
			r.Flush() // its own disk has the entry
			depose(r)
			r.ended(Done, write)
			r.expect(read.Outcome != Moved, "the read was sent elsewhere, though the write that followed it was answered here")
			r.found(read, "1")
		})
	}
}

// In each case both requests are of one stream, and the second is with the group before the first one's error
// can have left the node. Stock clients resend on TRYAGAIN and CLUSTERDOWN by themselves. So if the second is
// done while the first is refused, they report success for both, and the two took effect in the wrong order.
func TestNoRequestPassesOneThatWillBeSentAgain(t *testing.T) {
	stall := func(r *rig) { // another client's entry is not acknowledged, though node 2 is there
		r.session = 1
		r.add(100)
		r.Flush()
		for r.session = 0; !r.replica.Stalled(); r.ticks++ {
			r.now += consensus.TickInterval
			r.step(consensus.Message{Kind: consensus.HeartbeatReply})
			r.tick()
		}
	}
	for name, play := range map[string]func(*rig) (first, second *Request){
		"a write is lost, and its leader is elected again": func(r *rig) (first, second *Request) {
			first = r.add(1)
			r.Flush()
			r.overwrite(false)
			r.elect()
			second = r.add(10)
			r.acknowledge()
			r.commit()
			return first, second
		},
		"a write's deadline passes just before the election ends": func(r *rig) (first, second *Request) {
			r.elect()
			first = r.add(1)
			r.Flush()
			r.now += time.Millisecond
			second = r.add(10)
			r.now += Deadline - time.Millisecond
			r.tick()
			r.acknowledge()
			r.commit()
			return first, second
		},
		"a stalled leader refuses a write, and serves the read behind it": func(r *rig) (first, second *Request) {
			stall(r)
			first, second = r.add(1), r.get()
			if r.Flush(); second.Outcome == 0 {
				r.confirm()
			}
			return first, second
		},
		"a full overlay refuses a write, and serves the read behind it": func(r *rig) (first, second *Request) {
			for r.session = 1; r.reign.overlay.Memory() <= overlayBytesMax; {
				r.submit(commandtest.Batch("set", "k", strings.Repeat("x", 1<<20)))
			}
			r.session = 0
			first, second = r.add(1), r.get()
			if r.Flush(); second.Outcome == 0 {
				r.confirm()
			}
			return first, second
		},
		"a read's round is never confirmed, though the write behind it commits": func(r *rig) (first, second *Request) {
			first, second = r.get(), r.add(1)
			r.commit()
			r.now += Deadline
			r.tick()
			return first, second
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, false)
			first, second := play(r)
			r.expect(first.Outcome != 0, "the first was never answered")
			r.expect(first.Outcome == Done || second.Outcome != Done, "the first has outcome %d, so it will be sent again, but the second is done", first.Outcome)
		})
	}
}

func TestAStreamKeepsToOneGroupUntilItHasDrained(t *testing.T) {
	p := Pipeline{Streams: new(Streams)}
	send := func(slot uint16, byMap, want placement.GroupID) *Request {
		t.Helper()
		req := &Request{Group: byMap, Batch: command.Batch{Slot: slot}, Caller: make(Signal, 1)}
		if p.Add(req); req.Group != want {
			t.Errorf("it goes to group %d, not %d", req.Group, want)
		}
		return req
	}
	before, after := send(5, 1, 1), send(5, 2, 1)
	send(6, 2, 2)
	before.Answer(Done, 0)
	send(5, 2, 1).Answer(Moved, 0)
	after.Answer(Moved, 0)
	send(5, 2, 2)
}

// The race detector shows that the two halves share nothing.
func TestAConnectionAndItsGroupMayBeOnDifferentThreads(t *testing.T) {
	const depth = 8
	requests, answers := make(chan *Request, depth), make(chan *Request, depth)
	defer close(requests)
	go func() {
		for req := range requests {
			switch {
			case req.EndIfBarred():
			case req.place%13 == 0:
				req.End(Moved, 2)
			default:
				req.noteDecided()
				req.End(Done, 0)
			}
			answers <- req
		}
	}()
	p := Pipeline{Streams: new(Streams)}
	for range 1000 {
		for range depth {
			req := &Request{Caller: make(Signal, 1)}
			p.Add(req)
			requests <- req
		}
		var refusal string
		for range depth {
			req := <-answers
			req.Deliver()
			own := fmt.Sprint(req.place)
			if refusal == "" && req.place%13 == 0 {
				refusal = own
			}
			if ran := req.Outcome == Done; ran != (refusal == "") || !ran && req.Refusal(own) != refusal {
				t.Fatalf("request %d has outcome %d, after the refusal of %q", req.place, req.Outcome, refusal)
			}
			p.Replied(req)
		}
		if p.Lift(); p.Streams.Len() > 0 {
			t.Fatal("the stream is still open")
		}
	}
}
