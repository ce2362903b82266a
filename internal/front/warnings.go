package front

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/patience"
)

// This file tells other nodes of the volleys that a plain address's clients may resend there, and takes their word in turn. The rule is package patience's.

// loopWarnings is what a loop keeps for that.
type loopWarnings struct {
	writing  []*conn // Their volleys have writes, and may last longer than patience.Brief.
	warnings bool    // The last report had some.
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
	var report []patience.Warning
	l.writing = slices.DeleteFunc(l.writing, func(c *conn) (isOver bool) {
		report, isOver = c.rule.Warn(report, l.now, c.phase != closed && (c.isOwed() || c.paused || c.parked != nil), c.isBacklogged())
		c.isWatched = !isOver
		return isOver
	})
	report = plain.marks.Lock().Report(l.now, report)
	plain.marks.Unlock()
	if len(report) > 0 || l.warnings {
		plain.Warn(report)
	}
	l.warnings = len(report) > 0
}

// HearWarnings takes the latest report of another node's plain address. Any goroutine may call it.
func (s *Server) HearWarnings(from int, report []patience.Warning) {
	marks := &s.config.Plain.marks
	marks.Lock().Hear(time.Since(s.started), from, report)
	marks.Unlock()
}
