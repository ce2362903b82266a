package sim

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab/journeys"
)

// Some runs make calls on several of the roaming slots at once. Those lie now in one group and now in three, so a loan meets every step of a handoff.

// travel is mostly zero in other runs.
type travel struct {
	traveller *journeys.Traveller
	decidedAt map[int]int64 // No leader decided a call before this, if one has logged it. The key is its number. A run that has this map has its history tightened.
}

// A callMaker makes the call for an operation whose first key has the tag.
type callMaker func(s *simulation, tag int, op history.Op) *call

func (s *simulation) plainCall(tag int, op history.Op) *call {
	return s.newCall(tag, op, op.Kind != history.Get && s.chance(0.8))
}

// startJourneys makes a call about once in each gap. The slots must be roaming.
func (s *simulation) startJourneys(gap time.Duration, makers ...callMaker) {
	var trains []string
	for _, tag := range roamingTags {
		trains = append(trains, key(tag, ""))
	}
	s.travel = travel{new(journeys.NewRoute(trains...).Traveller()), map[int]int64{}}
	hints := slices.Repeat(s.machines[:1], len(trains))
	var next func()
	next = func() {
		if !s.lulled {
			op := s.traveller.Draw(s.rand, s.calls)
			home := homeOf(op)
			c := oneOf(s.dice, makers...)(s, roamingTags[home], op)
			s.sendByHints(c, &hints[home])
			c.ended = func() { s.learnOfJourney(c) }
			if notes := s.traveller.Notes; s.chance(0.1) {
				s.watchAndSwapKeys(roamingTags[home], []string{notes[home], notes[(home+1)%len(notes)]}, &hints[home])
			}
		}
		s.after(s.upTo(oneOf(s.dice, ms, 3*gap, 3*gap)), next)
	}
	next()
}

// homeOf returns the place among the roaming tags of that of the first key.
func homeOf(op history.Op) int {
	return slices.IndexFunc(roamingTags, func(tag int) bool { return strings.HasPrefix(op.Keys[0], key(tag, "")) })
}

func (s *simulation) learnOfJourney(c *call) {
	if err := s.traveller.Learn(&c.Op); err != nil {
		s.violated("%v, as %v shows", err, c)
	}
	switch {
	case journeys.Sells(&c.Op):
		s.marks["journey sold"]++
	case c.Kind == history.Txn && c.Outcome == history.OK:
		s.marks["transfer made"]++
	}
}

// auditJourneys is for a healed cluster with no load. No key may have stayed locked.
func (s *simulation) auditJourneys() {
	if s.traveller == nil {
		return
	}
	for _, op := range s.traveller.Closing() {
		c := s.insist(roamingTags[homeOf(op)], op)
		s.within(time.Minute, 20*ms, func() bool { return s.pending == 0 })
		s.learnOfJourney(c)
	}
	for g := range s.groups {
		if !s.within(5*sec, 20*ms, func() bool {
			leader, _ := s.leader(g)
			return s.ledgers[g].retired || leader != nil && len(leader.replica(g).State().Ledger()) == 0
		}) {
			s.violated("a loan or an outcome was left in group %d", g)
		}
	}
}

// An asking is one try of a home to get a call's keys.
type asking struct {
	attempt command.Attempt
	began   time.Duration
}

// noteDecided takes a call to be decided when it is logged, unless a lender has refused it. The lender locks nothing
// for that, so the refusal stands for an instant between the home's question and its entry (L5 of spec/lending.md).
func (s *simulation) noteDecided(p *process) {
	if s.decidedAt == nil {
		return
	}
	for _, a := range p.outstanding {
		at := s.now
		if b := a.Borrowing; b != nil && b.Attempt() != a.asking.attempt {
			a.asking = asking{b.Attempt(), s.now}
		} else if b != nil && b.Refused() {
			at = a.asking.began
		}
		if _, _, logged := a.Logged(); logged {
			s.decidedAt[a.Client] = min(int64(at), cmp.Or(s.decidedAt[a.Client], int64(at)))
		}
	}
}

// tightened returns the history for the checker. An outage makes dozens of journeys overlap on keys that are all linked, which can be too hard for it.
// So here a write begins only when it was decided, and one that was never logged has failed. That is stricter: any order of these calls is an order of the real ones.
func (s *simulation) tightened() []history.Op {
	if s.decidedAt == nil {
		return s.history
	}
	ops := slices.Clone(s.history)
	for i := range ops {
		switch op, at := &ops[i], s.decidedAt[ops[i].Client]; {
		case at == 0 && op.Outcome == history.Unknown:
			op.Outcome = history.Failed
		case at > 0 && (at <= op.Return || !op.Answered()):
			if op.TTL > 0 { // The earliest end of the hold stays where it was.
				op.TTL = max(1, op.TTL-time.Duration(float64(at-op.Call)/(1-s.drift)))
			}
			op.Call = at
		}
	}
	return ops
}

// keepCutting takes the steps by which package backup freezes all groups at one instant, and audits what they hold then.
func (s *simulation) keepCutting(gap time.Duration) {
	s.every(gap, func() {
		if s.lulled {
			return
		}
		hush := command.New(command.Hush, oneOf(s.dice, "30", strconv.FormatInt(gap.Milliseconds()/2, 10)))
		s.askEachGroup(slices.Repeat([]command.Batch{hush}, s.plan.DataGroups()), func(hushed []group.Request) {
			var freezes []command.Batch
			for i := range hushed {
				freezes = append(freezes, command.New(command.Freeze, strconv.FormatInt(hushed[i].Reply.First().Int, 10)))
			}
			s.askEachGroup(freezes, s.auditCut)
		})
	})
}

// askEachGroup sends the nth batch to the leader of the nth data group, each after a delay of its own. It goes on only if all succeed.
func (s *simulation) askEachGroup(batches []command.Batch, then func([]group.Request)) {
	requests, unanswered, failed := make([]group.Request, len(batches)), len(batches), false
	for i, batch := range batches {
		req := &requests[i]
		req.Group, req.Batch = placement.GroupID(1+i), batch
		req.Caller = answered(func() {
			if req.Outcome == group.Done {
				s.leaks.hold(req.Reply.EndFrozen) // The others may never be answered.
			}
			failed = failed || req.Outcome != group.Done || req.Reply.Err != command.OK
			if unanswered--; unanswered == 0 && !failed {
				then(requests)
			}
			for i := 0; i < len(requests) && unanswered == 0; i++ {
				requests[i].Reply.EndFrozen()
			}
		})
		s.after(s.upTo(oneOf(s.dice, s.hop, 150*ms)), func() {
			if leader, _ := s.leader(1 + i); leader != nil {
				p := leader.process
				p.input(func() { p.engine.Submit(req) })
			}
		})
	}
}

// auditCut passes over a cut that finds a slot between two groups.
func (s *simulation) auditCut(frozen []group.Request) {
	keys := s.traveller.Keys()
	saw, found := make([]history.Value, len(keys)), 0
	for i := range frozen {
		var file bytes.Buffer
		_, _ = frozen[i].Reply.Frozen.WriteTo(&file) // A buffer takes everything.
		state, err := kv.Load(&file)
		if err != nil {
			s.violated("a frozen group cannot be read: %v", err)
		}
		defer state.Close()
		for k, key := range keys {
			slot := placement.Slot([]byte(key))
			if tx := state.Tx(slot); tx.Serves() && (tx.Tenure().Version > 0 || frozen[i].Group == 1) { // The roaming slots begin in group 1.
				v, _, present := tx.Get([]byte(key))
				saw[k], found = history.Value{Text: string(v.Bytes()), Present: present}, found+1
			}
		}
	}
	if found < len(keys) {
		return
	}
	s.marks["backup audited"]++
	if err := s.traveller.Audit(keys, saw); err != nil || found > len(keys) {
		s.violated("a backup is torn: it has %d keys of %d; %v", found, len(keys), err)
	}
}
