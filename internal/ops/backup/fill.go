package backup

import (
	"cmp"
	"context"
	"strconv"

	"golang.org/x/sync/errgroup"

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
	sending, ctx := errgroup.WithContext(ctx)
	fillers := make([]filler, (1+t.groups)*lanes)
	for i := range fillers {
		fillers[i].send = t.newLane(ctx, sending, placement.GroupID(i/lanes))
	}
	err := t.deal(state, chosen, fillers)
	return cmp.Or(sending.Wait(), err)
}

// lanes is the number of an old group's batches that may be on their way to one new group. A batch spends most of its time
// in steps that follow each other: it is encoded, decoded, run and synced. Each slot keeps to one lane, and so stays in order.
const lanes = 4

// newLane returns a function that sends a batch in the background, once its last has arrived. It fails if any lane has.
func (t *target) newLane(ctx context.Context, sending *errgroup.Group, group placement.GroupID) func([]op) error {
	busy := make(chan struct{}, 1)
	return func(ops []op) error {
		select {
		case busy <- struct{}{}:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		leave := t.window.enter()
		sending.Go(func() error {
			defer leave()
			err := t.step(ctx, group, ops...)
			if err == nil {
				<-busy
			}
			return err
		})
		return nil
	}
}

func (t *target) fillerOf(fillers []filler, slot uint16) *filler {
	return &fillers[int(t.slots.GroupOf(slot))*lanes+int(slot%lanes)]
}

func (t *target) deal(state *kv.State, chosen []bool, fillers []filler) error {
	if err := t.eachFed(state, chosen, fillers, t.fillFeeds); err != nil {
		return err
	}
	for item := range state.All() {
		if !chosen[item.Slot] {
			continue
		}
		if err := t.fillerOf(fillers, item.Slot).add(state, item); err != nil {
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
		f, o := t.fillerOf(fillers, tx.Slot()), opFor(declared)
		f.begin(o.Name, tx.Slot())
		f.extend(o.Args...)
		if err := f.flushIfFull(); err != nil {
			return err
		}
	}
	return flushAll(fillers)
}

func flushAll(fillers []filler) error {
	for i := range fillers {
		if err := fillers[i].flush(); err != nil {
			return err
		}
	}
	return nil
}

// A filler gathers keys for one lane, and sends them a batch at a time.
type filler struct {
	send         func([]op) error
	ops          []op
	items, bytes int
	opBegan      int // how many bytes came before the last op
}

func (f *filler) add(state *kv.State, item kv.Item) error {
	if item.Type == kv.TimedHash && item.MillisLeft >= 0 {
		return f.addFields(state, item)
	} else if item.Type == kv.TimedHash { // It has no fields left, and comes only for its feed to report that.
		item.Type = kv.Hash
	}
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

// addFields is addCollection for a hash whose fields have lives. Like a key, one that has lapsed is sent with a negative life.
func (f *filler) addFields(state *kv.State, item kv.Item) error {
	begun := false
	for field := range state.Tx(item.Slot).Fields(item.Key).All() {
		if !begun || len(f.ops) == 0 || f.opIsFull() {
			f.begin(command.FillFields, item.Slot)
			f.extend(item.Key, decimal(item.MillisLeft))
			begun = true
		}
		life := field.Expiry - state.Now().Milliseconds()
		if field.Expiry == kv.Never {
			life = 0
		} else if field.Lapsed {
			life = -1
		}
		f.extend(field.Name, field.Value, decimal(life))
		f.items, f.bytes = f.items+2, f.bytes+2*len(item.Key) // A deadline takes two more elements, and another effect.
		if err := f.flushIfFull(); err != nil {
			return err
		}
	}
	return nil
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
