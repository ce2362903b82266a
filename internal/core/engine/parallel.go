package engine

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/prefetch"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/pace"
)

// Most of a full turn goes on running requests and applying their effects, and groups share nothing of that. So such
// a turn makes each group's part a task, and the tasks run side by side. The cores in use thus follow the load.

// A task is one group's part of a full turn.
type task struct {
	requests   []*group.Request
	begun      int // The rest are left to the pacer.
	ended      []*group.Request
	prefetcher kv.Prefetcher
	heard      bool // An acknowledgement has come since the group was last flushed, so it may have entries to apply.
	load       int  // This is a moving sum of how many requests it has had.
}

// WorthSharing reports whether such requests are worth waking other threads for.
func (e *Engine) WorthSharing(requests pace.Estimate) bool {
	return e.ParallelWorkMin > 0 && requests.Spread && requests.Work() >= e.ParallelWorkMin
}

// sharesOut also requires that none of them needs the engine's own attention.
func (e *Engine) sharesOut(requests pace.Estimate) bool {
	return e.WorthSharing(requests) && !e.backedUp()
}

// submitSideBySide begins with the groups that usually have the most. That order seldom changes, so a group can keep to one thread.
func (e *Engine) submitSideBySide(requests []*group.Request) {
	const loadTurns = 256
	e.shareOut(requests)
	for _, h := range e.busy {
		h.task.load += len(h.task.requests)*loadTurns - h.task.load/loadTurns
	}
	e.sortBusy()
	for _, req := range e.runTasks(requests) {
		e.pacer.Submit(req)
	}
}

func (e *Engine) sortBusy() {
	slices.SortStableFunc(e.busy, func(a, b *hosted) int { return b.task.load - a.task.load })
}

// applyTimePerByte is about what an effect takes to apply, for each byte that it has in an overlay.
const applyTimePerByte = 16 * time.Nanosecond

// applySideBySide has the groups that may have committed something flushed as tasks, if that is worth it.
func (e *Engine) applySideBySide() {
	var work time.Duration
	for _, h := range e.touched {
		if bytes := h.UncommittedBytes(); h.task.heard && bytes > 0 {
			e.busy, work = append(e.busy, h), work+time.Duration(bytes)*applyTimePerByte
		}
	}
	if e.ParallelWorkMin > 0 && work >= e.ParallelWorkMin && len(e.busy) > 1 {
		e.sortBusy()
		e.runTasks(nil)
	}
	clear(e.busy)
	e.busy = e.busy[:0]
}

// RunSideBySide begins with the group of the first request, so that the most deserving runs even if the turn fills.
func (h host) RunSideBySide(requests []*group.Request) (left []*group.Request) {
	if !h.sharesOut(h.tryScripts(requests, pace.Weigh(requests))) {
		return requests
	}
	h.shareOut(requests)
	return h.runTasks(requests)
}

// shareOut gives each request to its group's task, and lists those groups as busy.
func (e *Engine) shareOut(requests []*group.Request) {
	const ahead = 16
	for i, req := range requests {
		prefetch.Value(&requests[min(i+ahead, len(requests)-1)].Group)
		h := e.touch(req.Group)
		if h == nil {
			e.submit(req)
			continue
		}
		if len(h.task.requests) == 0 {
			e.busy = append(e.busy, h)
		}
		h.task.requests = append(h.task.requests, req)
	}
}

// runTasks returns, in order, the requests that were shared out and have not begun.
func (e *Engine) runTasks(requests []*group.Request) (left []*group.Request) {
	e.sideBySide = true
	e.World.Parallel(len(e.busy), func(i int) { e.runTask(e.busy[i]) })
	e.sideBySide = false

	if slices.ContainsFunc(e.busy, func(h *hosted) bool { return h.task.begun < len(h.task.requests) }) {
		for _, req := range requests {
			if h := e.touch(req.Group); h != nil {
				if h.task.begun--; h.task.begun < 0 {
					left = append(left, req)
				}
			}
		}
	}
	for _, h := range e.busy {
		t := &h.task
		e.ended = append(e.ended, t.ended...)
		clear(t.requests)
		clear(t.ended)
		t.requests, t.ended, t.begun = t.requests[:0], t.ended[:0], 0
	}
	clear(e.busy)
	e.busy = e.busy[:0]
	return left
}

// untoldTimeMax is how much work a task may do before it tells the pacer, which takes the lock.
const untoldTimeMax = 100 * time.Microsecond

// runTask may run on any thread. Without the lock it touches only its own group, which reaches the engine
// through a sharedHost. It stops at a request that seems slow, or once all the tasks together have filled the turn.
func (e *Engine) runTask(h *hosted) {
	t, fetched, untold := &h.task, 0, time.Duration(0)
	for hasTime := e.tellPacer(0, nil); hasTime && t.begun < len(t.requests); t.begun++ {
		if t.begun == fetched {
			fetched = prefetchFrom(t.requests, fetched, &t.prefetcher, h.Prefetch)
		}
		req := t.requests[t.begun]
		if pace.SeemsSlow(req) {
			break
		}
		h.Submit(req)
		if untold+req.Took < untoldTimeMax {
			untold += req.Took
		} else {
			hasTime, untold = e.tellPacer(untold, req), 0
		}
	}
	e.tellPacer(untold, nil)
	h.Flush()
	t.heard = false
}

// tellPacer counts a task's latest request, if there is one, and the time of those before it.
func (e *Engine) tellPacer(earlier time.Duration, latest *group.Request) (hasTime bool) {
	e.World.Lock()
	defer e.World.Unlock()
	e.pacer.Overran(earlier)
	if latest != nil {
		e.pacer.Ran(latest)
	}
	return e.pacer.HasTime()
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
