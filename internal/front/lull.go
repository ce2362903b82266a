package front

import (
	"context"
	"time"

	"github.com/harrowgate/tappet/internal/core/patience"
)

// Behind a load balancer, a worker's connections lie at different nodes. If one of them ends, Celery closes the others unread, and so loses a job that is on its way.
// So before a node ends such connections, it asks the others for a lull, in which they hold back the replies that carry jobs. If a worker leaves meanwhile, its job is given back.

const (
	// lullTime leaves a worker a second to notice, after the quietTime in which it deals with the last job that it got.
	lullTime = quietTime + time.Second
	// askTimeMax bounds the wait for a node that is silent, since the others' lulls have begun.
	askTimeMax = 250 * time.Millisecond
)

// beginLull is for a plain address that takes no more connections, and is about to end those that it has.
func (s *Server) beginLull() {
	ask := s.config.Plain.AskForLull
	if ask == nil || !s.mayHaveWorkers() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), askTimeMax)
	defer cancel()
	ask(ctx)
	time.Sleep(quietTime)
}

func (s *Server) mayHaveWorkers() (yes bool) {
	for _, l := range s.loops {
		l.await(func() {
			for c := range l.conns {
				yes = yes || c.database != 0
			}
		})
	}
	return yes
}

// Lull is for another node that is stopping. Any goroutine may call it.
func (s *Server) Lull() { s.lullEnds.raise(s.Now() + lullTime) }

// holdJob is for a wait that has been answered. It keeps that waiting no further past its own timeout than any client allows for.
func (c *conn) holdJob(k *call) {
	left := min(c.server.lullEnds.get(), k.due-k.patience+patience.Brief) - c.loop.now
	if left <= 0 || c.database == 0 || !k.asksForJob() || !k.holdsItems() {
		return
	}
	c.heldJob = k
	c.after(left, func() {
		if c.heldJob = nil; c.phase != closed {
			c.loop.enqueue(c)
		}
	})
}
