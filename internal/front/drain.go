package front

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

// A worker of RQ loses its job if it loses its server in the middle of that, but reconnects if that happens while it asks for the next.
// So a plain address that is told to stop first hands out no more jobs, and serves all else until each worker has come back for one.

const (
	// lastJobTime is how long the drain lasts after any job was taken. Celery and Sidekiq do the work on other connections.
	lastJobTime = time.Second
	// drainTimeMax bounds the wait for workers, and the age of a job that is waited for.
	drainTimeMax = 5 * time.Second
)

// draining is the state of that. Any goroutine may use it.
type draining struct {
	hasBegun atomic.Bool
	poppedAt atomicTime // A blocking pop last took a job then.
}

// Drain returns a context for Serve. That ends after the given one, once the workers of job queues have finished their jobs,
// and load balancers have noticed.
func (s *Server) Drain(ctx context.Context) context.Context {
	drained, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer stop()
		s.draining.hasBegun.Store(true)
		for began := s.Now(); s.recallWorkers() && s.Now()-began < drainTimeMax || s.checkers.areAwaited(s.Now()) && s.Now()-began < checksTimeMax; {
			time.Sleep(tickStopping)
		}
	})
	return drained
}

// recallWorkers ends the waits for jobs, and reports whether any worker has a job or may yet get one.
func (s *Server) recallWorkers() (areBusy bool) {
	isWithin := func(span, since time.Duration) bool { return since > 0 && time.Since(s.started) < since+span }
	for _, l := range s.loops {
		l.await(func() {
			for c := range l.conns {
				if c.waits() && c.tail.isDrained() {
					c.cutWait(resp.ErrRecalled)
					areBusy = true
				}
				areBusy = areBusy || c.phase == serving && isWithin(drainTimeMax, c.tookJobAt)
			}
		})
	}
	return areBusy || isWithin(lastJobTime, s.draining.poppedAt.get())
}

// asksForJob reports whether the call is a pop that may be a worker's. One that has come together with a write is not, and to put it off would fail its pipeline.
func (k *call) asksForJob() bool { return k.awaitsItem && (k.cameAlone || !k.conn.pipelineWrote) }

// isDrained reports whether the drain turns the call away.
func (k *call) isDrained() bool { return k.asksForJob() && k.conn.server.draining.hasBegun.Load() }

func (k *call) tookItem() bool {
	if k.Outcome != group.Done || k.Reply.Len() == 0 {
		return false
	}
	kind := k.Reply.First().Kind
	return kind != reply.Null && kind != reply.NullArray && kind != reply.Error
}

// noteJob is for a wait that has been answered. Pops that the drain cannot turn away must not keep it going.
func (c *conn) noteJob(k *call) {
	c.holdJob(k)
	switch d := &c.server.draining; {
	case !k.awaitsItem:
	case k.tookItem() && (k.isDrained() || !d.hasBegun.Load()):
		c.tookJobAt = c.loop.now
		d.poppedAt.raise(c.loop.now)
	default:
		c.tookJobAt = 0
	}
}
