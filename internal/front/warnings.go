package front

import (
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/patience"
)

// This file tells other nodes of the volleys that a plain address's clients may resend there, and takes their word in turn. The rule is package patience's.

// loopWarnings is what a loop keeps for that.
type loopWarnings struct {
	writing []*conn // Their volleys have writes, and may last longer than patience.Brief.
}

// sharedWarnings make one report of what all the loops have to say.
type sharedWarnings struct {
	mu     sync.Mutex
	byLoop [LoopsMax]struct {
		warnings []patience.Warning
		madeAt   time.Duration
	}
	wereSent bool // The last report had some.
}

// watchVolley is for each call that is admitted.
func (k *call) watchVolley() {
	c := k.conn
	if !c.isWatched && c.server.config.Plain.Warn != nil && c.rule.NeedsWatching(k.patience, c.following()) {
		c.isWatched, c.loop.writing = true, append(c.loop.writing, c)
	}
}

// warnOtherNodes is for each patience.TickEvery.
func (l *loop) warnOtherNodes() {
	plain := l.server.config.Plain
	if plain.Warn == nil {
		return
	}
	var own []patience.Warning
	l.writing = slices.DeleteFunc(l.writing, func(c *conn) (isOver bool) {
		own, isOver = c.rule.Warn(own, l.now, c.phase != closed && (c.isUnfinished() || c.parked != nil), c.isBacklogged())
		if k := c.head; k != nil && k.whileHeard && l.now-k.arrived >= patience.SlowAfter { // The reach must be known before its client can time out.
			l.waiting[c] = true
		}
		c.isWatched = !isOver
		return isOver
	})

	shared := &plain.warnings
	shared.mu.Lock()
	defer shared.mu.Unlock()
	kept := &shared.byLoop[l.index]
	if len(own)+len(kept.warnings) == 0 && l.index > 0 { // The first loop tells of the marks.
		return
	}
	kept.warnings, kept.madeAt = own, l.now
	var report []patience.Warning
	for _, each := range shared.byLoop {
		for _, w := range each.warnings {
			w.Unsure += max(0, l.now-each.madeAt)
			report = append(report, w)
		}
	}
	report = plain.marks.Lock().Report(l.now, report)
	plain.marks.Unlock()
	if len(report) > 0 || shared.wereSent {
		plain.Warn(report)
	}
	shared.wereSent = len(report) > 0
}

// HearWarnings takes the latest report of another node's plain address. Any goroutine may call it.
func (s *Server) HearWarnings(from int, report []patience.Warning) {
	marks := &s.config.Plain.marks
	marks.Lock().Hear(time.Since(s.started), from, report)
	marks.Unlock()
}
