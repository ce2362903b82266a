package load

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/base/prefetch"
	"github.com/harrowgate/tappet/internal/net/poll"
)

const (
	// pacerRateMax is the requests a second left to a pacer that has no line, which keeps it mostly asleep.
	pacerRateMax = 100_000
	// napMin lets a few requests fall due together, and napMax keeps a slow run interruptible.
	napMin, napMax = 100 * time.Microsecond, 20 * time.Millisecond
	// A pacer takes so many requests in a row, so that no two pacers write to one cache line.
	stretchRequests = 16
	// A pacer that is behind still sends its requests, and takes their answers, after so many.
	unsentMax = 512
	// A pacer with a line makes so many customers beforehand, or a stall of the store would slow the pacer too.
	customersAhead = 16 << 10
)

var errNeverSent = errors.New("not sent in time: every client was busy, or the generator was behind")

// A pacer is a goroutine that sends its share of the requests when they are due.
type pacer struct {
	run    *Run
	store  Store
	line   Line        // the same as store, or nil
	unsent int         // requests since the line's last exchange
	idle   chan uint32 // the numbers of its clients that have no request in progress
	spare  []*customer // With a line, an idle client waits here instead, and keeps its customer.

	answered, failed, slowest atomic.Int64 // since Progress was last called
	_                         cpu.CacheLinePad
}

// makePacers also shares out the clients among them.
func (run *Run) makePacers() {
	plan := &run.plan
	clients := max(1, plan.Clients*plan.OnSales/plan.Parts)
	rate := max(plan.Rate, plan.SurgeRate)*float64(plan.OnSales)/float64(plan.Parts) + plan.HotRate
	lines := make([]Line, 1+int(rate/pacerRateMax))
	if store, has := run.store.(interface{ Lines() []Line }); has {
		lines = store.Lines()
	}
	lines = lines[:min(len(lines), clients)]
	for i, line := range lines {
		p := &pacer{run: run, store: run.store, line: line, idle: make(chan uint32, (clients-i+len(lines)-1)/len(lines))}
		if line != nil {
			p.store = line
		}
		run.pacers = append(run.pacers, p)
	}
	for i := range clients {
		run.pacers[i%len(lines)].idle <- uint32(i + 1)
	}
	for _, p := range run.pacers {
		for p.line != nil && len(p.idle) > 0 && len(p.spare) < customersAhead {
			p.spare = append(p.spare, p.wakeClient())
		}
	}
}

// pace makes the requests of the nth pacer, and returns when those have ended.
func (p *pacer) pace(ctx context.Context, n int) {
	run := p.run
	for at, stretch := &run.reached[n], n; *at != nil && ctx.Err() == nil; *at = run.after(*at, true) {
		if n == 0 {
			go run.drawPage()
		}
		page := *at
		stretches := (len(page.requests) + stretchRequests - 1) / stretchRequests
		for ; stretch < stretches; stretch += len(run.pacers) {
			first := stretch * stretchRequests
			p.fetchAhead(page, first)
			p.sendStretch(ctx, page, first, min(first+stretchRequests, len(page.requests)))
		}
		stretch -= stretches
	}
	for range cap(p.idle) {
		p.takeCustomer()
	}
}

func (p *pacer) sendStretch(ctx context.Context, page *page, first, end int) {
	run := p.run
	for i := first; i < end; i++ {
		r := &page.requests[i]
		due, now := run.start+r.due, run.now()
		for ; now < due && ctx.Err() == nil; now = run.now() {
			p.rest(due - now)
		}
		if ctx.Err() != nil {
			return
		}
		c, waited := p.takeCustomer()
		if waited {
			now = run.now()
		}
		if now-due <= run.plan.Timeout {
			c.send(page, i, now)
		} else {
			r.call, r.returned, r.outcome = now, now, history.Failed
			p.count(r, errNeverSent)
			page.ended[i].Store(true)
			p.takeBack(c)
		}
		if p.unsent++; p.line != nil && p.unsent >= unsentMax {
			p.send()
			p.line.Receive()
		}
	}
}

// fetchAhead overlaps the cache misses of the pacer's next two stretches, which would otherwise be half of its work.
func (p *pacer) fetchAhead(page *page, first int) {
	run, stride := p.run, stretchRequests*len(p.run.pacers)
	if at := first + 2*stride; at+stretchRequests <= len(page.requests) {
		prefetch.Value((*[stretchRequests]request)(page.requests[at:]))
	}
	for i := first + stride; i < min(first+stride+stretchRequests, len(page.requests)); i++ {
		r := &page.requests[i]
		prefetch.Value(unsafe.StringData(run.seats.key(r.seat)))
		prefetch.Value(unsafe.StringData(run.seats.key(r.seat + 1))) // where that key ends
		if run.crowd != nil && r.action.writes() {
			prefetch.Value(&run.crowd.guesses[r.seat])
		}
	}
}

// takeCustomer returns one whose client has no request in progress, once there is such a client.
func (p *pacer) takeCustomer() (c *customer, waited bool) {
	for ; p.line != nil && len(p.spare)+len(p.idle) == 0; waited = true {
		p.rest(0)
	}
	if last := len(p.spare) - 1; last >= 0 {
		c, p.spare = p.spare[last], p.spare[:last]
		return c, waited
	}
	waited = waited || len(p.idle) == 0
	return p.wakeClient(), waited
}

func (p *pacer) wakeClient() *customer {
	c := p.run.customers.Get().(*customer)
	c.Caller, c.pacer = int(<-p.idle), p
	return c
}

func (p *pacer) takeBack(c *customer) {
	if p.line != nil {
		p.spare = append(p.spare, c)
		return
	}
	p.idle <- uint32(c.Caller)
	p.run.customers.Put(c)
}

// rest lets some of a wait go by. It uses no timer, since a late one would count as the store's wait, and hand it ready-made batches.
func (p *pacer) rest(wait time.Duration) {
	if p.line == nil {
		poll.Nap(min(max(wait, napMin), napMax))
		return
	}
	p.send()
	poll.Nap(napMin)
	p.line.Receive()
}

func (p *pacer) send() {
	p.line.Send()
	p.unsent = 0
}

// count notes a request that has ended.
func (p *pacer) count(r *request, err error) {
	if !r.answered() {
		p.failed.Add(1)
		if err != nil && p.run.firstError.Load() == nil {
			p.run.firstError.CompareAndSwap(nil, new(err))
		}
		return
	}
	p.answered.Add(1)
	if wait := int64(p.run.wait(r)); wait > p.slowest.Load() {
		p.slowest.Store(wait)
	}
}

// Progress is a rough account of a stretch of a run, for someone who is watching.
type Progress struct {
	Answered, Failed int64
	Slowest          time.Duration
}

// Progress returns what has happened since it was last called. It may be called during Drive.
func (run *Run) Progress() (all Progress) {
	for _, p := range run.pacers {
		all.Answered += p.answered.Swap(0)
		all.Failed += p.failed.Swap(0)
		all.Slowest = max(all.Slowest, time.Duration(p.slowest.Swap(0)))
	}
	return all
}
