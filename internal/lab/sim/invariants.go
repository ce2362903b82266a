package sim

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

// The audit watches from outside: it sees frames, answers, and each replica's
// position and state. It catches a broken rule long before a client could.
type audit struct {
	ledgers      []ledger // by group
	fingerprint  uint64
	marks        map[string]int
	maps         map[uint64]*placement.Map // by version
	slotVersions map[uint16]uint64         // the latest at which each roaming slot has been served
	slotsServed  []slotService             // by roaming tag
	// contentSince is when the latest round of steering began that left the map as it was.
	contentSince time.Duration
}

// A ledger is all that is known of one group.
type ledger struct {
	leaders   map[uint64]reign // by term
	votes     map[ballot]candidate
	stood     map[candidacy]bool // it asked for votes
	won, void map[candidacy]bool // void: a sound voter has given its vote again
	entries   map[consensus.Position]logEntry
	committed map[uint64]uint64 // index to term
	top       uint64            // the highest index applied anywhere
	digests   map[uint64]uint64 // by index

	config    membership.Config // the latest applied anywhere
	proposals []proposal
	retired   bool
	guards
	effects

	readAt, wroteAt time.Duration // when it last served each

	promptReadAt, promptWriteAt time.Duration
}

type reign struct {
	id      membership.ID
	process *process
}

type ballot struct {
	voter membership.ID
	term  uint64
}

type candidate struct {
	candidacy
	id        membership.ID
	rollbacks int // the voter's, when it voted
}

type candidacy struct{ incarnation, term uint64 }

type logEntry struct {
	previousTerm uint64
	kind         pb.EntryType
	data         []byte
}

func newAudit(groups int) audit {
	a := audit{marks: map[string]int{}, maps: map[uint64]*placement.Map{}, slotVersions: map[uint16]uint64{}}
	for range groups {
		a.ledgers = append(a.ledgers, newLedger())
	}
	return a
}

func newLedger() ledger {
	return ledger{
		leaders: map[uint64]reign{}, votes: map[ballot]candidate{}, entries: map[consensus.Position]logEntry{},
		stood: map[candidacy]bool{}, won: map[candidacy]bool{}, void: map[candidacy]bool{},
		committed: map[uint64]uint64{}, digests: map[uint64]uint64{},
		effects: effects{tokens: map[kv.Token]bool{}},
		guards:  guards{ends: map[uint64]uint64{}, configs: map[uint64]*membership.Config{}},
	}
}

// witness adds something that happened now to the run's fingerprint.
func (s *simulation) witness(b []byte) {
	s.fingerprint = (s.fingerprint ^ uint64(s.now) ^ uint64(wire.Checksum(0, b))<<32) * 0x9E3779B97F4A7C15
}

func (s *simulation) auditMessage(from *process, m *consensus.Message) {
	if s.trace != nil {
		s.note("  %v", m)
	}
	l := &s.ledgers[m.Group]
	switch m.Kind {
	case consensus.Append, consensus.Heartbeat, consensus.Install, consensus.Confirm, consensus.TimeoutNow:
		now, c := reign{m.From, from}, candidacy{m.Mark.Incarnation, m.Term}
		l.won[c] = true
		if l.void[c] {
			s.violated("a forgotten vote elected %v in term %d", m.From, m.Term)
		}
		if first, ok := l.leaders[m.Term]; !ok {
			l.leaders[m.Term] = now
			s.marks["leader elected"]++
			if m.Mark.Standing == recovery.Suspect {
				s.marks["suspect elected"]++
			}
		} else if first != now {
			s.violated("two leaders in a term: group %d, term %d: %v, and now %v", m.Group, m.Term, first.id, m.From)
		}
	case consensus.AppendReply:
		if ack := &from.acked[m.Group]; !m.Reject && (m.Term > ack.Term || m.Term == ack.Term && m.Index > ack.Index) {
			*ack = consensus.Position{Term: m.Term, Index: m.Index}
		}
	case consensus.VoteReply:
		if !m.Reject && m.Mark.Standing != recovery.Amnesiac { // which counts for nothing, and need not be on disk
			s.auditVote(l, m, from.rollbacks)
		}
	case consensus.Vote:
		l.stood[candidacy{m.Mark.Incarnation, m.Term}] = true
	}
	previousTerm := m.LogTerm
	for _, e := range m.Entries {
		at := consensus.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		if first, ok := l.entries[at]; !ok {
			l.entries[at] = logEntry{previousTerm, e.GetType(), bytes.Clone(e.Data)}
			if e.GetType() == pb.EntryConfChangeV2 {
				s.noteProposal(from, int(m.Group), e)
			}
		} else if first.previousTerm != previousTerm || !bytes.Equal(first.data, e.Data) {
			s.violated("logs diverge: group %d has two entries at %+v", m.Group, at)
		}
		previousTerm = at.Term
	}
	s.guardMessage(from, m)
}

// Only a disk that went back may vote twice. Once it is sound again, the candidate that had its first vote must never win.
func (s *simulation) auditVote(l *ledger, m *consensus.Message, rollbacks int) {
	b, now := ballot{m.From, m.Term}, candidate{candidacy{m.Addressee, m.Term}, m.To, rollbacks}
	if l.stood[candidacy{m.Mark.Incarnation, m.Term}] {
		s.violated("two votes in a term: %v stood in term %d, and now votes for %v", m.From, m.Term, m.To)
	}
	if first, ok := l.votes[b]; ok && first.candidacy != now.candidacy {
		sound := m.Mark.Standing == recovery.Sound
		if first.rollbacks == rollbacks || sound && l.won[first.candidacy] {
			s.violated("two votes in a term: %v voted in term %d for %v, and now for %v", b.voter, b.term, first.id, m.To)
		}
		l.void[first.candidacy] = l.void[first.candidacy] || sound
	}
	l.votes[b] = now
}

func (s *simulation) auditTurn(p *process) {
	if p.forgetful != 0 {
		p.reviewMemory()
	}
	for g := range s.ledgers {
		s.auditKept(p, g)
		r := p.engine.Group(placement.GroupID(g))
		if r == nil || r.Vacated() || r.Replica().Applied() == p.applied[g] {
			continue
		}
		l, at := &s.ledgers[g], r.Replica().Applied()
		p.applied[g], l.top = at, max(l.top, at.Index)
		if config := r.Replica().Config(); config.Index > l.config.Index {
			l.config = *config
			s.auditSize(g)
		}
		if s.auditCommitted(p, g, at); l.keys == nil && at.Index == l.top {
			l.takeKeysFrom(r.State())
			l.keysAt = at.Index
		}
		if at.Index%4 == 0 && !p.diverged { // a digest reads the whole state
			digest := p.noteState(r.State()).Digest()
			if first, ok := l.digests[at.Index]; ok && first != digest {
				s.violated("states diverge: group %d at index %d on %v", g, at.Index, p)
			}
			l.digests[at.Index] = digest
		}
	}
	s.guardTurn(p)
	s.noteDecided(p)
	s.auditDeadlines(p)
}

// auditCommitted follows the chain of entries back from one that has been applied, and audits those that are new, in order.
func (s *simulation) auditCommitted(p *process, group int, at consensus.Position) {
	l := &s.ledgers[group]
	if term, ok := l.committed[at.Index]; ok {
		if term != at.Term {
			s.violated("a committed entry was lost: group %d, index %d had term %d, and %v applied term %d", group, at.Index, term, p, at.Term)
		}
		return
	}
	l.committed[at.Index] = at.Term
	e, ok := l.entries[at]
	if !ok {
		l.keys = nil // a group of one sends nothing
		return
	}
	s.auditCommitted(p, group, consensus.Position{Term: e.previousTerm, Index: at.Index - 1})
	if e.kind == pb.EntryConfChangeV2 {
		s.marks["members changed"]++
	} else if s.site == nil { // A mirror's log has another site's writes. Those of a pair are judged by their results.
		if at.Index <= l.keysAt { // the keys have its effects already
			l.keys = nil
		}
		s.auditEffects(l, at.Term, e.data)
	}
}

// auditServed finds a stale read or refusal, even if the key that it saw has not changed.
func (s *simulation) auditServed(a *attempt) {
	s.marks["served"]++
	s.notePrompt(a)
	if a.roams() {
		s.auditOwner(a)
		s.noteSlotServed(a)
	}
	if l := &s.ledgers[a.Group]; a.Kind == history.Get {
		l.readAt = s.now
	} else {
		l.wroteAt = s.now
	}
	if a.to.replica(int(a.Group)).Replica().Applied().Index < a.floor {
		s.violated("a stale read: %v answered %v without entry %d", a.to, a.call, a.floor)
	}
}

func (s *simulation) auditRefusals(c *call) {
	if c.committed > c.attempts-c.refusals {
		s.violated("a refused write was committed: %v was sent %d times, refused %d and committed %d", c, c.attempts, c.refusals, c.committed)
	}
}

// auditDeadlines judges by the node's own clock. One that has just been resumed gets a moment.
func (s *simulation) auditDeadlines(p *process) {
	const grace = 2 * consensus.TickInterval
	for len(p.outstanding) > 0 && p.outstanding[0].answered {
		p.outstanding = p.outstanding[1:]
	}
	for _, a := range p.outstanding {
		due := a.submitted + group.Deadline + grace
		if a.blocks > 0 && !s.scripted && s.calmSince(time.Duration(a.Call)) {
			due = a.submitted + a.blocks + promptly
		} else if a.blocks > 0 { // It has one deadline before it blocks, and another from when it is woken, which a pause puts off.
			due = max(due+a.blocks, p.resumedAt+grace) + group.Deadline
		}
		if !a.answered && s.now > p.runningSince+grace && p.clock.read(s.now).Monotonic > due {
			s.violated("a request outlived its deadline: %v on %v", a.call, p)
		}
		if !a.answered && a.blocks == 0 {
			return // The rest are due later.
		}
	}
}

// auditRecovery holds an untouched disk to what it said was synced.
func (s *simulation) auditRecovery(m *machine, lastBatch uint64) {
	if !m.lost && lastBatch < m.syncedBatch {
		s.violated("synced data was lost: %v had batch %d, and recovered only %d", m, m.syncedBatch, lastBatch)
	}
	for _, batch := range m.disownedIn {
		if batch > m.syncedBatch { // a crash has taken the note, so the node has to find out again
			m.disownings++
		}
	}
	m.syncedBatch, m.disownedIn = lastBatch, nil
}

func (s *simulation) auditComplaint(m *machine, g int, text string) {
	// A directory that was gone back to may catch up first, and only then hear of the copy that ran, or of an entry that it acknowledged.
	// Whatever exposes it in a group uses up that group's excuse.
	if m.disownings > 0 && strings.Contains(text, "it will not count until") {
		m.lost = m.lost || strings.Contains(text, "a copy of this disk") || strings.Contains(text, "has an acknowledgement") && m.lacksWhatItsCopyAcknowledged(g)
		m.disownings--
		if p := m.process; p != nil {
			m.disownedIn = append(m.disownedIn, max(p.batch, m.syncedBatch)+1)
		}
	}
	if starting := m.process == nil; !m.lost && !(starting && m.scarred) {
		// Not at once: snapshots are loaded on another goroutine.
		s.after(0, func() { s.violated("%v distrusts a disk that nobody has touched:%s", m, text) })
	}
	m.mark("saw that its disk was bad")
}

// lacksWhatItsCopyAcknowledged reports whether the leader of the replica's term could rightly count on more than its log has.
func (m *machine) lacksWhatItsCopyAcknowledged(g int) bool {
	r, ack := m.replica(g).Replica(), m.copyAcked[g]
	return r.Term() <= ack.Term && (r.LogEnd().Index < ack.Index || r.LogEnd().Term < ack.Term)
}

// auditService requires that no group has gone 5 s without answering a read, or a write.
func (s *simulation) auditService(since time.Duration) {
	for g, l := range s.ledgers {
		if last := max(since, l.servedAt()); s.now-last > 5*sec {
			s.violated("a majority did not serve within 5 s: group %d, since %v\n%s", g, last, s.describe())
		}
	}
}

// auditHealed requires that every key can be read, every group takes writes, and replicas agree.
func (s *simulation) auditHealed() {
	s.lulled = true
	s.sweep()
	agreed := map[int]bool{} // Groups that go on writing by themselves may never all be still at one instant.
	if !s.within(10*sec, 7*ms, func() bool {
		for g := range s.plan.Groups {
			if s.agrees(g) {
				agreed[g] = true
			}
		}
		return len(agreed) == len(s.plan.Groups)
	}) {
		s.violated("replicas did not converge\n%s", s.describe())
	}
	s.auditSubscribers()
}

// auditHistory ends every run. An inconclusive verdict fails it too.
func (s *simulation) auditHistory() {
	s.lulled = true
	s.within(time.Minute, 20*ms, func() bool { return s.pending == 0 })
	result, err := check.Ops(context.Background(), s.tightened(), check.Options{ClockRateError: s.drift})
	if err != nil || result.Verdict != check.Valid {
		s.violated("the history is not valid: %v %v", result, err)
	}
}

// agreed reports whether all groups agree at this instant.
func (s *simulation) agreed() bool {
	for g := range s.plan.Groups {
		if !s.agrees(g) {
			return false
		}
	}
	return true
}

// agrees reports whether a group's members are at one position, where they must have one state.
func (s *simulation) agrees(g int) bool {
	var first *group.Group
	for _, id := range s.plan.Groups[g].Members {
		r := s.machine(id).replica(g)
		if r == nil || r.Replica().Applied().Index != s.ledgers[g].top {
			return false
		}
		if first == nil {
			first = r
		} else if r.State().Digest() != first.State().Digest() {
			s.violated("states diverge: group %d on n%d", g, id)
		}
	}
	return true
}

// replica returns nil if the machine is down or has none of the group.
func (m *machine) replica(g int) *group.Group {
	if m.process == nil {
		return nil
	}
	return m.process.engine.Group(placement.GroupID(g))
}

func (s *simulation) describe() string {
	var b strings.Builder
	for g, wanted := range s.plan.Groups {
		fmt.Fprintf(&b, "group %d should be %+v, and has committed %+v\n", g, wanted, s.ledgers[g].config)
		for _, m := range s.machines {
			if r := m.replica(g); r != nil {
				st := r.Status()
				fmt.Fprintf(&b, "  %v %+v: term %d, leader %d, applied %d, voters %v, learners %v, voting %v %s\n",
					r.Replica().ID(), m.health, st.Term, st.Leader, st.Applied, st.Voters, st.Learners, st.Voting, st.Waiting)
			}
		}
	}
	return b.String()
}
