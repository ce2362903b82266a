package survey

import (
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// A plain address empties the groups side by side, so that a flush takes about as long as any other write.
// One that took longer could outlast its client's timeout at every try, or go on long after that client had gone.

// partsAtOnceMax bounds the parts of one command that are under way.
const partsAtOnceMax = 256

// flushKeyspace is FLUSHDB.
func flushKeyspace(space keyspace, args [][]byte) ([]byte, error) {
	if err := command.CheckFlush(args); err != nil {
		return nil, err
	}
	return resp.AppendStatus(nil, "OK"), flushFailed(space.flushWhole())
}

// FlushAll is FLUSHDB for each database that the address has.
func FlushAll(h Host, args [][]byte) ([]byte, error) {
	reply, err := FlushDB(h, args)
	if err != nil {
		return nil, err
	}
	return reply, flushFailed(sideBySide(h.Databases()-1, func(i int) error {
		flush := command.New[string]("flushdb")
		return h.Forward(&resp.Batch{Slot: placement.Database(1 + i).Slot(nil), Commands: flush.Encoded(), Writes: true})
	}))
}

// flushFailed turns the error of one step of a flush, if there is one, into that of the whole.
func flushFailed(err error) error {
	if err == nil {
		return nil
	}
	code, _, _ := strings.Cut(err.Error(), " ")
	return fmt.Errorf("UNCERTAIN one group answered %s or changed its leader, so some keys may be left; send it again", code)
}

// sideBySide begins no further part after an error.
func sideBySide(parts int, run func(part int) error) error {
	running, ctx := errgroup.WithContext(context.Background())
	running.SetLimit(partsAtOnceMax)
	for i := 0; i < parts && ctx.Err() == nil; i++ {
		running.Go(func() error { return run(i) })
	}
	return running.Wait()
}

// flushInSteps finds the ranges as it goes. One may have grown past last, into slots that another part of the flush empties.
func (c clusterKeys) flushInSteps(from, last uint16) (err error) {
	for err == nil && from <= last {
		_, from, err = c.flushUpTo(from, last)
	}
	return err
}

func (l localKeys) flushWhole() error {
	_, err := tally(keyspace.flush).sum(l)
	return err
}

func (c clusterKeys) flushWhole() error {
	ranges, err := c.ranges()
	if err != nil {
		return err
	}
	if len(ranges) < 2 {
		return c.flushInSteps(0, placement.Slots-1)
	}
	return sideBySide(len(ranges), func(i int) error {
		_, next, err := c.flushRun(ranges[i].First, ranges[i].Last+1)
		if err != nil {
			return err
		}
		return c.flushInSteps(next, ranges[i].Last)
	})
}

// ranges returns those of some node's table of slots, which may be old. It returns none if only another plain address is in reach.
func (c clusterKeys) ranges() (ranges []placement.SlotRange, _ error) {
	items, err := AskLeader(c, 0, "CLUSTER", "SLOTS")
	if err != nil && err.Error() != resp.NoClusterSupport {
		return nil, err
	}
	slots := 0
	for items.More() {
		fields := items.Next().Children()
		r := placement.SlotRange{First: uint16(items.Next().Int), Last: uint16(items.Next().Int)}
		for due := fields - 2; due > 0; due-- {
			due += items.Next().Children()
		}
		ranges, slots = append(ranges, r), slots+int(r.Last-r.First)+1
	}
	if slots != placement.Slots {
		return nil, nil
	}
	return ranges, nil
}
