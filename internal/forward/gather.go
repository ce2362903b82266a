package forward

import (
	"context"
	"iter"

	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/resp"
)

// askLeaders is dispatch.AskLeaders for the given user. It yields nothing if the cluster cannot be reached by ctx's deadline.
func (l *Logins) askLeaders(ctx context.Context, who front.Credentials, words ...string) iter.Seq[resp.Value] {
	deadline, _ := ctx.Deadline()
	c, err := l.await(who, deadline)
	if err != nil {
		return func(func(resp.Value) bool) {}
	}
	return c.AskLeaders(ctx, words...)
}
