package load

import (
	"iter"
	"runtime"
	"sync"
)

// A coroutine runs code that blocks, such as a desk's calls, within whichever goroutine resumes it.
// A goroutine for each write would cost two hand-overs between threads, and a stack to grow.
type coroutine struct {
	next func() (ended, _ bool)
	*frame
}

// A frame is all that an unused coroutine refers to, so that the collector can take it from the pool.
type frame struct {
	task  func()
	yield func(ended bool) bool
}

var coroutines = sync.Pool{New: func() any {
	f := new(frame)
	next, stop := iter.Pull(func(yield func(bool) bool) {
		f.yield = yield
		for wanted := true; wanted; wanted = yield(true) {
			f.task()
			f.task = nil
		}
	})
	co := &coroutine{next, f}
	runtime.AddCleanup(co, func(stop func()) { stop() }, stop)
	return co
}}

// newCoroutine returns one that has yet to begin its task.
func newCoroutine(task func()) *coroutine {
	co := coroutines.Get().(*coroutine)
	co.task = task
	return co
}

// resume runs the task until it pauses or ends. Once it has ended, co must not be used again.
func (co *coroutine) resume() (ended bool) {
	if ended, _ = co.next(); ended {
		coroutines.Put(co)
	}
	return ended
}

// pause is for the task to call.
func (co *coroutine) pause() { co.yield(false) }
