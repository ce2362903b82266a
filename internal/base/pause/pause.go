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

var epoch = time.Now()

// Beat returns the next instant that is a whole number of periods from the
// process's start. Work that recurs should wait for one: each instant at which
// any timer ends costs an idle process about eight thread wake-ups.
func Beat(period time.Duration) time.Time {
	now := time.Now()
	past := (now.Sub(epoch)%period + period) % period // a test's clock may be before the epoch
	return now.Add(period - past)
}
