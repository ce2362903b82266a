package group

import "github.com/harrowgate/tappet/internal/base/prefetch"

// A request is made on one core, run on another, and replied to on the first again. Each time, a dozen
// cache lines must follow it. Whoever goes through a list asks for them this many requests ahead.
const warmAhead = 8

// WarmToRun is to be called before each request of a list is run. It has no effect but on the processor's cache.
func WarmToRun(requests []*Request, next int) {
	if req := warm(requests, next); req != nil {
		req.Batch.Warm()
		req.Reply.Warm()
		prefetch.Value(req.store)
	}
}

func warmToDeliver(requests []*Request, next int) {
	if req := warm(requests, next); req != nil {
		req.WarmToReply()
	}
}

// WarmToReply asks for what the connection needs in order to reply to a request that has ended.
func (req *Request) WarmToReply() {
	req.Reply.Warm()
	prefetch.Value(req.stream)
}

// warm asks for a request that is far ahead. It returns a nearer one, which has arrived by now, so that its pointers can be followed.
func warm(requests []*Request, next int) *Request {
	if i := next + 2*warmAhead; i < len(requests) {
		prefetch.Value(requests[i])
	}
	if i := next + warmAhead; i < len(requests) {
		return requests[i]
	}
	return nil
}
