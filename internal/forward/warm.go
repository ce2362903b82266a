package forward

import "github.com/harrowgate/tappet/internal/base/prefetch"

// A stream comes back from another thread, and its request has long left the cache. So warmToSettle asks
// the processor for what the next few streams will need, one level of pointers at a time.
func warmToSettle(next []*stream) {
	if len(next) > 6 {
		prefetch.Value(next[6])
	}
	if len(next) > 4 {
		prefetch.Start(next[4].Queue[:1:1])
		next[4].batch.Reply.Warm()
	}
	if len(next) > 2 {
		prefetch.Value(next[2].Queue[0].Request)
	}
	if len(next) > 1 {
		next[1].Queue[0].Reply.Warm()
	}
}
