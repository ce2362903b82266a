package dispatch

import (
	"context"
	"iter"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// AskLeaders puts a question that changes no key to each node that leads a group, and to the seeds. It yields their answers
// as they come, until ctx ends.
func (c *Client) AskLeaders(ctx context.Context, words ...string) iter.Seq[resp.Value] {
	return func(yield func(resp.Value) bool) {
		if c.closed.Load() {
			return
		}
		c.awaitRoutes(ctx)
		nodes := c.routes.known()
		answers := make(chan *resp.Value, len(nodes))
		for _, n := range nodes {
			n.routesLink().ask(time.Now(), func(answer *Reply, err error) {
				if err != nil {
					answers <- nil
				} else {
					answers <- new(answer.value())
				}
			}, words...)
		}
		for range nodes {
			select {
			case answer := <-answers:
				if answer != nil && !yield(*answer) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

// awaitRoutes gives a client that has been idle a moment to learn of new leaders.
func (c *Client) awaitRoutes(ctx context.Context) {
	ctx, answered := context.WithTimeout(ctx, askPatience)
	defer answered()
	c.routes.ask(time.Now(), func(*node, error) { answered() })
	<-ctx.Done()
}

// value copies a reply that came in RESP2.
func (r *Reply) value() resp.Value {
	v := resp.Value{Kind: resp.Kind(r.kind), Text: r.text, Int: r.number}
	for i := range r.items {
		v.Items = append(v.Items, r.items[i].value())
	}
	return v
}
