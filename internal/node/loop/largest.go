package loop

import (
	"context"

	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Largest returns up to so many of the largest keys of each group that the node leads.
func (l *Loop) Largest(ctx context.Context, count int) ([]kv.LargeKey, error) {
	var keys []kv.LargeKey
	if err := l.await(ctx, func(e *engine.Engine) {
		for id := range placement.GroupID(len(e.Map.Groups)) {
			if g := e.Group(id); g != nil && id != placement.Meta && g.Replica().Serving() {
				keys = append(keys, g.State().Largest(count)...)
			}
		}
	}); err != nil {
		return nil, err
	}
	return keys, nil
}
