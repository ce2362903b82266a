package check

import (
	"context"
	"os"
	"strings"
	"time"

	"github.com/harrowgate/tappet/history"
)

// FollowEagerly checks at every watermark, and commits from the first line on.
func FollowEagerly(ctx context.Context, stream string, options Options, hindsight time.Duration) (Result, error) {
	return follow(ctx, "stream", strings.NewReader(stream), options, pace{hindsight: hindsight, appends: strings.Contains(stream, "append")})
}

// ReadFile returns a whole history that fits in memory.
func ReadFile(path string) (ops []history.Op, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for b, err := range blocks(path, file, 1<<20) {
		if err != nil {
			return nil, err
		}
		for entry, err := range b.entries {
			if err != nil {
				return nil, err
			} else if entry.Op != nil {
				ops = append(ops, entry.Op.Clone())
			}
		}
	}
	return ops, nil
}
