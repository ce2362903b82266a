package sim

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/group"
)

// The load is open: calls begin whether or not earlier ones have ended.
type load struct {
	lulled                    bool // no new calls, for now
	lostReplies, lateRequests float64
	latest                    map[string]string // what some client last learned of each key
	holds                     map[string]hold   // by value
	roaming                   []int             // the roaming tags, if they are in use
	publishing                *publishing       // It is nil unless the run has subscribers.
}

// A hold is a value that was written with an expiry, and never extended.
type hold struct{ takenAt, overdueAt time.Duration }

const (
	callers    = 3
	callGap    = 70 * ms // for each group
	callLength = 3 * sec // a caller then gives up
)

func key(group int, name string) string { return "{" + strconv.Itoa(group) + "}" + name }

func (s *simulation) startLoad() { s.startCalling((*simulation).callOnce) }

// A calling makes one call to a group, or one series of them. It goes by a caller's hint about the leader, and corrects that.
type calling func(s *simulation, group int, hint **machine)

func (s *simulation) startCalling(call calling) {
	for group := range s.groups {
		s.startCallingGroup(group, call)
	}
}

func (s *simulation) startCallingGroup(group int, call calling) {
	hints := slices.Repeat([]*machine{s.machine(s.plan.Groups[group].Leader)}, callers)
	var next func()
	next = func() {
		if !s.lulled {
			call(s, group, &hints[s.rand.IntN(callers)])
			s.readFromRivals(group)
		}
		s.after(s.upTo(oneOf(s.dice, ms, 3*callGap, 3*callGap)), next)
	}
	next()
}

func (s *simulation) callOnce(g int, hint **machine) {
	if s.chance(0.08) {
		s.pipeline(g, *hint)
		return
	}
	op := s.someOp(g)
	s.sendByHints(s.newCall(g, op, op.Kind != history.Get && s.chance(0.8)), hint)
}

// sendByHints tries a call until it ends, as the load does.
func (s *simulation) sendByHints(c *call, hint **machine) {
	c.patience = oneOf(s.dice, 200*ms, 500*ms, group.Deadline+200*ms)
	c.retry, c.ended = s.followHints(c, hint, callLength), func() { s.learn(c) }
	if c.token && s.chance(0.05) {
		s.after(s.upTo(oneOf(s.dice, 3*sec, time.Minute)), func() { s.echo(c, *hint) })
	} else if c.token && s.calls%2 == 0 {
		c.markFirst()
	}
	s.try(*hint, c)
}

// rush keeps entries in flight for as long as one takes to commit, and a little longer.
// Nobody reads the key, so the checker has no work with writes that stay unknown.
func (s *simulation) rush(group int, leader *machine) {
	for range 4 {
		s.after(s.upTo(3*s.hop+2*s.sync), func() {
			op := history.Op{Kind: history.Set, Keys: []string{key(group, "rush")}, Values: []string{"v" + strconv.Itoa(s.calls)}}
			c := s.newCall(group, op, false)
			c.patience = sec
			s.try(leader, c)
		})
	}
}

// readFromRivals pesters a group's leaders while it has more than one.
func (s *simulation) readFromRivals(group int) {
	rivals := slices.DeleteFunc(s.allBut(), func(m *machine) bool { return m.replica(group) == nil || !m.replica(group).Replica().Leads() })
	if len(rivals) > 1 {
		for _, m := range rivals {
			s.try(m, s.newCall(group, history.Op{Kind: history.Get, Keys: []string{key(group, "counter")}}, false))
		}
	}
}

// followHints retries where the last answer pointed, or else anywhere.
func (s *simulation) followHints(c *call, hint **machine, limit time.Duration) func(*attempt) *machine {
	return func(last *attempt) *machine {
		switch p := last.to.process; {
		case c.answer == group.Moved && last.Leader != 0:
			*hint = s.machine(last.Leader)
		case c.answer == group.Moved && p.knowsOf(cmp.Or(last.MovedTo, last.Group)) && (last.MovedTo != 0 || s.chance(0.5)):
			*hint = s.machine(p.view.Leaders[cmp.Or(last.MovedTo, last.Group)])
		case s.ledgers[c.groupAt(last.to)].retired: // That node has an old table.
			*hint = oneOf(s.dice, s.allBut()...)
		case *hint == last.to && (c.answer != 0 || s.chance(0.5)):
			*hint = s.machine(oneOf(s.dice, s.plan.Groups[c.groupAt(last.to)].Holders()...))
		}
		if s.now > time.Duration(c.Call)+limit {
			return nil
		}
		return *hint
	}
}

func (s *simulation) someOp(group int) history.Op {
	seats := []string{key(group, "a"), key(group, "b"), key(group, "c")}
	first := s.rand.IntN(len(seats))
	party, value := seats[first:min(len(seats), first+oneOf(s.dice, 1, 1, 2, 3))], "v"+strconv.Itoa(s.calls)
	values, holder := slices.Repeat([]string{value}, len(party)), s.latest[party[0]]
	ttl := oneOf(s.dice, 100*ms, 700*ms, 2*sec)
	note, counter := []string{key(group, "note")}, []string{key(group, "counter")}
	switch s.rand.IntN(16) {
	case 0, 1:
		return history.Op{Kind: history.Set, Keys: party, Values: values, If: history.IfAbsent, TTL: ttl}
	case 2:
		return history.Op{Kind: history.Set, Keys: party, Values: values, If: history.IfEquals, Expect: holder, TTL: oneOf(s.dice, 0, ttl, ttl)}
	case 3:
		return history.Op{Kind: history.Del, Keys: party, If: history.IfEquals, Expect: holder}
	case 4, 5:
		return history.Op{Kind: history.Set, Keys: note, Values: values[:1]}
	case 6:
		return history.Op{Kind: history.Expire, Keys: note, If: history.IfPresent, TTL: ttl}
	case 7, 8:
		return history.Op{Kind: history.Incr, Keys: counter, By: 1}
	case 9, 10, 11:
		return history.Op{Kind: history.Get, Keys: oneOf(s.dice, note, counter)}
	}
	return history.Op{Kind: history.Get, Keys: oneOf(s.dice, party, seats)}
}

// learn remembers who holds what, and catches a hold that ends over 1 s late with
// nothing wrong. The checker catches one that ends early.
func (s *simulation) learn(c *call) {
	if c.Outcome != history.OK {
		return
	}
	for i, value := range c.Values {
		if s.latest[c.Keys[i]] = value; c.TTL > 0 {
			s.holds[value] = hold{time.Duration(c.Call), s.now + time.Duration(float64(c.TTL)/(1-s.drift)) + sec}
		}
	}
	for i, saw := range c.Saw {
		s.latest[c.Keys[i]] = saw.Text
		if h, ok := s.holds[saw.Text]; ok && time.Duration(c.Call) > h.overdueAt && s.calmSince(h.takenAt) {
			s.violated("a hold ended late: %v saw %s, overdue since %v", c, saw.Text, h.overdueAt)
		}
	}
}

// pipeline sends increments and reads of one counter without waiting.
func (s *simulation) pipeline(group int, m *machine) {
	kinds := make([]history.Kind, 2+s.rand.IntN(4))
	for i := range kinds {
		kinds[i] = oneOf(s.dice, history.Get, history.Incr)
	}
	s.try(m, s.pipelined(group, kinds...)...)
}

// pipelined returns calls whose answers must show the counter in the order sent.
func (s *simulation) pipelined(group int, kinds ...history.Kind) (calls []*call) {
	inOrder := func() {
		seen := 0
		for _, c := range calls {
			if c.Outcome != history.OK {
				continue
			}
			n, _ := strconv.Atoi(c.Saw[0].Text)
			if n-int(c.By) < seen {
				s.violated("pipelined calls took effect out of order: %v saw %d after %d", c, n, seen)
			}
			seen = n
		}
	}
	for _, kind := range kinds {
		op := history.Op{Kind: kind, Keys: []string{key(group, "piped")}}
		if kind == history.Incr {
			op.By = 1
		}
		c := s.newCall(group, op, false)
		c.patience, c.ended = callLength, inOrder
		calls = append(calls, c)
	}
	return calls
}

// insist makes a call that has to succeed within 5 s.
func (s *simulation) insist(group int, op history.Op) *call {
	c := s.newCall(group, op, op.Kind != history.Get)
	hint := s.machine(s.plan.Groups[c.groupAt(s.machines[0])].Leader)
	c.patience, c.retry = 500*ms, s.followHints(c, &hint, 5*sec)
	c.ended = func() {
		if c.Outcome != history.OK {
			s.violated("a healed cluster did not serve %v\n%s", c, s.describe())
		}
	}
	s.try(hint, c)
	return c
}

// sweep writes once to every group, and reads every key that has been named.
func (s *simulation) sweep() {
	s.lostReplies, s.lateRequests = 0, 0
	s.within(time.Minute, 100*ms, func() bool { return !s.leaptTo(s.now) })
	var groups []int
	for group := range cmp.Or(s.mergesFrom, s.groups) {
		groups = append(groups, group)
	}
	for _, group := range append(groups, s.roaming...) {
		s.insist(group, history.Op{Kind: history.Incr, Keys: []string{key(group, "counter")}, By: 1})
		for _, name := range []string{"a", "b", "c", "note", "piped"} {
			s.insist(group, history.Op{Kind: history.Get, Keys: []string{key(group, name)}})
		}
	}
	s.within(time.Minute, 20*ms, func() bool { return s.pending == 0 })
}
