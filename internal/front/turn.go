package front

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/patience"
)

const (
	// TurnPace is how often a busy loop takes a turn. See package poll.
	TurnPace = 200 * time.Microsecond
	// turnTimeMax is how long the loop serves connections before it passes their requests on.
	turnTimeMax = 2 * goTime
)

// RunWith runs the server's loop until end is called. Twice in each turn, the loop calls store with the requests that
// it has taken since the last call. The store must deliver their answers during that call or a later one.
func (s *Server) RunWith(store func([]*group.Request)) (end func()) {
	return s.loop.run(func(requests []*group.Request) bool {
		store(requests)
		return true
	})
}

// run takes turns until end is called. It serves no connection while trade reports that the store has no room.
func (l *loop) run(trade func([]*group.Request) (hasRoom bool)) (end func()) {
	var ended atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for hasRoom := true; !ended.Load(); {
			timeout := time.Hour
			if hasRoom && len(l.ready) > 0 {
				timeout = 0
			} else if l.server.isPlain() {
				timeout = patience.TickEvery
			}
			l.poller.Wait(timeout)
			hasRoom = l.turn(trade)
		}
	})
	return func() {
		ended.Store(true)
		l.poller.Wake()
		running.Wait()
	}
}

func (l *loop) turn(trade func([]*group.Request) (hasRoom bool)) (hasRoom bool) {
	l.readClock()
	l.watchWaiting()
	l.openInbox()
	l.deliver()
	l.shed() // The other address may have come to need its half.
	hasRoom = trade(nil)
	if l.room.ReadBulletins(); hasRoom {
		l.serve(turnTimeMax)
		l.publishWaits()
	}
	if l.server.isPlain() {
		noteSenders(l.batch)
	}
	hasRoom = trade(l.batch)
	clear(l.batch)
	l.batch = l.batch[:0]
	l.relay()
	if len(l.ready) == 0 { // The loop is about to sleep, and the last answers may have made room in the large window.
		l.unblock()
	}
	return hasRoom
}
