package torture

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/resp"
)

// Faults between clients and nodes are detours: clients of their own, whose connections work only
// for their first moments. So a call's first attempt mostly fails, and its retries may or may not.
const (
	workingMax     = 30 * time.Millisecond
	detourAttempt  = 100 * time.Millisecond
	detourDeadline = 300 * time.Millisecond

	timeoutShare   = 0.05
	divertedFactor = 1.2 // makes up for the first attempts that get through

	// A request that was held up arrives this long after its client hung up.
	lateMin, lateMax = 50 * time.Millisecond, time.Second
)

// A detour takes a share of the load's reads and writes.
type detour struct {
	*client.Client
	reads, writes float64
	// Each call gets a deadline between these, which is too soon for some to be retried.
	soonest, latest time.Duration

	calls, timedOut, unknown atomic.Int64 // calls counts those that went the sound way too
}

// A router takes the booking load, and sends it the sound way unless a detour is in force.
type router struct {
	sound       *client.Client
	forwarded   *forwarders // If set, these take the place of sound.
	lossy, late detour
	inForce     atomic.Pointer[detour]
	watching    float64      // see Plan.Watching
	watched     atomic.Int64 // transactions that took effect
	arrivedLate atomic.Int64 // writes that a node then answered without error
}

func (r *router) dial(ctx context.Context, options client.Options) (err error) {
	r.lossy = detour{
		reads: timeoutShare * divertedFactor, writes: timeoutShare * divertedFactor,
		soonest: detourAttempt / 2, latest: detourDeadline,
	}
	r.late = detour{writes: 0.5, soonest: detourAttempt / 10, latest: detourAttempt}
	if r.sound, err = client.Dial(ctx, options); err != nil {
		return err
	}
	if err := r.lossy.dial(ctx, options, func(conn *resp.Conn, at time.Time) net.Conn { return goingDeaf{conn, at} }); err != nil {
		return err
	}
	return r.late.dial(ctx, options, func(conn *resp.Conn, at time.Time) net.Conn {
		return &jamming{Conn: conn, at: at, arrived: &r.arrivedLate}
	})
}

func (d *detour) dial(ctx context.Context, options client.Options, failing func(*resp.Conn, time.Time) net.Conn) (err error) {
	options.Timeout, options.AttemptTimeout = detourDeadline, detourAttempt
	dialer := resp.Dialer{TLS: options.TLS, Username: options.Username, Password: options.Password}
	options.TLS, options.Password = nil, "" // only commands are to suffer
	options.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dialer.Dial(ctx, addr)
		return failing(conn, time.Now().Add(rand.N(workingMax))), err
	}
	for range 100 { // the questions that it needs to start suffer too
		if d.Client, err = client.Dial(ctx, options); err == nil {
			break
		}
	}
	return err
}

func (r *router) close() {
	for _, c := range []*client.Client{r.sound, r.lossy.Client, r.late.Client} {
		if c != nil {
			c.Close()
		}
	}
}

func (r *router) Go(call *client.Call) {
	store, transactor := load.Store(r.sound), load.TransactBy(r.sound)
	if d := r.inForce.Load(); d != nil && d.takes(call) {
		store, transactor, call = d.Client, load.TransactBy(d.Client), d.divert(call)
	} else if r.forwarded != nil {
		store, transactor = r.forwarded.pick()
	}
	if call.If == client.Always || rand.Float64() >= r.watching {
		store.Go(call)
		return
	}
	load.GoWatching(transactor, &client.Call{Command: call.Command, Deadline: call.Deadline, Finished: func(watched *client.Call) {
		if call.Result = watched.Result; call.Outcome == client.Done && !call.Refused {
			r.watched.Add(1)
		}
		call.Finished(call)
	}})
}

func (d *detour) takes(call *client.Call) bool {
	d.calls.Add(1)
	if call.Kind == client.Get {
		return rand.Float64() < d.reads
	}
	return rand.Float64() < d.writes
}

// divert returns the call to send by the detour in place of the given one.
func (d *detour) divert(call *client.Call) *client.Call {
	deadline := time.Now().Add(d.soonest + rand.N(d.latest-d.soonest))
	return &client.Call{Command: call.Command, Caller: call.Caller, Deadline: deadline, Finished: func(diverted *client.Call) {
		if diverted.Attempts > 1 || diverted.Outcome != client.Done {
			d.timedOut.Add(1)
		}
		if diverted.Outcome == client.Unknown {
			d.unknown.Add(1)
		}
		call.Result = diverted.Result
		call.Finished(call)
	}}
}

// goingDeaf is a connection that, from some moment, loses its replies.
type goingDeaf struct {
	net.Conn
	at time.Time
}

func (c goingDeaf) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || time.Now().Before(c.at) {
			return n, err
		}
	}
}

// jamming is a connection that, from some moment, holds its requests up. Like TCP, it still
// delivers them after it has been closed.
type jamming struct {
	*resp.Conn
	at      time.Time
	arrived *atomic.Int64

	mu     sync.Mutex
	stuck  []byte
	closed bool
}

func (c *jamming) Write(p []byte) (int, error) {
	if time.Now().Before(c.at) {
		return c.Conn.Write(p)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	c.stuck = append(c.stuck, p...)
	return len(p), nil
}

func (c *jamming) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil
	}
	c.closed = true
	time.AfterFunc(lateMin+rand.N(lateMax-lateMin), c.deliver)
	return c.SetDeadline(time.Now())
}

func (c *jamming) deliver() {
	defer c.Conn.Close()
	_ = c.SetDeadline(time.Now().Add(refusalMax)) // the write fails too if this does
	if _, err := c.Conn.Write(resp.AppendCommand(c.stuck, "QUIT")); err != nil {
		return
	}
	var answered int64
	for reply, err := c.Replies.Read(); err == nil; reply, err = c.Replies.Read() {
		if reply.Kind != resp.Error && reply.Kind != resp.Array { // those are routes
			answered++
		}
	}
	questions := bytes.Count(c.stuck, resp.AppendCommand(nil, "CLIENT", "TICKET")) + bytes.Count(c.stuck, resp.AppendCommand(nil, "CLUSTER", "MYID"))
	c.arrived.Add(max(0, answered-int64(questions)-1)) // without those, and the QUIT
}
