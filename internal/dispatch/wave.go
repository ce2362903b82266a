package dispatch

import (
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/prefetch"
	"github.com/harrowgate/tappet/internal/core/retry"
)

// A wave sorts the calls of one GoAll by their links. It keeps nothing in the links, whose readers write to them all the time.
type wave struct {
	places map[*link]int // These say which of the lists is each link's.
	lists  [][]*Call
}

// Each of a forwarder's loops calls GoAll in every turn, and must not wait for another.
var waves = sync.Pool{New: func() any { return &wave{places: map[*link]int{}} }}

func (w *wave) add(l *link, call *Call) {
	place, found := w.places[l]
	if !found {
		place = len(w.places)
		w.places[l] = place
	}
	if place == len(w.lists) {
		w.lists = append(w.lists, nil)
	}
	w.lists[place] = append(w.lists[place], call)
}

func (w *wave) send() {
	for l, place := range w.places {
		l.sendSoon(w.lists[place])
		clear(w.lists[place])
		w.lists[place] = w.lists[place][:0]
	}
	clear(w.places)
}

// GoAll is [Client.Go] for each of the calls, and does not keep the slice. It costs less, since the calls for one node leave in one write.
// For a forwarder it may make that write itself, but it never waits for the network.
func (c *Client) GoAll(calls []*Call) {
	if c.closed.Load() || !c.reserve(len(calls)) {
		for _, call := range calls { // Some may still find a place.
			c.Go(call)
		}
		return
	}
	c.addPending(len(calls))
	now, w := time.Now(), waves.Get().(*wave)
	defer waves.Put(w)
	for i, call := range calls {
		warmAhead(calls, i)
		call.reset(now, c.options.Timeout)
		switch err := c.prepare(call); {
		case err != nil:
			c.endings.add(func() { c.fail(call, err) })
		case call.state.Stage() == retry.InTries || call.lacksRoom() || c.over(call, now) != nil:
			c.start(call, now)
		default:
			w.add(c.routes.target(call).linkFor(call, now), call)
		}
	}
	w.send()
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
