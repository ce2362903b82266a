package sim

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/history"
)

// Every health signal repeats what a group's leader says, so that is held to what its clients see.

const (
	wordEvery  = 100 * ms
	wordLagMax = 1500 * ms // by the leader's clock; less than group.Deadline, which ends every wait
	promptly   = 400 * ms
)

// A word is what has been seen of one leadership, for as long as its process ran unhindered.
type word struct {
	speaker *process
	term    uint64
	since   time.Duration // by the leader's clock, as the rest
	// fairAt is when it last said that it commits, or had reason not to.
	fairAt time.Duration
}

func (s *simulation) watchSignals() {
	words := make([]word, s.groups)
	s.every(wordEvery, func() {
		words = append(words, make([]word, s.groups-len(words))...)
		for g := range words {
			s.auditWord(g, &words[g])
		}
	})
}

func (s *simulation) auditWord(g int, w *word) {
	leader, status := s.leader(g)
	if leader == nil || leader.cpuWait > 0 {
		*w = word{}
		return
	}
	p, now := leader.process, leader.clock.read(s.now).Monotonic
	if w.speaker != p || w.term != status.Term {
		*w = word{p, status.Term, now, now}
	}
	l := &s.ledgers[g]
	if status.Margin.Commits || s.now-min(l.promptReadAt, l.promptWriteAt) > promptly {
		w.fairAt = now
	}
	if now-w.fairAt > 2*wordLagMax {
		s.violated("a false alarm: %v serves group %d promptly, and says %+v\n%s", leader, g, status.Margin, s.describe())
	}
	overdue := func(a *attempt) bool {
		allowed := wordLagMax
		if a.blocks > 0 { // It may be kept waiting once before it blocks, and once after.
			allowed += a.blocks + wordLagMax
		}
		return a.group == g && a.Kind != history.Get && !a.answered && now-max(a.submitted, w.since) > allowed
	}
	if status.Margin.Commits && slices.ContainsFunc(p.outstanding, overdue) {
		s.violated("false comfort: %v keeps a write to group %d waiting, and says %+v\n%s", leader, g, status.Margin, s.describe())
	}
	if !status.Margin.Commits {
		s.marks["leader said that it cannot commit"]++
	}
}

// notePrompt is for a request that has just been served.
func (s *simulation) notePrompt(a *attempt) {
	switch l := &s.ledgers[a.Group]; {
	case a.to.clock.read(s.now).Monotonic-a.submitted >= promptly:
	case a.Kind == history.Get:
		l.promptReadAt = s.now
	default:
		l.promptWriteAt = s.now
	}
}
