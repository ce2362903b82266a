package backup

import (
	"context"
	"strconv"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A batch of a restore is sent once it has this much. Each key is an item, and so is each element of a collection.
const (
	batchBytesMax = 256 << 10
	batchItemsMax = 4096
	// An op is ended once it has this much, so that a batch can be sent in parts if it must.
	opBytesMax = 16 << 10
)

// write deals out one old group's keys, of the wanted slots, to the new groups.
func (t *target) write(ctx context.Context, state *kv.State, wanted func(slot uint16) bool) error {
	chosen := make([]bool, kv.Slots)
	for tx := range state.Used() {
		chosen[tx.Slot()] = t.backup.latest.Has(tx.Slot(), tx.Tenure()) && wanted(tx.Slot())
	}
	fillers := make([]filler, 1+t.groups)
	for g := range fillers {
		fillers[g].send = func(ops []op) error { return t.step(ctx, placement.GroupID(g), ops...) }
	}
	if err := t.eachFed(state, chosen, fillers, t.fillFeeds); err != nil {
		return err
	}
	for item := range state.All() {
		if !chosen[item.Slot] {
			continue
		}
		if err := fillers[t.slots.GroupOf(item.Slot)].add(state, item); err != nil {
			return err
		}
	}
	if err := flushAll(fillers); err != nil {
		return err
	}
	return t.eachFed(state, chosen, fillers, renewFeeds)
}

// fillFeeds sends no later form than the cluster's level allows, since its nodes may be of an earlier release.
func (t *target) fillFeeds(d kv.Declarations) op {
	return op{Name: command.FillFeeds, Args: [][]byte{d.AtLevel(t.level).Encode()}}
}

func renewFeeds(d kv.Declarations) op { return opOf(command.RenewFeeds, int64(d.Era)) }

// eachFed sends an op for each slot that has feeds, or a tally of deleted ones.
func (t *target) eachFed(state *kv.State, chosen []bool, fillers []filler, opFor func(kv.Declarations) op) error {
	for tx := range state.Used() {
		declared := tx.Declarations()
		if len(declared.Feeds) == 0 && declared.EraSum == 0 || !chosen[tx.Slot()] {
			continue
		}
		f, o := &fillers[t.slots.GroupOf(tx.Slot())], opFor(declared)
		f.begin(o.Name, tx.Slot())
		f.extend(o.Args...)
		if err := f.flushIfFull(); err != nil {
			return err
		}
	}
	return flushAll(fillers)
}

func flushAll(fillers []filler) error {
	for g := range fillers {
		if err := fillers[g].flush(); err != nil {
			return err
		}
	}
	return nil
}

// A filler gathers keys for one group, and sends them a batch at a time.
type filler struct {
	send         func([]op) error
	ops          []op
	items, bytes int
	opBegan      int // how many bytes came before the last op
}

func (f *filler) add(state *kv.State, item kv.Item) error {
	if item.Type != kv.String {
		return f.addCollection(item, state.Tx(item.Slot).Elements(item.Key))
	}
	if last := len(f.ops) - 1; last < 0 || f.ops[last].Name != command.Fill || f.ops[last].Slot != item.Slot || f.opIsFull() {
		f.begin(command.Fill, item.Slot)
	}
	f.extend(item.Key, item.Value, decimal(item.MillisLeft))
	return f.flushIfFull()
}

// addCollection spreads a large collection over many batches.
func (f *filler) addCollection(item kv.Item, elements kv.Elements) error {
	begin := func() {
		f.begin(command.FillCollection, item.Slot)
		f.extend(item.Key, decimal(int64(item.Type)), decimal(item.MillisLeft))
	}
	begin()
	for name, value := range elements.All() {
		if len(f.ops) == 0 || f.opIsFull() {
			begin()
		}
		f.extend(name, value)
		f.bytes += len(item.Key) // The log repeats the key for each element.
		if err := f.flushIfFull(); err != nil {
			return err
		}
	}
	return f.flushIfFull()
}

func (f *filler) begin(name string, slot uint16) {
	f.ops, f.opBegan = append(f.ops, op{Name: name, Slot: slot}), f.bytes
}

func (f *filler) opIsFull() bool { return f.bytes-f.opBegan >= opBytesMax }

// extend adds an item to the last op.
func (f *filler) extend(args ...[]byte) {
	last := &f.ops[len(f.ops)-1]
	last.Args = append(last.Args, args...)
	f.items++
	for _, arg := range args {
		f.bytes += len(arg)
	}
}

func (f *filler) flushIfFull() error {
	if f.items < batchItemsMax && f.bytes < batchBytesMax {
		return nil
	}
	return f.flush()
}

func (f *filler) flush() error {
	if len(f.ops) == 0 {
		return nil
	}
	ops := f.ops
	*f = filler{send: f.send}
	return f.send(ops)
}

func decimal(n int64) []byte { return strconv.AppendInt(nil, n, 10) }
