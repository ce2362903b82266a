package dispatch

import (
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// A firewall may forget an idle connection, and drop its packets without a word. A silent connection may also just be waiting for an election.
// So a connection that has been idle begins with a PING, which nothing holds up. If a new connection is answered before that, the old one is dead.

// staleAfter is how long a connection may be idle and still be trusted.
const staleAfter = time.Second

// checkStale appends that PING if it is needed. It needs l.mu.
func (l *link) checkStale(batch []byte, now time.Time) []byte {
	lastUsed := l.usedAt
	if l.usedAt = now; l.sent.len() > 0 || lastUsed.Before(l.dialledAt) || now.Sub(lastUsed) < staleAfter {
		return batch
	}
	l.sent.push(attempt{at: now, checks: true})
	c, old := l.node.client, l.conn
	unanswered := func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.sent.len() > 0 && l.sent.all()[0].checks && l.sent.all()[0].at.Equal(now)
	}
	time.AfterFunc(stallAfter, func() {
		if !unanswered() {
			return
		}
		fresh, err := c.connect(c.ctx, l.node.addr, c.cluster)
		if err != nil {
			return
		}
		if fresh.Close(); unanswered() {
			l.node.vigil.closeIdle(now)
			old.Close()
		}
	})
	return resp.AppendCommand(batch, "PING")
}
