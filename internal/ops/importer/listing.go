package importer

import (
	"context"
	"fmt"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/resp"
)

// A listing yields a shard's keys. It ends after an error.
type listing = iter.Seq2[listed, error]

type listed struct {
	key      string
	isString bool // If this is set, it was one a moment ago. Otherwise its type is not known.
}

// scan lists a store. With findStrings it asks for each page again, for the strings alone, which costs a Redis a fifth of what TYPE would.
// The first page is asked for once, since most small databases have no other.
func scan(ctx context.Context, s store, findStrings bool) listing {
	return func(yield func(listed, error) bool) {
		for cursor, more := "0", true; more; more = cursor != "0" {
			commands := []words{{"SCAN", cursor, "COUNT", "1000"}}
			if findStrings && cursor != "0" {
				commands = append(commands, words{"SCAN", cursor, "COUNT", "1000", "TYPE", "string"})
			}
			replies, err := s.do(ctx, "", commands...)
			var strings []resp.Value
			if len(replies) > 1 {
				findStrings = replies[1].Kind != resp.Error // Redis 5 lacks the option.
				replies, strings = replies[:1], item(replies[1], 1).Items
			}
			if err := firstError(replies, err); err != nil {
				yield(listed{}, fmt.Errorf("cannot list the keys: %w", err))
				return
			}
			cursor = item(replies[0], 0).Text
			for _, key := range item(replies[0], 1).Items {
				isString := len(strings) > 0 && strings[0].Text == key.Text
				if isString {
					strings = strings[1:]
				}
				if !yield(listed{key.Text, isString}, nil) {
					return
				}
			}
		}
	}
}

// scansAtOnce is the number of ranges of a Tappet's slots that are listed side by side.
const scansAtOnce = 8

// scanSlots lists a Tappet's database 0.
func scanSlots(ctx context.Context, c *dispatch.Client) listing {
	return func(yield func(listed, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		scans, ctx := errgroup.WithContext(ctx)
		pages := make(chan []string, scansAtOnce)
		for i := range uint16(scansAtOnce) {
			const slots = placement.Slots / scansAtOnce
			scans.Go(func() error {
				for page, err := range c.Scan(ctx, "*", i*slots, (i+1)*slots-1) {
					if err != nil {
						return err
					}
					select {
					case pages <- page:
					case <-ctx.Done():
						return context.Cause(ctx)
					}
				}
				return nil
			})
		}
		var failure error
		go func() {
			failure = scans.Wait()
			close(pages)
		}()
		for page := range pages {
			for _, key := range page {
				if !yield(listed{key: key}, nil) {
					return
				}
			}
		}
		if failure != nil {
			yield(listed{}, failure)
		}
	}
}
