package front

import (
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/resp"
)

// Past the loops lie the links and the logs, which serve in order of arrival. Two windows bound the weight of an address's
// unanswered calls, and so that queue. They must be wide enough to fill a slow network. large.go has the one for large calls.
const (
	windowBytes     = resp.PipelineDepthMax * callWeightMin // what one connection can have of either
	windowPoolBytes = 2 * windowBytes
	callWeightMin   = 128
	largeBytesMin   = 1 << 10
	surveyWeight    = 64 << 10 // of a command that reads from every group

	reserveBytes = windowBytes / 4 // see hasRoomInWindow
)

// mayAdd lets a connection have one call whatever others hold. So it waits only for calls of its own, and no other loop need wake it.
func (c *conn) mayAdd(p budget.Pool, limit int) bool {
	return c.held[p] == 0 || budget.Fits(limit-c.loop.memory.Total(p), c.client.memory.Total(p), c.held[p])
}

func (c *conn) hasRoomForCall() bool { return c.mayAdd(budget.Calls, c.loop.limits.Calls) }

// hasRoomInWindow makes each client sure of an even part of reserveBytes, since a crowd's single calls can overfill the small window.
func (c *conn) hasRoomInWindow() bool {
	return c.mayAdd(budget.SmallWindow, windowPoolBytes) || c.client.memory.Total(budget.SmallWindow)*int(c.server.clients.count.Load()) < reserveBytes
}

// isLarge reports whether one such command from each connection would be too much.
func (l *loop) isLarge(weight int) bool {
	return weight > largeBytesMin && weight*l.memory.Total(budget.Sockets) > windowBytes
}

// weigh returns what a command of so many bytes will count for in a window. A transaction counts at its EXEC.
func (c *conn) weigh(cmd *row, p *command.Parsed, bytes int) int {
	switch {
	case c.inMulti() && isExec(p.Row):
		return max(c.txn.Bytes(), max(c.txn.Len(), 1)*callWeightMin)
	case c.inMulti() || cmd.Flags&(command.Read|command.Write) == 0 && cmd.weight == 0:
		return 0
	}
	return max(bytes, cmd.weight, callWeightMin)
}

// countWeight enters a call in its window, or with the opposite sign takes it out.
func (k *call) countWeight(sign int) {
	c := k.conn
	if !k.large {
		c.hold(budget.SmallWindow, sign*k.weight)
		return
	}
	w := &c.server.large
	w.mu.Lock()
	defer w.mu.Unlock()
	w.count(claim{lineKey{c.client.client, k.lane}, k.weight}, sign, c.loop.now)
}
