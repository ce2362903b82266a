package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// nap lets a few requests fall due together. It is a sleep in the kernel, since a late timer would count as the store's wait.
	nap = 200 * time.Microsecond
	// A thread that is behind still takes its replies after sending so many requests.
	burstMax = 64
	// Requests that were turned away are sent again this often, and silent connections are looked for.
	retryEvery, patrolEvery = 10 * time.Millisecond, 20 * time.Millisecond

	nodesMax = 1024
)

// A thread sends its share of the requests when they are due, over connections of its own.
type thread struct {
	backend   *Backend
	customers customers
	poller    *poll.Poller
	poolSize  int
	pools     []*pool
	leaders   [placement.Slots]uint16 // These are places in pools.
	conns     map[*conn]bool
	openings  chan opening
	in, out   []byte
	readers   readers

	// These are of the present run.
	start             time.Time
	pages             pages[request]
	underWay          int
	turnedAway        []*request
	retryAt, patrolAt time.Duration
	firstError        error
	misfit            error
}

func (t *thread) now() time.Duration { return time.Since(t.start) }

func (t *thread) isOverdue(r *request) bool { return t.now()-r.due > t.backend.plan.Timeout }

// placeOf returns where in pools an address is, and adds it if it is new.
func (t *thread) placeOf(addr string) uint16 {
	place := slices.IndexFunc(t.pools, func(p *pool) bool { return p.addr == addr })
	if place < 0 && len(t.pools) < nodesMax {
		place, t.pools = len(t.pools), append(t.pools, &pool{thread: t, addr: addr})
	}
	return uint16(max(place, 0))
}

// connect returns once every pool is full.
func (t *thread) connect() error {
	for {
		for _, p := range t.pools {
			p.fill(Steady)
		}
		if len(t.conns) == t.poolSize*len(t.pools) {
			return nil
		}
		if o := <-t.openings; o.pool.adopt(o) != nil {
			return cmp.Or(o.err, errors.New("a connection could not be watched"))
		}
	}
}

// drive sends each request when it is due, but keeps at most so many under way. It returns when all have ended.
func (t *thread) drive(ctx context.Context, start time.Time, requests iter.Seq[request], underWayMax int) {
	t.start, t.pages.filled, t.firstError, t.misfit = start, nil, nil, nil
	t.retryAt, t.patrolAt = t.now(), t.now()
	for _, p := range t.pools {
		p.shares = nil
	}
	burst := 0
	for r := range requests {
		if burst++; burst%burstMax == 0 {
			t.turn()
		}
		for ctx.Err() == nil && (t.now() < r.due || t.underWay >= underWayMax) {
			poll.Nap(nap)
			t.turn()
		}
		if ctx.Err() != nil {
			break
		}
		r.sent = t.now() // It stays so if the request is never sent.
		t.underWay++
		t.submit(t.keep(r))
	}
	for t.underWay > 0 {
		poll.Nap(nap)
		t.turn()
	}
	t.readUntil(ctx, readOnFor, func() bool { return false })
}

// keep gives a request its place in the record of the run.
func (t *thread) keep(r request) *request { return t.pages.add(r) }

// requests yields the record of the run.
func (t *thread) requests(yield func(*request) bool) { t.pages.all(yield) }

func (t *thread) leaderOf(r *request) *uint16 { return &t.leaders[t.backend.trains[r.train].slot] }

func (t *thread) submit(r *request) { t.pools[*t.leaderOf(r)].submit(r) }

// turn takes the replies that have come, and does whatever else is due.
func (t *thread) turn() {
	t.poller.Wait(0)
	for len(t.openings) > 0 {
		o := <-t.openings
		_ = o.pool.adopt(o) // The pool tries again.
		o.pool.refill()
	}
	now := t.now()
	if now < t.retryAt {
		return
	}
	t.retryAt = now + retryEvery
	for _, p := range t.pools {
		p.refill()
		p.dropOverdue()
	}
	t.readers.connect()
	again := t.turnedAway
	t.turnedAway = nil
	for _, r := range again {
		if t.isOverdue(r) {
			t.fail(r, notDone, context.DeadlineExceeded)
		} else {
			t.submit(r)
		}
	}
	if now >= t.patrolAt {
		t.patrolAt = now + patrolEvery
		patience := min(cmp.Or(t.backend.plan.ReadTimeout, t.backend.plan.Timeout), t.backend.plan.Timeout)
		for c := range t.conns {
			if c.request != nil && now-c.request.sent > patience {
				c.drop(context.DeadlineExceeded)
			}
		}
	}
}

// take acts on the reply that a connection has brought.
func (t *thread) take(c *conn, r *request, reply []byte) {
	switch {
	case resp.Kind(reply[0]) != resp.Error && r.take(reply):
		t.end(r)
		share := c.pool.shareFor(r)
		share.Answers, share.Slowest = share.Answers+1, max(share.Slowest, r.returned-r.due)
	case resp.Kind(reply[0]) != resp.Error:
		t.misfit = cmp.Or(t.misfit, fmt.Errorf("the reply %q %w", reply, resp.ErrMisfit))
		t.fail(r, unknown, t.misfit)
	case strings.HasPrefix(string(reply), "-NOSCRIPT") && !t.isOverdue(r):
		c.send(r, true)
		return
	default:
		t.refused(r, c.pool, strings.TrimSpace(string(reply[1:])))
	}
	c.pool.offer(c)
}

func (t *thread) refused(r *request, by *pool, why string) {
	switch words := strings.Fields(why + " . . ."); words[0] {
	case "MOVED":
		by.shareFor(r).Moved++
		if *t.leaderOf(r) = t.placeOf(words[2]); !t.isOverdue(r) {
			t.submit(r)
			return
		}
		fallthrough
	case "TRYAGAIN", "CLUSTERDOWN", "LOADING":
		t.turnedAway = append(t.turnedAway, r)
	default:
		t.fail(r, unknown, resp.ServerError(why))
	}
}

// tryElsewhere is for a request that cannot have changed anything at a node that is out of reach. The next node will say who leads.
func (t *thread) tryElsewhere(r *request, from *pool) {
	if leader := t.leaderOf(r); t.pools[*leader] == from {
		*leader = (*leader + 1) % uint16(len(t.pools))
	}
	t.turnedAway = append(t.turnedAway, r)
}

func (t *thread) fail(r *request, is outcome, cause error) {
	if r.action.writes() {
		r.outcome = is
	}
	t.firstError = cmp.Or(t.firstError, cause)
	t.end(r)
}

func (t *thread) end(r *request) {
	r.returned = t.now()
	t.underWay--
	t.customers.learn(r)
}

// close is for when the backend's life has ended, which ends the dials too.
func (t *thread) close() {
	for _, p := range t.pools {
		for range p.dialing {
			if o := <-t.openings; o.err == nil {
				o.socket.Release()
			}
		}
	}
	for c := range t.conns {
		c.close()
	}
	t.readers.close()
	t.poller.Close()
}
