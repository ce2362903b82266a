package client

import (
	"context"
	"iter"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// Scan yields the keys of the whole cluster that match a Redis pattern, in no particular order. A key that is present
// throughout comes exactly once, even if nodes fail or leaders move meanwhile. If a step gets no answer in time, Scan yields the error and stops.
//
// A pattern with a tag before its first wildcard, such as "{train:12}:seat:*", reads only that tag's slot.
func (c *Client) Scan(ctx context.Context, pattern string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		first, last := placement.PatternSlots([]byte(pattern))
		for keys, err := range c.core().Scan(ctx, pattern, first, last) {
			if said, isReply := err.(resp.ServerError); isReply {
				err = CommandError(said)
			}
			if err != nil {
				yield("", err)
				return
			}
			for _, key := range keys {
				if !yield(key, nil) {
					return
				}
			}
		}
	}
}
