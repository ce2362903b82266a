package group

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply/replytest"
)

// A trio is the leaders of three groups, and the post between them. The keys b and f are in the group B, c, g and k are in C, and d is in D.
type trio struct {
	*testing.T
	B, C, D *rig
	stalled *rig                       // It commits and confirms nothing.
	keeps   func(*command.Letter) bool // These letters are not delivered.
	kept    []*command.Letter
	carried []*command.Letter
}

var thirds = placement.EvenSlots(3)

func newTrio(t *testing.T) *trio {
	w := &trio{T: t, B: newRigOf(t, 1, false), C: newRigOf(t, 2, false), D: newRigOf(t, 3, false)}
	for i, r := range w.rigs() {
		r.slots, r.stores = thirds, true
		r.now += time.Duration(i) * time.Hour // Their log times are unrelated.
	}
	return w
}

func (w *trio) rigs() []*rig { return []*rig{w.B, w.C, w.D} }

// keep holds back the letters of some kinds from now on.
func (w *trio) keep(kinds ...command.LetterKind) {
	w.keeps = func(l *command.Letter) bool { return slices.Contains(kinds, l.Kind) }
}

// release delivers what was kept, and keeps no more.
func (w *trio) release() {
	kept := w.kept
	w.keeps, w.kept = nil, nil
	w.deliver(kept...)
	w.settle()
}

func (w *trio) deliver(letters ...*command.Letter) {
	for _, l := range letters {
		copied, err := command.DecodeLetter(l.Append(nil))
		w.B.expect(err == nil, "a letter cannot be read")
		if to := w.rigs()[l.To-1]; to.Reigns() {
			to.Receive(copied)
		}
	}
}

// sent returns the letters of a kind that have been posted so far.
func (w *trio) sent(kind command.LetterKind) []*command.Letter {
	return slices.DeleteFunc(slices.Clone(w.carried), func(l *command.Letter) bool { return l.Kind != kind })
}

// settle lets all happen that takes no time.
func (w *trio) settle() {
	for quiet := 0; quiet < 3; quiet++ {
		for _, r := range w.rigs() {
			if r.Flush(); r != w.stalled && r.replica.Leads() {
				r.acknowledge()
				if slices.ContainsFunc(r.sent, func(m consensus.Message) bool { return m.Kind == consensus.Confirm && m.Term == r.term() }) {
					r.confirm()
				}
			}
			posted := r.posted
			r.posted, w.carried = nil, append(w.carried, posted...)
			for _, l := range posted {
				if quiet = 0; w.keeps != nil && w.keeps(l) {
					w.kept = append(w.kept, l)
				} else {
					w.deliver(l)
				}
			}
		}
	}
}

func (w *trio) pass(d time.Duration) {
	for range d / consensus.TickInterval {
		for _, r := range w.rigs() {
			r.now, r.ticks = r.now+consensus.TickInterval, r.ticks+1
			for node := range r.walls {
				r.walls[node] += consensus.TickInterval.Milliseconds()
			}
			r.step(consensus.Message{Kind: consensus.HeartbeatReply})
			r.tick()
		}
		w.settle()
	}
}

// forgetMessages keeps a long test from slowing down.
func (w *trio) forgetMessages() {
	w.settle()
	for _, r := range w.rigs() {
		r.sent, r.log = nil, r.log[len(r.log)-1:]
	}
}

// batchOf reads a command, or a transaction with a semicolon between its commands.
func batchOf(text string) command.Batch {
	var all []command.Batch
	for line := range strings.SplitSeq(text, ";") {
		words := strings.Fields(line)
		all = append(all, command.New(words[0], words[1:]...))
	}
	if len(all) == 1 {
		return all[0]
	}
	return command.NewTransaction(all...)
}

func once(text string) command.Batch {
	b := batchOf(text)
	binary.BigEndian.PutUint64(b.Token[:], 1000<<16)
	return b
}

// sendTo submits a batch in no stream.
func (w *trio) sendTo(r *rig, b command.Batch) *Request {
	req := &Request{Batch: b, Caller: make(Signal, 1)}
	r.Submit(req)
	w.settle()
	return req
}

func (w *trio) sendBatch(b command.Batch) *Request {
	return w.sendTo(w.rigs()[thirds.GroupOf(b.Slot)-1], b)
}

func (w *trio) send(text string) *Request { return w.sendBatch(batchOf(text)) }

func shown(r *command.Reply) string {
	if r.Len() == 0 {
		return r.Err.String()
	}
	return replytest.Show(new(r.Cursor()))
}

// replied requires a reply, or one that begins with what comes before an ellipsis.
func (w *trio) replied(req *Request, want string) {
	w.Helper()
	got := shown(&req.Reply)
	if prefix, cut := strings.CutSuffix(want, "…"); req.Outcome != Done || got != want && !(cut && strings.HasPrefix(got, prefix)) {
		w.Fatalf("%.100q: got outcome %d and %.200s, want %s", req.Encoded(), req.Outcome, got, want)
	}
}

// play takes commands, each followed by its reply.
func (w *trio) play(script ...string) {
	w.Helper()
	for step := range slices.Chunk(script, 2) {
		w.replied(w.send(step[0]), step[1])
	}
}

// waiting requires that the requests have no answers yet.
func (w *trio) waiting(requests ...*Request) {
	w.Helper()
	w.B.ended(0, requests...)
}

// endsClean requires that nothing is left of any loan, once letters get through again.
func (w *trio) endsClean() {
	w.Helper()
	w.keeps, w.stalled = nil, nil
	w.pass(time.Second)
	for i, r := range w.rigs() {
		left := []int{len(r.state.Ledger()) - len(command.DispatchesIn(r.state)), len(r.reign.attempts), len(r.reign.outcomes), len(r.reign.held), len(r.letters), r.letterBytes, r.reign.borrowedBytes, r.unanswered}
		r.expect(slices.Max(left) == 0 && slices.Min(left) == 0, "group %d is left with %v", i+1, left)
	}
}

// succeed replaces a group's leader with one that has all of its log.
func (w *trio) succeed(r *rig) {
	r.elect()
	w.settle()
}
