package engine

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/prefetch"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// Most of a full turn goes on running requests and applying their effects, and groups share nothing of that. So such
// a turn makes each group's part a task, and the tasks run side by side. The cores in use thus follow the load.

// A task is one group's part of a full turn.
type task struct {
	requests   []*group.Request
	begun      int // The rest are left to the pacer.
	ended      []*group.Request
	prefetcher kv.Prefetcher
	load       int // This is a moving sum of how many requests it has had.
}

// sharesOut reports whether the requests are worth waking other threads for, and none needs the engine's own attention.
func (e *Engine) sharesOut(requests []*group.Request) bool {
	many := e.ParallelRequestsMin > 0 && len(requests) >= e.ParallelRequestsMin
	return many && e.pacer.Idle() && !e.backedUp() && seemSpread(requests)
}

// seemSpread tells by a sample whether the requests are for more than one group.
func seemSpread(requests []*group.Request) bool {
	const sample = 16
	for i := 0; i < len(requests); i += 1 + len(requests)/sample {
		if requests[i].Group != requests[0].Group {
			return true
		}
	}
	return false
}

func (e *Engine) submitSideBySide(requests []*group.Request) {
	busy := e.shareOut(requests)
	e.sideBySide = true
	e.World.Parallel(len(busy), func(i int) { e.runTask(busy[i]) })
	e.sideBySide = false

	for _, h := range busy {
		t := &h.task
		e.ended = append(e.ended, t.ended...)
		for _, req := range t.requests[t.begun:] {
			e.pacer.Submit(req)
		}
		clear(t.requests)
		clear(t.ended)
		t.requests, t.ended, t.begun = t.requests[:0], t.ended[:0], 0
	}
}

// shareOut returns the groups that it has given requests, those that usually have the most first.
// That order seldom changes, so a group can keep to one thread.
func (e *Engine) shareOut(requests []*group.Request) (busy []*hosted) {
	const ahead, loadTurns = 16, 256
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
	for _, h := range busy {
		h.task.load += len(h.task.requests)*loadTurns - h.task.load/loadTurns
	}
	slices.SortStableFunc(busy, func(a, b *hosted) int { return b.task.load - a.task.load })
	return busy
}

// untoldTimeMax is how much work a task may do before it tells the pacer, which takes the lock.
const untoldTimeMax = 100 * time.Microsecond

// runTask may run on any thread. Without the lock it touches only its own group, which reaches the engine
// through a sharedHost. It stops at a script, or once all the tasks together have filled the turn.
func (e *Engine) runTask(h *hosted) {
	t, fetched, untold := &h.task, 0, time.Duration(0)
	for hasTime := e.tellPacer(0, nil); hasTime && t.begun < len(t.requests); t.begun++ {
		if t.begun == fetched {
			fetched = prefetchFrom(t.requests, fetched, &t.prefetcher, h.Prefetch)
		}
		req := t.requests[t.begun]
		if req.Flags()&command.Scripted != 0 {
			break
		}
		h.Submit(req)
		if untold+req.Took < untoldTimeMax {
			untold += req.Took
		} else {
			hasTime, untold = e.tellPacer(untold, req), 0
		}
	}
	h.Flush()
}

// tellPacer counts a task's latest request, if there is one, and the time of those before it.
func (e *Engine) tellPacer(earlier time.Duration, latest *group.Request) (hasTime bool) {
	e.World.Lock()
	defer e.World.Unlock()
	e.pacer.Overran(earlier)
	if latest != nil {
		e.pacer.Ran(latest)
	}
	return e.pacer.Idle()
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
