package front

import (
	"container/list"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// A pool is something that clients hold. Every share counts what it has of each.
type pool int

const (
	// Past the loop lie the links and the logs, which serve in order of arrival. Two windows bound the weight
	// of unanswered calls, and so that queue. They must be wide enough to fill a slow network.
	smallWindow pool = iota
	largeWindow
	calls   // taken and not yet replied to, or for a closed connection not yet answered
	buffers // with the calls
	sockets
	pools
)

var poolBytes = [pools]int{smallWindow: 2 * windowBytes, largeWindow: 2 * windowBytes, calls: 64 << 20, buffers: 128 << 20}

const (
	windowBytes   = resp.PipelineDepthMax * callWeightMin // what one connection can have of either
	callWeightMin = 128
	largeBytesMin = 1 << 10
	surveyWeight  = 64 << 10 // of a command that reads from every group

	littleParts  = 64                    // see fits
	reserveBytes = windowBytes / 4       // see mayAdd
	stallTime    = 25 * time.Millisecond // see mayAddLarge
)

func (c *conn) hold(p pool, bytes int) {
	c.held[p] += bytes
	c.parent.held[p] += bytes
	c.loop.held[p] += bytes
}

// fits is the rule for sharing a pool, for a client that would then hold so many bytes of it, some of them for this work of its own.
// It must leave half as much free as it holds, for other clients. It must leave that much again for its other work, or if that is less, littleParts times its own.
func fits(free, client, own int) bool { return free > client/2+min(client/2, littleParts*own) }

func (c *conn) fits(p pool, own, more int) bool {
	return fits(c.loop.limits[p]-c.loop.held[p]-more, c.parent.held[p]+more, own+more)
}

// mayAdd lets a connection have one call whatever others hold. So it waits only for calls of its own.
// A crowd's single calls can thus overfill the small window, so there each client is also sure of an even part of reserveBytes.
func (c *conn) mayAdd(p pool) bool {
	return c.held[p] == 0 || c.fits(p, c.held[p], 0) || p == smallWindow && c.parent.held[p]*len(c.loop.clients) < reserveBytes
}

// isLarge reports whether one such command from each connection would be too much.
func (l *loop) isLarge(weight int) bool {
	return weight > largeBytesMin && weight*l.held[sockets] > windowBytes
}

// A lane is one group's large calls.
type lane struct {
	weight  int
	takenAt time.Duration // the latest
}

// mayAddLarge has connections take turns, behind so much weight. If all the calls that
// fill the window have stalled, another group may try one call, since the fault may be only theirs; but only while the pool of calls has room.
func (c *conn) mayAddLarge(ahead, weight int) bool {
	l := c.loop
	if c.fits(largeWindow, l.lanes[c.group].weight, ahead) || c.fitsBesideOverfull(ahead+weight) {
		return true
	}
	for group, lane := range l.lanes {
		if group == c.group || l.now-lane.takenAt < stallTime {
			return false
		}
	}
	return l.held[calls] < l.limits[calls]
}

// fitsBesideOverfull is for when one group's calls outweigh the whole pool, as a single command can.
// The other groups then share one window, which no command may overfill.
func (c *conn) fitsBesideOverfull(weight int) bool {
	l := c.loop
	others := l.held[largeWindow]
	for group, lane := range l.lanes {
		if group != c.group && lane.weight > poolBytes[largeWindow] {
			others -= lane.weight
		}
	}
	return others < l.held[largeWindow] && others+weight <= windowBytes
}

// A line is one client's connections that wait with a large command for one group, in the order in which they were shut out.
// If there is no room for the first, there is none for the rest, so a crowd costs a turn no more than one connection.
type line struct {
	lineKey
	conns list.List
}

type lineKey struct {
	client *share
	group  placement.GroupID
}

// block puts a connection in line, unless it is in the right one already.
func (c *conn) block() {
	l, key := c.loop, lineKey{c.parent, c.group}
	if l.lines[key] == nil {
		l.lines[key] = &line{lineKey: key}
		l.blocked = append(l.blocked, l.lines[key])
	}
	if right := l.lines[key]; c.line != right {
		c.leaveLine()
		c.line, c.inLine = right, right.conns.PushBack(c)
	}
	if c.server.isPlain() {
		c.wakeIn(c.timeToBegin())
	}
}

// wakeIn gives a connection that is in line a go after so long, in which to refuse its command.
func (c *conn) wakeIn(wait time.Duration) {
	if l := c.loop; c.expiry == nil {
		c.expiry = time.AfterFunc(wait, func() { l.soon(func() { l.enqueue(c) }) })
	} else {
		c.expiry.Reset(wait)
	}
}

func (c *conn) leaveLine() {
	if c.expiry != nil {
		c.expiry.Stop()
	}
	if c.line != nil {
		c.line.conns.Remove(c.inLine)
		c.line, c.inLine = nil, nil
	}
}

// unblock wakes as many of each client's connections as there is room for. The lines take turns.
func (l *loop) unblock() {
	if len(l.blocked) == 0 {
		return
	}
	woken, waiting := map[*share]int{}, 0
	for i := 0; i < len(l.blocked); i++ {
		next := l.blocked[i]
		if next.conns.Len() == 0 {
			delete(l.lines, next.lineKey)
		} else if c := next.conns.Front().Value.(*conn); c.shutOut > 0 && !c.mayAddLarge(woken[c.parent], c.shutOut) {
			l.blocked[waiting] = next
			waiting++
		} else {
			woken[c.parent] += c.shutOut
			c.leaveLine()
			l.enqueue(c)
			l.blocked = append(l.blocked, next)
		}
	}
	l.blocked = slices.Delete(l.blocked, waiting, len(l.blocked))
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

// groupOf is 0 for a command that is for no one group.
func (c *conn) groupOf(p *command.Parsed) placement.GroupID {
	switch member := c.server.member.Load(); {
	case member == nil:
	case c.inMulti():
		return member.view().Slots.GroupOf(c.txn.Slot)
	case len(p.Keys) > 0:
		return member.view().Slots.GroupOf(placement.Slot(p.Keys[0]))
	}
	return 0
}

// countWeight enters a call in its window, or with the opposite sign takes it out.
func (k *call) countWeight(sign int) {
	c, l := k.conn, k.conn.loop
	if !k.large {
		c.hold(smallWindow, sign*k.weight)
		return
	}
	c.hold(largeWindow, sign*k.weight)
	lane := l.lanes[k.Group]
	if lane.weight += sign * k.weight; sign > 0 {
		lane.takenAt = l.now
	}
	if l.lanes[k.Group] = lane; lane.weight == 0 {
		delete(l.lanes, k.Group)
	}
}
