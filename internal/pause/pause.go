// Package pause is the one way to sleep that ends with a context.
package pause

import (
	"context"
	"time"
)

// For reports whether the time passed before ctx ended.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Until reports whether the time came before ctx ended.
func Until(ctx context.Context, at time.Time) bool { return For(ctx, time.Until(at)) }
