package check

import (
	"context"
	"strings"
	"time"
)

// FollowEagerly checks at every watermark, and commits from the first line on.
func FollowEagerly(ctx context.Context, stream string, options Options, hindsight time.Duration) (Result, error) {
	return follow(ctx, "stream", strings.NewReader(stream), options, pace{hindsight: hindsight, appends: strings.Contains(stream, "append")})
}
