package client

import (
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/prefetch"
)

// A wave sorts the calls of one GoAll by their links.
type wave struct {
	mu    sync.Mutex // It also guards each link's gathered.
	links []*link    // These have gathered some.
}

// GoAll is [Client.Go] for each of the calls, and does not keep the slice. It costs less, since the calls for one node leave in one write.
func (c *Client) GoAll(calls []*Call) {
	if c.closed.Load() || !c.reserve(len(calls)) {
		for _, call := range calls { // Some may still find a place.
			c.Go(call)
		}
		return
	}
	c.addPending(len(calls))
	now, w := time.Now(), &c.wave
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, call := range calls {
		warmAhead(calls, i)
		call.reset(now, c.options.Timeout)
		switch err := call.prepare(); {
		case err != nil:
			c.endings.add(func() { c.fail(call, err) })
		case call.blocked() || c.over(call, now) != nil:
			c.start(call, now)
		default:
			call.queuedAt = now
			w.add(c.routes.target(call.slot).linkFor(call, now), call)
		}
	}
	for _, l := range w.links {
		l.queue(l.gathered...)
		clear(l.gathered)
		l.gathered = l.gathered[:0]
	}
	w.links = w.links[:0]
}

// warmAhead asks the processor for the calls after the ith, which another thread has had last.
func warmAhead(calls []*Call, i int) {
	if i+4 < len(calls) {
		prefetch.Value(calls[i+4])
	}
	if i+2 < len(calls) {
		prefetch.Start(calls[i+2].request.body)
	}
}

func (w *wave) add(l *link, call *Call) {
	if len(l.gathered) == 0 {
		w.links = append(w.links, l)
	}
	l.gathered = append(l.gathered, call)
}
