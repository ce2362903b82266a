package group

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// These are the tests of B955.

// sell commits a transaction in the group B, which publishes on a channel of C.
func (w *trio) sell(text string) *Request {
	req := w.send("set b sold; publish c " + text)
	w.replied(req, "[…")
	return req
}

func (w *trio) relay(req *Request) {
	for _, b := range command.RelaysFor(req.Reply.Messages, req.Reply.Origin) {
		w.C.ended(Done, w.sendBatch(b))
	}
}

// published requires what a group has logged since it was last asked.
func (w *trio) published(r *rig, want string) {
	w.Helper()
	var all []string
	for _, n := range r.notices {
		all = append(all, cmp.Or(fmt.Sprintf("%.3s", n.Payload), "gap"))
	}
	if r.notices = nil; strings.Join(all, " ") != want {
		w.Fatalf("it has published %.200q, and not %q", strings.Join(all, " "), want)
	}
}

func (w *trio) endsDelivered() {
	w.Helper()
	w.endsClean()
	m := &w.B.reign.mail
	w.B.expect(w.B.state.LedgerLen()+len(m.dispatches)+m.textBytes == 0, "%d dispatches are left", w.B.state.LedgerLen())
}

func TestMessagesThatNobodyRelaysComeOnceAndInOrder(t *testing.T) {
	w := newTrio(t)
	w.relay(w.sell("ann"))
	late := w.sell("bob" + strings.Repeat("x", inquiryBytesMax))
	for range 2 {
		w.sendBatch(once("set b sold; publish c cy; publish d di; publish f flo"))
	}
	w.pass(4 * time.Second)
	w.published(w.C, "ann bob cy")
	w.published(w.D, "di")
	w.published(w.B, "flo")
	w.relay(late)
	w.deliver(w.sent(command.Inquiry)...)
	w.endsDelivered()
	w.published(w.C, "")
}

func TestMessagesOutlastLeadersAndLostLetters(t *testing.T) {
	for _, lost := range []command.LetterKind{command.Inquiry, command.Receipt} {
		for _, after := range []time.Duration{0, 2900 * time.Millisecond} {
			w := newTrio(t)
			w.sell("ann")
			w.pass(after)
			w.keep(lost)
			w.pass(time.Second)
			w.succeed(w.B)
			w.succeed(w.C)
			w.sell("bob")
			w.keep()
			w.pass(4 * time.Second)
			w.release()
			w.endsDelivered()
			w.published(w.C, "ann bob")
		}
	}
}

func TestNoMessageIsSentBeforeItsCommit(t *testing.T) {
	w := newTrio(t)
	w.stalled = w.B
	w.send("set b sold; publish c ann")
	w.pass(2 * inquireEvery)
	w.B.expect(len(w.sent(command.Inquiry)) == 0, "it has asked after a message that may be undone")
}

func TestAMessageWhoseLossWasReportedDoesNotFollowLaterOnes(t *testing.T) {
	w := newTrio(t)
	w.sell("ann")
	for range 40 { // Their records are more than a full node lets in.
		w.relay(w.sell("bob"))
	}
	report := command.New(command.Relay, "")
	report.Slot, w.C.notices, w.C.full = placement.Slot([]byte("c")), nil, true
	w.C.ended(Done, w.sendBatch(report))
	w.C.full = false
	w.succeed(w.C)
	w.pass(4 * time.Second)
	w.endsDelivered()
	w.published(w.C, "gap gap")
}

// B1114.
func TestARelayThatWasSentBeforeALossWasReportedPublishesNothing(t *testing.T) {
	w := newTrio(t)
	sendOff := func(text string) command.Batch {
		req := w.sell(text)
		b := command.RelaysFor(req.Reply.Messages, req.Reply.Origin)[0]
		b.Token = command.StandInToken(w.C.AgreedWall(), 0, uint64(text[0]))
		return b
	}
	stale, report := sendOff("ann"), command.New(command.Relay, "")
	report.Slot = stale.Slot
	w.sendBatch(report)
	w.pass(time.Second)
	w.sendBatch(sendOff("bob"))
	w.sendBatch(stale)
	w.sendBatch(sendOff("cy"))
	w.endsDelivered()
	w.published(w.C, "gap bob gap cy")
}

// B1775. Its publisher is told of success next, so the gap cannot wait for the dispatch.
func TestARelayWhoseIDCannotBeJudgedLeavesAGapAtOnce(t *testing.T) {
	for _, wrongBy := range []time.Duration{-time.Hour, time.Hour} {
		w := newTrio(t)
		req := w.sell("ann")
		req.Reply.Origin = command.StandInToken(w.C.AgreedWall()+wrongBy.Milliseconds(), 1, 1)
		w.relay(req)
		w.relay(w.sell("bob"))
		w.published(w.C, "gap bob")
	}
}

func TestMessagesThatAreTooLongToKeepWaitForTheirRelayAndThenLeaveAGap(t *testing.T) {
	w, long := newTrio(t), strings.Repeat("x", batchTextBytesMax)
	slow := w.sell("ann" + long)
	w.sell("bob")
	w.sell("cy" + long)
	w.pass(10 * time.Second)
	w.relay(slow)
	w.pass(21 * time.Second)
	w.endsDelivered()
	w.published(w.C, "ann bob gap")
}

func TestMessagesForAGroupThatStaysAwayAreBounded(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Inquiry)
	for range dispatchesMax/1000 + 1 {
		for range 1000 {
			w.B.Submit(&Request{Batch: batchOf("set b sold; publish c ann"), Caller: make(Signal, 1)})
		}
		w.forgetMessages()
	}
	w.pass(time.Second)
	w.B.expect(w.B.state.LedgerLen() == dispatchesMax/2+1, "the ledger has %d items", w.B.state.LedgerLen())
	w.keep()
	w.pass(15 * time.Second)
	w.endsDelivered()
	w.published(w.C, strings.Repeat("ann ", dispatchesMax/2)+"gap")
}

func limitedTo(t *testing.T, user string, channels ...string) *command.Policy {
	limits, err := access.NewLimits([]string{"*"}, channels)
	if err != nil {
		t.Fatal(err)
	}
	return &command.Policy{User: user, Limits: limits}
}

func (w *trio) sellAs(user *command.Policy, text string) *Request {
	b := batchOf("set b sold; publish c " + text)
	b.Policy = user
	return w.sendBatch(b)
}

// B3079. The helper shows a gap as the start of its scope, if it has one.
func TestEveryLossOfALimitedUserHasItsScope(t *testing.T) {
	crm := limitedTo(t, "crm", "c", "d")
	relayAs := func(w *trio, id string, messages ...string) {
		b := command.New(command.Relay, append([]string{id}, messages...)...)
		b.Slot, b.Policy = placement.Slot([]byte("c")), crm
		w.C.ended(Done, w.sendBatch(b))
	}
	t.Run("a report, which holds back only its user's messages", func(t *testing.T) {
		w := newTrio(t)
		w.sellAs(crm, "ann")
		w.sellAs(limitedTo(t, "shop", "c"), "bob")
		w.sell("cy")
		relayAs(w, "")
		w.published(w.C, "c d")
		w.pass(4 * time.Second)
		w.published(w.C, "c  bob cy")
	})
	t.Run("a stale id", func(t *testing.T) {
		w := newTrio(t)
		relayAs(w, strings.Repeat("\x01", 16), "publish", "c", "ann")
		w.published(w.C, "c d")
	})
	t.Run("a message that is too long to keep, through a failover", func(t *testing.T) {
		w := newTrio(t)
		w.sellAs(crm, "ann")
		w.sellAs(crm, strings.Repeat("x", batchTextBytesMax))
		w.succeed(w.B)
		w.pass(32 * time.Second)
		w.endsDelivered()
		w.published(w.C, "ann c ")
	})
	t.Run("too many to keep", func(t *testing.T) {
		w := newTrio(t)
		w.keep(command.Inquiry)
		for range dispatchesMax/1000 + 1 {
			for range 1000 {
				b := batchOf("set b sold; publish c ann")
				b.Policy = crm
				w.B.Submit(&Request{Batch: b, Caller: make(Signal, 1)})
			}
			w.forgetMessages()
		}
		w.pass(time.Second)
		left := command.DispatchesIn(w.B.state)
		last := left[len(left)-1]
		w.B.expect(last.Bytes == 0 && last.By.Scope == "c ", "the oldest have become %+v", last)
	})
	t.Run("an id that passes for another user's report", func(t *testing.T) {
		w := newTrio(t)
		w.sell("bob")
		now := w.C.AgreedWall()
		mark := command.StandInToken(now-now%1000, 0, 0)
		sum := sha256.Sum256(binary.BigEndian.AppendUint32(mark[:], uint32(placement.Slot([]byte("c")))))
		copy(mark[6:], sum[:])
		relayAs(w, string(mark[:]), "publish", "c", "ann")
		w.pass(4 * time.Second)
		w.published(w.C, "ann bob")
	})
}
