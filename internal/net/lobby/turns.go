package lobby

import (
	"sync/atomic"
	"time"
)

const (
	// creditMax is also a window: the work that honest guests may have under way before any is refunded.
	creditMax = 200 * time.Millisecond
	// wakeTime is what a turn costs beyond its length, in the scheduler and the kernel.
	wakeTime = 20 * time.Microsecond
	// A turn that lasts this long is over: its guest is stuck, or the process was paused.
	turnMax = 100 * time.Millisecond
	// yieldTime is for how long a call of Yield holds.
	yieldTime = 100 * time.Millisecond
)

// Turns share out time. Only a few guests run at once, so they never queue for the processors ahead of
// the node's own work. The time that each really takes comes out of a credit, which grows at the strangers'
// share and is refunded when a guest is admitted: so only time spent in vain is rationed.
type turns struct {
	free        int
	share       float64 // of one core
	credit      time.Duration
	earnedAt    time.Time
	alarm       *time.Timer  // for when there is credit again
	taken       atomic.Int64 // See TakeSpent.
	yieldsUntil atomic.Int64 // This counts from began.
	began       time.Time
}

// Yield says that requests are queueing on the connections that are open. More connections would lengthen that queue, and their handshakes
// would slow it, until clients time out and connect again (B3012). So for a while logins refund nothing, and all guests keep to the strangers' share.
// It takes no lock.
func (l *Lobby) Yield() { l.yieldsUntil.Store(int64(time.Since(l.began) + yieldTime)) }

// Yields reports whether that holds now.
func (l *Lobby) Yields() bool { return time.Since(l.began) < time.Duration(l.yieldsUntil.Load()) }

// TakeSpent returns the time that guests' turns have taken since the last call. It takes no lock.
func (l *Lobby) TakeSpent() time.Duration { return time.Duration(l.taken.Swap(0)) }

// request has the guest woken when its turn comes, or when it leaves.
func (l *Lobby) request(g *Guest) {
	g.waiting = true
	g.self.enqueue()
	l.grant()
}

func (g *Guest) wake() {
	if g.waiting {
		g.waiting = false
		g.self.dequeue()
		g.woken <- struct{}{}
	}
}

func (l *Lobby) grant() {
	now := time.Now()
	l.credit = min(l.credit+time.Duration(l.share*float64(now.Sub(l.earnedAt))), creditMax)
	l.earnedAt = now
	for l.free > 0 && len(l.everyone.line) > 0 {
		if l.credit < 0 {
			l.alarm.Reset(time.Duration(float64(-l.credit) / l.share))
			return
		}
		g := l.everyone.first()
		if g.self.parent == &g.host.byStage[arriving] && !g.late && now.Sub(g.since) > promptWithin {
			// In order of arrival, a long line would serve only those who are about to give up.
			// So the late go behind all others, and among themselves the newest goes first.
			g.self.dequeue()
			g.late, g.self.ticket = true, ^g.self.ticket
			g.self.enqueue()
			continue
		}
		l.free--
		g.turnBegan = now
		g.overdue = time.AfterFunc(turnMax, g.endTurn)
		g.wake()
	}
}

// endTurn charges the guest for its turn, if it has one.
func (l *Lobby) endTurn(g *Guest) {
	if g.turnBegan.IsZero() {
		return
	}
	cost := min(time.Since(g.turnBegan), turnMax) + wakeTime
	g.turnBegan = time.Time{}
	g.overdue.Stop()
	g.self.spent += cost
	for p := g.self.parent; p != &l.everyone; p = p.parent {
		p.charge(cost, l.newTicket)
	}
	if next := &g.host.byStage[begun]; g.self.parent != next {
		g.self.parent, g.self.ticket, g.since = next, min(g.self.ticket, ^g.self.ticket), time.Now()
	}
	l.credit -= cost
	l.taken.Add(int64(cost))
	l.free++
	l.grant()
}

func (l *Lobby) refund(g *Guest) {
	for stage := range stages {
		g.host.byStage[stage].saved += g.self.spent
		g.port.byStage[stage].saved += g.self.spent
	}
	g.port.saved += g.self.spent
	if !l.Yields() {
		l.credit += g.self.spent
	}
	l.grant()
}
