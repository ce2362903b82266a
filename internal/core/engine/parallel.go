package engine

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/pace"
	"github.com/harrowgate/tappet/internal/prefetch"
)

// Most of a full turn goes on running requests and applying their effects, and groups share nothing of that. So such
// a turn makes each group's part a task, and the tasks run side by side. The cores in use thus follow the load.

// A task is one group's part of a full turn.
type task struct {
	requests   []*group.Request
	begun      int // The rest are left to the pacer.
	took       time.Duration
	ended      []*group.Request
	prefetcher kv.Prefetcher
}

// sharesOut reports whether so many requests are worth waking other threads for, and none needs the engine's own attention.
func (e *Engine) sharesOut(requests int) bool {
	return e.ParallelRequestsMin > 0 && requests >= e.ParallelRequestsMin && e.pacer.Idle() && !e.backedUp()
}

func (e *Engine) submitSideBySide(requests []*group.Request) {
	busy := e.shareOut(requests)
	e.sideBySide = true
	e.World.Parallel(len(busy), func(i int) { busy[i].runTask() })
	e.sideBySide = false

	for _, h := range busy {
		t := &h.task
		e.ended = append(e.ended, t.ended...)
		e.pacer.Overran(t.took)
		for _, req := range t.requests[t.begun:] {
			e.pacer.Submit(req)
		}
		clear(t.requests)
		clear(t.ended)
		t.requests, t.ended, t.begun, t.took = t.requests[:0], t.ended[:0], 0, 0
	}
}

// shareOut returns the groups that it has given requests, those with the most first.
func (e *Engine) shareOut(requests []*group.Request) (busy []*hosted) {
	const ahead = 16
	for i, req := range requests {
		prefetch.Value(&requests[min(i+ahead, len(requests)-1)].Group)
		h := e.touch(req.Group)
		if h == nil {
			e.submit(req)
			continue
		}
		if len(h.task.requests) == 0 {
			busy = append(busy, h)
		}
		h.task.requests = append(h.task.requests, req)
	}
	slices.SortStableFunc(busy, func(a, b *hosted) int { return len(b.task.requests) - len(a.task.requests) })
	return busy
}

// runTask may run on any thread. It touches only its own group, which reaches the engine only through a sharedHost.
func (h *hosted) runTask() {
	t := &h.task
	for fetched := 0; t.begun < len(t.requests) && t.took < pace.TurnTime; t.begun++ {
		if t.begun == fetched {
			fetched = prefetchFrom(t.requests, fetched, &t.prefetcher, h.Prefetch)
		}
		req := t.requests[t.begun]
		if req.Flags()&command.Scripted != 0 {
			break
		}
		h.Submit(req)
		t.took += req.Took
	}
	h.Flush()
}

// prefetchFrom brings in the keys of some requests, from the given one on, and returns where it has stopped.
func prefetchFrom(requests []*group.Request, next int, p *kv.Prefetcher, nameKeys func(*group.Request, *kv.Prefetcher)) int {
	for ; next < len(requests) && !p.Full(); next++ {
		group.WarmToRun(requests, next)
		nameKeys(requests[next], p)
	}
	p.Run()
	return next
}
