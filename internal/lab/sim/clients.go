package sim

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/lab/collections"
)

// Clients reach every machine, whatever has been cut: a deposed leader always has callers.
type clients struct {
	calls    int
	sessions uint64
	pending  int
	history  []history.Op
	queues   map[int]*queueAudit
	feeds    []*feedReader
	travel
	forwarding
	load
	clientClocks
}

func newClients() clients {
	return clients{queues: map[int]*queueAudit{}, load: load{holds: map[string]hold{}, latest: map[string]string{}}}
}

// A call is one operation, with all its attempts.
type call struct {
	history.Op
	group    int
	batch    command.Batch
	watch    *heldWatch // The one that a read makes, or that guards a transaction.
	marked   bool       // Its attempts are marked as the first, while none is in doubt.
	token    bool
	made     time.Duration // by its token
	patience time.Duration // for each attempt
	// retry says where to send the next attempt, or nil to give up.
	retry func(last *attempt) *machine
	ended func()

	collection *collections.Call // It is set if the call is on one.
	hasOneCopy bool              // Only its last command is on that, and the others reply with nothing.
	items      []history.Value   // Those of its reply, in that case.
	blocks     time.Duration     // Its timeout, if it may block.

	parse func(leaves []history.Value) // It is set if the call is a feed reader's.

	attempts, refusals, committed int
	doubtful                      bool          // some attempt may have been applied
	answer                        group.Outcome // to the last attempt; 0 if none came
}

func (c *call) String() string {
	return fmt.Sprintf("call %d, %v %v %v", c.Client, c.Kind, c.Keys, c.Values)
}

// A connection carries one pipeline, which is sent whole before any reply is read. So no bar is ever lifted.
type connection struct {
	group.Pipeline
	sent []*attempt
}

// auditOrder requires that nothing has run, or may have, behind an attempt that a stock client would send again.
func (s *simulation) auditOrder(conn *connection) {
	var resent *attempt
	for _, a := range conn.sent {
		switch a.Request.Outcome {
		case group.Moved, group.Unavailable, group.CutOff, group.Busy, group.TooLarge, group.Contended:
			resent = a
		case group.Done, group.Uncertain:
			if resent != nil {
				s.violated("pipelined calls took effect out of order: %v passed %v, which will be sent again", a.call, resent.call)
			}
		}
	}
}

type attempt struct {
	group.Request
	*call
	to              *machine
	conn            *connection
	floor           uint64        // what had been applied anywhere when it arrived
	slotVersion     uint64        // at which its slot had been served by then, if that roams
	submitted       time.Duration // by the node's clock
	asking          asking        // the latest, if it spans slots
	answered, ended bool
}

// newCall makes a call that is tried once. The history's Client numbers it.
func (s *simulation) newCall(group int, op history.Op, token bool) *call {
	s.calls++
	s.pending++
	op.Client, op.Call = s.calls, int64(s.now)
	c := &call{Op: op, group: group, batch: batchOf(op), token: token, patience: 10 * sec}
	if token {
		c.made = s.tokenTime()
		binary.BigEndian.PutUint64(c.batch.Token[:], uint64(epoch+c.made.Milliseconds())<<16)
		binary.BigEndian.PutUint64(c.batch.Token[8:], uint64(s.calls))
	}
	return c
}

// markFirst marks the call's attempts until one is in doubt. The front would let no echo of them in.
func (c *call) markFirst() { c.marked = true }

// try sends calls down one new connection, in order.
func (s *simulation) try(m *machine, calls ...*call) {
	delay := s.about(s.hop)
	if s.lateRequests > 0 && s.chance(s.lateRequests) {
		delay = s.upTo(2 * sec)
	}
	s.tryAfter(delay, m, calls...)
}

// tryAfter is try for calls of which the first arrives after the delay.
func (s *simulation) tryAfter(delay time.Duration, m *machine, calls ...*call) {
	s.sessions++
	conn := &connection{Pipeline: group.Pipeline{Streams: new(group.Streams)}}
	for _, c := range calls {
		a := &attempt{call: c, to: m, conn: conn}
		a.Request = group.Request{Group: c.groupAt(m), Session: s.sessions, Batch: c.batch, Caller: a}
		if c.marked && !c.doubtful {
			a.First = true
		}
		conn.Add(&a.Request)
		conn.sent = append(conn.sent, a)
		c.attempts++
		s.after(c.patience, func() { s.conclude(a, 0) })
		s.after(delay, a.arrive)
		if len(calls) > 1 {
			delay += s.upTo(oneOf(s.dice, 0, s.sync, 50*ms))
		}
	}
}

// echo delivers a copy of a call that has a token, as a network might at any time. Nobody waits for the answer.
func (s *simulation) echo(c *call, m *machine) *attempt {
	if c.Outcome == history.Failed {
		return nil // then no copy was left
	}
	a := &attempt{call: c, to: m, conn: new(connection), ended: true}
	a.Request = group.Request{Group: c.groupAt(m), Batch: c.batch, Caller: a}
	c.attempts, c.doubtful = c.attempts+1, true
	a.arrive()
	return a
}

func (a *attempt) arrive() {
	s, p := a.to.sim, a.to.process
	if p == nil {
		a.Answer(group.Unavailable, 0) // the connection is refused
		return
	}
	a.floor, a.slotVersion = s.ledgers[a.Group].top, s.slotVersions[a.Slot]
	p.input(func() {
		a.submitted = p.clock.read(s.now).Monotonic
		p.outstanding = append(p.outstanding, a)
		s.expectWrite(&a.Request, a.call)
		p.submit(&a.Request)
	})
}

func (a *attempt) Answered(*group.Request) {
	s, outcome := a.to.sim, a.Request.Outcome
	if s.trace != nil {
		s.note("  %v answers %v: outcome %d", a.to, a.call, outcome)
	}
	if a.answered {
		s.violated("a request was answered twice: %v", a.call)
	}
	a.answered = true
	s.witness([]byte{byte(outcome), byte(a.Reply.First().Kind), byte(a.Reply.First().Int)})
	s.auditOrder(a.conn)
	switch outcome {
	case group.Done:
		s.auditServed(a)
		s.auditToken(a)
	case group.Uncertain:
		s.marks["write left uncertain"]++
	default:
		a.refusals++
		s.auditRefusals(a.call)
	}
	if s.lostReplies == 0 || !s.chance(s.lostReplies) {
		s.after(s.about(s.hop), func() { s.conclude(a, outcome) })
	}
}

// conclude ends an attempt, with its answer or with 0 when patience has run out.
func (s *simulation) conclude(a *attempt, answer group.Outcome) {
	if a.ended {
		return
	}
	c := a.call
	a.ended, c.answer = true, answer
	if answer == group.Done && a.Reply.Err == command.OK {
		s.end(c, s.read(a))
		return
	}
	if answer == group.Done && a.Reply.Err != command.TokenTooOld && a.Reply.Err != command.TokenTooNew {
		s.violated("%v got %v", c, a.Reply.Err)
	}
	if c.Kind != history.Get && (answer == 0 || answer == group.Uncertain || answer == group.Done && a.Reply.Err == command.TokenTooOld) {
		c.doubtful = true
	}
	var next *machine
	if c.retry != nil && (c.token || !c.doubtful) {
		next = c.retry(a)
	}
	switch {
	case next != nil:
		if c.doubtful {
			s.marks["doubtful write sent again"]++
		}
		s.after(s.upTo(time.Duration(c.attempts-1)*20*ms), func() { s.try(next, c) })
	case c.doubtful:
		s.end(c, history.Unknown)
	default:
		s.end(c, history.Failed)
	}
}

func (s *simulation) end(c *call, outcome history.Outcome) {
	c.Outcome, c.Return = outcome, int64(s.now)
	s.pending--
	s.history = append(s.history, c.Op)
	if c.ended != nil {
		c.ended()
	}
}
