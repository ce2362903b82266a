package sim

import (
	"maps"
	"reflect"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// The model in spec/ lets a step happen only if its guard holds. Here each win, commit, clearing and
// confirmation is held to the same guard, so a broken rule shows without the further faults that would
// make it do harm. The arithmetic is the simulator's own, and none of package recovery's.
//
// As in the model, an answer counts from when it is sent, and everyone hears of a start at once.
// Replicas are seen only between turns, so what changes within one is given the benefit of the doubt.

// guards is the part of a group's ledger that they need.
type guards struct {
	ends    map[uint64]uint64             // by term, the index of the last entry made in it
	configs map[uint64]*membership.Config // by index, the one in force once it is applied
	decided uint64                        // the highest index whose commit has been judged
}

// guarded is what they keep for a process.
type guarded struct {
	startedAt    time.Duration
	clockAtStart time.Duration
	shadows      []shadow // by group
	vouched      bool     // in this turn
	forced       bool     // likewise, and by force
}

// A shadow follows one replica of one process. It has what was seen at the end of the last turn.
type shadow struct {
	id       membership.ID
	standing recovery.Standing
	forced   bool // a forced vouch has yet to be taken, as the replica waits for its snapshot
	applied  uint64
	config   *membership.Config

	memory, disk progress
	unsynced     []written
	endsAtStart  map[uint64]uint64

	// These are of the term in its memory.
	termSince   time.Duration
	incarnation uint64 // that asked for votes
	votes, acks poll
	won         bool
}

type progress struct {
	term uint64
	end  consensus.Position
}

type written struct {
	progress
	batch uint64
}

// A poll has each replica's highest answer: 1 for a vote, or the index acknowledged.
type poll map[membership.ID]answers

type answers struct{ sound, counted uint64 }

// file weighs an answer by R4: a suspect counts only if it was one when the term began.
func (sh *shadow) file(in poll, from membership.ID, standing recovery.Standing, started time.Duration, value uint64) {
	a := in[from]
	if standing == recovery.Sound {
		a.sound = max(a.sound, value)
	}
	if standing == recovery.Sound || standing == recovery.Suspect && started <= sh.termSince {
		a.counted = max(a.counted, value)
	}
	in[from] = a
}

// quorum is R4. It reports whether each half of the configuration has answered the value, or a higher one.
func (l *guards) quorum(c *membership.Config, in poll, value uint64) bool {
	agrees := func(half []membership.ID) bool {
		sound, counted := 0, 0
		for _, id := range half {
			if in[id].sound >= value {
				sound++
			}
			if in[id].counted >= value {
				counted++
			}
		}
		// With one suspect left out, the rest must be a majority.
		return 2*sound > len(half) || 2*(counted-1) > len(half)
	}
	return agrees(c.Voters) && (len(c.Outgoing) == 0 || agrees(c.Outgoing))
}

// breached ends the run, like any violation. Tests that want to see the harm that follows plant a change here.
func (s *simulation) breached(format string, args ...any) { s.violated(format, args...) }

// guardStart sees a process before its first turn.
func (s *simulation) guardStart(p *process) {
	p.startedAt, p.clockAtStart, p.shadows = s.now, p.Now(), make([]shadow, s.groups)
	s.guardTurn(p)
}

func (s *simulation) guardMessage(from *process, m *consensus.Message) {
	sender := &from.shadows[m.Group]
	switch m.Kind {
	case consensus.Vote:
		sender.incarnation = m.Mark.Incarnation
	case consensus.VoteReply, consensus.AppendReply:
		to := s.machine(m.To.Node()).process
		if to == nil || m.Reject {
			return
		}
		switch sh := &to.shadows[m.Group]; {
		case sh.id != m.To || sh.memory.term != m.Term:
		case m.Kind == consensus.AppendReply:
			sh.file(sh.acks, m.From, m.Mark.Standing, from.startedAt, m.Index)
		case m.Addressee == sh.incarnation: // R3
			sh.file(sh.votes, m.From, m.Mark.Standing, from.startedAt, 1)
		}
	case consensus.ConfirmReply:
		s.guardConfirmation(from, sender, m)
	}
}

// guardConfirmation is R7.
func (s *simulation) guardConfirmation(p *process, sh *shadow, m *consensus.Message) {
	if sh.id != m.From {
		return // it was made in this turn, and is empty
	}
	if sh.memory.term > m.Term {
		s.breached("a confirmation from a later term: group %d, %v in term %d confirmed term %d", m.Group, sh.id, sh.memory.term, m.Term)
	}
	if r := p.engine.Group(m.Group); sh.standing != recovery.Sound && r != nil && r.Replica().Standing() != recovery.Sound {
		s.breached("a confirmation from an unsound replica: group %d, %v confirmed term %d", m.Group, sh.id, m.Term)
	}
}

func (s *simulation) guardTurn(p *process) {
	for g := range p.shadows {
		hosted := p.engine.Group(placement.GroupID(g))
		if hosted == nil {
			continue
		}
		l, sh, r := &s.ledgers[g], &p.shadows[g], hosted.Replica()
		if sh.id != r.ID() {
			*sh = shadow{id: r.ID(), standing: r.Standing(), endsAtStart: maps.Clone(l.ends)}
		}
		sh.followDisk(p, r.Standing())
		if r.Standing() == recovery.Sound && sh.acks != nil && sh.disk.end.Term == sh.memory.term { // it answers again once it is cleared
			sh.file(sh.acks, sh.id, recovery.Sound, p.startedAt, sh.disk.end.Index)
		}

		before := sh.config
		if at := r.Applied().Index; at != sh.applied {
			sh.applied, sh.config = at, s.guardConfig(g, at, r)
			s.guardConfig(g, sh.config.Index, r)
		}
		if before != nil && sh.applied > l.decided {
			s.guardCommit(g, sh, before)
		}
		l.decided = max(l.decided, sh.applied)

		if now := (progress{r.Term(), r.LogEnd()}); now != sh.memory {
			if now.term != sh.memory.term {
				sh.termSince, sh.votes, sh.acks, sh.won = s.now, poll{}, poll{}, false
			}
			sh.wrote(l, now, p.batch)
		}
		if r.Leads() && !sh.won {
			sh.won = true
			s.guardWin(g, sh)
		}
		sh.forced = sh.forced || p.forced
		if sh.standing != recovery.Sound && r.Standing() == recovery.Sound && !p.vouched && !sh.forced {
			s.guardClearing(g, sh)
		}
		sh.standing, sh.forced = r.Standing(), sh.forced && r.WantsCheckpoint()
	}
	p.vouched, p.forced = false, false
}

func (sh *shadow) wrote(l *ledger, now progress, batch uint64) {
	sh.memory, sh.unsynced = now, append(sh.unsynced, written{now, batch})
	l.ends[now.end.Term] = max(l.ends[now.end.Term], now.end.Index)
}

// guardBatch notes the new terms in a batch, and what the leaders have there. A turn that follows a slow request writes two, and may count on the first alone.
func (s *simulation) guardBatch(p *process) {
	for g := range p.shadows {
		sh := &p.shadows[g]
		if p.replica(g) == nil {
			continue
		}
		switch r := p.replica(g).Replica(); {
		case r.ID() != sh.id:
		case r.Term() != sh.memory.term: // The rest of the shadow follows at the end of the turn.
			sh.unsynced = append(sh.unsynced, written{progress{r.Term(), sh.memory.end}, p.batch})
		case sh.won && r.LogEnd() != sh.memory.end:
			sh.wrote(&s.ledgers[g], progress{r.Term(), r.LogEnd()}, p.batch)
		}
	}
}

// followDisk notes what has been synced. That is also the replica's answer to itself, which is in no frame.
func (sh *shadow) followDisk(p *process, standing recovery.Standing) {
	for len(sh.unsynced) > 0 && sh.unsynced[0].batch <= p.syncedBatch {
		sh.disk, sh.unsynced = sh.unsynced[0].progress, sh.unsynced[1:]
		standing = min(standing, sh.standing)
		if sh.disk.term == sh.memory.term {
			sh.file(sh.votes, sh.id, standing, p.startedAt, 1)
		}
		if sh.disk.end.Term == sh.memory.term {
			sh.file(sh.acks, sh.id, standing, p.startedAt, sh.disk.end.Index)
		}
	}
}

func (s *simulation) guardWin(g int, sh *shadow) {
	if !s.ledgers[g].quorum(sh.config, sh.votes, 1) {
		s.breached("a win without a quorum: group %d, %v in term %d had %+v of %+v", g, sh.id, sh.memory.term, sh.votes, *sh.config)
	}
}

// guardCommit judges the first to apply an entry. If it applied a change on the way, the new voters may have decided the rest.
func (s *simulation) guardCommit(g int, sh *shadow, before *membership.Config) {
	l := &s.ledgers[g]
	byOld := l.quorum(before, sh.acks, sh.applied)
	if !byOld && !(l.quorum(before, sh.acks, sh.config.Index) && l.quorum(sh.config, sh.acks, sh.applied)) {
		s.breached("a commit without a quorum: group %d, index %d, %v in term %d had %+v of %+v", g, sh.applied, sh.id, sh.memory.term, sh.acks, *before)
	}
}

// guardClearing is R5: the replica's disk holds a committed entry that was made after its process started.
func (s *simulation) guardClearing(g int, sh *shadow) {
	l, at := &s.ledgers[g], sh.disk.end
	for ; at.Index > 0 && l.committed[at.Index] != at.Term; at.Index-- {
		if e, sent := l.entries[at]; sent {
			at.Term = e.previousTerm
		}
	}
	if at.Index <= sh.endsAtStart[at.Term] {
		s.breached("sound before its disk: group %d, %v has synced up to %+v, and nothing committed that is newer than its process", g, sh.id, sh.disk.end)
	}
}

// guardConfig returns the one configuration that is in force at the index, which must be the replica's.
func (s *simulation) guardConfig(g int, index uint64, r *consensus.Replica) *membership.Config {
	configs := s.ledgers[g].configs
	if configs[index] == nil {
		configs[index] = new(*r.Config())
	} else if !reflect.DeepEqual(configs[index], r.Config()) {
		s.breached("two configurations at an index: group %d, index %d had %+v, and %v has %+v", g, index, *configs[index], r.ID(), *r.Config())
	}
	return configs[index]
}
