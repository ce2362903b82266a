package front

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
)

const (
	// TurnPace is how often a busy loop takes a turn. See package poll.
	TurnPace = 200 * time.Microsecond
	// turnTimeMax is how long a loop serves connections before it passes their requests on.
	turnTimeMax = 2 * goTime
)

// A trade gives the store the requests that a loop has taken since its last trade, and delivers answers to that loop. Each loop
// trades twice in a turn. It serves no connection while the store has no room.
type trade func(l *loop, requests []*group.Request) (hasRoom bool)

// RunWithRelays runs the loops of a plain address until end is called. Each gives all its requests to its own Relay.
func (s *Server) RunWithRelays() (end func()) {
	return s.run(func(l *loop, requests []*group.Request) bool {
		l.relay.Forward(requests)
		return true
	})
}

// run has each loop take turns on a goroutine of its own, until end is called.
func (s *Server) run(store trade) (end func()) {
	var ended atomic.Bool
	var running sync.WaitGroup
	for _, l := range s.loops {
		running.Go(func() {
			for mayServe := true; !ended.Load(); {
				l.pollBegan = l.now
				l.poller.Wait(l.timeout(mayServe))
				if mayServe = l.beginTurn() && l.turn(store); l.needsOthers {
					l.showProgress(l.pollBegan)
				}
			}
		})
	}
	return func() {
		ended.Store(true)
		s.config.Pollers.Wake()
		running.Wait()
	}
}

// timeout returns how long the loop may sleep.
func (l *loop) timeout(mayServe bool) time.Duration {
	switch {
	case l.awaitsShedding:
		return shedPause
	case mayServe && l.hasWork():
		return 0
	case l.server.isPlain():
		return l.followEvery()
	}
	return time.Hour
}

// beginTurn reports whether the loop may take one.
func (l *loop) beginTurn() bool {
	l.readClock()
	l.turnBegan = l.now
	l.hearPoller()
	may := !l.needsOthers || l.keepsAbreast()
	if l.watchWaiting(); may {
		l.openInbox()
	}
	return may
}

func (l *loop) turn(store trade) (hasRoom bool) {
	l.deliver()
	l.shed() // Others may have come to need their part.
	hasRoom = store(l, nil)
	if l.room != nil {
		l.room.ReadBulletins()
	}
	if l.retryPutOff(); hasRoom {
		l.serve(turnTimeMax)
		l.publishWaits()
	}
	if l.server.isPlain() {
		noteSenders(l.batch)
	}
	hasRoom = store(l, l.batch)
	clear(l.batch)
	l.batch = l.batch[:0]
	l.tradeWithRelay()
	l.unblock() // The loop may be about to sleep, and the last answers may have made room in the large window.
	l.showHoldings()
	l.server.memory.WakeOverfull()
	return hasRoom
}
