package sim

import (
	"strconv"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// A heldWatch is what a client keeps of a WATCHTICKET.
type heldWatch struct {
	keys   []string
	ticket string
	stamp  time.Duration // The log time at which the leader made it. Only the audit looks at this.
}

// transact sends a transaction that writes, counts, reads and deletes.
func (s *simulation) transact(g int, hint **machine) {
	s.sendByHints(s.newCall(g, history.Op{
		Kind: history.Txn,
		Keys: []string{key(g, "note"), key(g, "counter"), key(g, "a"), key(g, "c")},
		Steps: []history.Step{
			{Kind: history.Set, Value: "v" + strconv.Itoa(s.calls)}, {Kind: history.Incr, By: 1}, {Kind: history.Get}, {Kind: history.Del},
		},
	}, s.chance(0.8)), hint)
}

// watchAndSwap watches some keys, reads them, and then replaces them. The history has that as a transaction with the condition
// that each key is as it was read. The store is sent no condition, so only the watch can keep it.
func (s *simulation) watchAndSwap(g int, hint **machine) {
	s.watchAndSwapKeys(g, oneOf(s.dice, []string{key(g, "note")}, []string{key(g, "a")}, []string{key(g, "b"), key(g, "c")}), hint)
}

func (s *simulation) watchAndSwapKeys(g int, keys []string, hint **machine) {
	w := &heldWatch{keys: keys}
	reading := history.Op{Kind: history.Get, Keys: w.keys}
	asking := s.newCall(g, reading, false)
	asking.batch, asking.watch = command.New(command.WatchTicket, w.keys...), w
	s.sendByHints(asking, hint)
	asking.ended = func() {
		if w.ticket == "" {
			return
		}
		read := s.newCall(g, reading, false)
		s.sendByHints(read, hint)
		read.ended = func() {
			if read.Outcome == history.OK {
				s.after(s.upTo(oneOf(s.dice, 0, 20*ms, sec)), func() { s.swap(read, w, hint) })
			}
		}
	}
}

func (s *simulation) swap(read *call, w *heldWatch, hint **machine) {
	if s.lulled {
		return
	}
	op := history.Op{Kind: history.Txn, Keys: w.keys}
	for _, saw := range read.Saw {
		step := history.Step{Kind: history.Set, Value: "v" + strconv.Itoa(s.calls), If: history.IfAbsent}
		if saw.Present {
			step = history.Step{Kind: history.Del, If: history.IfEquals, Expect: saw.Text}
		}
		op.Steps = append(op.Steps, step)
	}
	c := s.newCall(read.group, op, s.chance(0.8))
	guarded := transactionOf(op, command.New(command.WatchSince, append([]string{w.ticket}, w.keys...)...))
	guarded.Token = c.batch.Token
	c.batch, c.watch = guarded, w
	s.sendByHints(c, hint)
}

// transactionOf spells an operation's steps, without their conditions, behind any watches.
func transactionOf(op history.Op, commands ...command.Batch) command.Batch {
	for i, step := range op.Steps {
		commands = append(commands, batchOf(history.Op{Kind: step.Kind, Keys: op.Keys[i : i+1], Values: []string{step.Value}, By: step.By}))
	}
	return command.NewTransaction(commands...)
}

func aborted(r *command.Reply) bool { return r.First().Kind == reply.NullArray }

// readTicket shows nothing about any key, so to the history the call has failed.
func (s *simulation) readTicket(a *attempt) history.Outcome {
	a.watch.ticket = string(a.Reply.First().Bytes)
	_, a.watch.stamp, _ = a.Logged()
	return history.Failed
}

func (s *simulation) readTransaction(a *attempt) history.Outcome {
	if aborted(&a.Reply) { // This does not show that anything has changed.
		s.marks["watched transaction aborted"]++
		return history.Failed
	}
	if a.watch != nil {
		s.marks["watched transaction ran"]++
	}
	items := a.Reply.Cursor()
	items.Next()
	for i := range a.Steps {
		step, result := &a.Steps[i], items.Next()
		switch step.Kind {
		case history.Get:
			step.Saw, step.Shown = valueOf(items.Next()), true
		case history.Incr:
			step.Saw, step.Shown = valueOf(result), true
		}
	}
	return history.OK
}

// auditWatch is for a transaction that is in the log. It sees a key that was changed and changed back, which no history shows.
func (s *simulation) auditWatch(l *ledger, c *call) {
	for _, key := range c.watch.keys {
		if l.writtenAt[key] > c.watch.stamp {
			s.violated("a watch missed a write: %v ran, though %s was written at %v", c, key, l.writtenAt[key])
		}
	}
}
