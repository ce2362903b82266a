package group

import "github.com/harrowgate/tappet/internal/prefetch"

// A request is made on one core, run on another, and replied to on the first again. Each time, a dozen
// cache lines must follow it. Whoever goes through a list asks for them this many requests ahead.
const warmAhead = 8

// Warm is to be called before each request of a list is used. It has no effect but on the processor's cache.
func Warm(requests []*Request, next int) {
	if i := next + 2*warmAhead; i < len(requests) {
		prefetch.Value(requests[i])
	}
	if i := next + warmAhead; i < len(requests) { // This one has arrived by now, so its pointers can be followed.
		req := requests[i]
		req.Batch.Warm()
		req.Reply.Warm()
		prefetch.Value(req.stream)
	}
}
