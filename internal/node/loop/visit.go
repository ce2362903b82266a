package loop

import (
	"context"

	"github.com/harrowgate/tappet/internal/core/engine"
)

// Visit runs a function in a turn of the engine. Requests wait meanwhile, so it must be quick. After an error it may still run.
func (l *Loop) Visit(ctx context.Context, visit func(*engine.Engine)) error {
	return l.await(ctx, visit)
}
