package command

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/tally"
	"github.com/harrowgate/tappet/internal/wire"
)

// This file is the leader's part of the rule in package tally.

// Each of these takes a tally.Report, which may be about any of the group's slots. They change only the records that the group has, in slots that it serves.
const (
	SettleTallies = "tallies-settled"
	SpendTallies  = "tallies-spent" // It also takes the rivals, from tally.AppendRivals.
)

func init() {
	register(
		Row{Name: SettleTallies, Arity: 2, Flags: Write | Internal, Run: func(c *Call, args [][]byte) error {
			return c.changeTallies(args[1], (*tally.Record).Enter)
		}},
		Row{Name: SpendTallies, Arity: 3, Flags: Write | Internal, Run: func(c *Call, args [][]byte) error {
			rivals := tally.DecodeRivals(args[2])
			return c.changeTallies(args[1], func(r *tally.Record, _ *tally.Report, t tally.Tally) { r.Spend(rivals, t.Count) })
		}},
	)
}

// AppendTallies appends what comes before the Encoded commands of a batch that has tallies. No command begins with 0.
func AppendTallies(out []byte, r *tally.Report) []byte {
	return wire.AppendBytes(append(out, 0), r.Append(nil))
}

// cutTallies takes those from the start of a batch, if it has any.
func (b *Batch) cutTallies(encoded []byte) (commands []byte, ok bool) {
	if len(encoded) == 0 || encoded[0] != 0 {
		return encoded, true
	}
	d := wire.NewDecoder(encoded[1:])
	report, ok := tally.Decode(d.Bytes())
	b.Tallies = &report
	return d.Rest(), ok
}

// A judgment is what a leader makes of a batch's tallies before it runs that.
type judgment uint8

const (
	untallied  judgment = iota // It has none that are yet to be logged.
	tallied                    // Any of its writes may change something.
	beginsIdle                 // The first would change nothing.
)

// judge is for the running batch. One that was put off is judged afresh if its idle write would now change something.
func (c *Call) judge(d *kv.Draft, scratch *[][]byte) judgment {
	t := c.Batch.Tallies
	switch {
	case t == nil || !c.level.HasTallies():
		return untallied
	case wasPutOff(d, t):
		if t.WasIdle && !c.firstAddsNothing(scratch) {
			return tallied
		}
		return untallied
	case c.firstAddsNothing(scratch):
		return beginsIdle
	}
	return tallied
}

// firstAddsNothing reports whether the batch's first tally is for one SADD alone, at its start, all of whose members are there.
// It leaves out database 0. A long pipeline is spread over many batches there, and all of its start must be refused to stand for the rest.
func (c *Call) firstAddsNothing(scratch *[][]byte) bool {
	b := c.Batch
	if b.Database() == 0 || len(b.rows) == 0 || b.rows[0].Name != "sadd" || len(b.Tallies.Tallies) != len(b.rows) {
		return false
	}
	*scratch, _ = cutArgs(b.args, emptied(*scratch))
	key, members := (*scratch)[1], (*scratch)[2:]
	v, _, present := c.Tx.Get(key)
	return present && v.Type == kv.Set && !slices.ContainsFunc(members, func(member []byte) bool {
		_, has := c.Tx.Elements(key).Get(dictionary{collection{c: c}}.nameOf(member))
		return !has
	})
}

// wasPutOff reports whether the log has the entry that put a report's batch off. A change of leader may have dropped that, and its rivals' words then count for nothing.
func wasPutOff(d *kv.Draft, r *tally.Report) (found bool) {
	if r.After != (tally.Token{}) {
		_, found = d.Recall(r.After)
	}
	return found
}

// putsOff is for a batch that is not untallied. It reports whether that must not run yet, and if so gives it that reply.
func (c *Call) putsOff(d *kv.Draft, agreed int64, r *Reply) bool {
	b := c.Batch
	var rivals []tally.Contender
	isPutOff := agreed-b.Tallies.SeenAt > tally.FreshFor.Milliseconds()
	for i, t := range b.Tallies.Tallies {
		// The copy of a write that has added a member would add none, and its reply would say so.
		if record := c.loadTally(d, tally.Key{Slot: b.Slot, Hash: t.Hash}); !b.isIdle(i) || !record.IsIdle() {
			isPutOff = record.Contests(b.Tallies.Of, &rivals) || isPutOff
		}
	}
	if isPutOff {
		r.Fail(tally.PutOff(b.Tallies.Of, b.Token, b.isIdle(0), rivals))
	}
	return isPutOff
}

// isIdle takes the place of a tally.
func (b *Batch) isIdle(i int) bool { return i == 0 && b.judgment == beginsIdle }

// enterTallies is for such a batch even if it changes nothing, since its original may be yet to arrive.
func (c *Call) enterTallies(d *kv.Draft) {
	b := c.Batch
	for i, t := range b.Tallies.Tallies {
		t.Slot = b.Slot
		record := c.loadTally(d, t.Key)
		if record.Enter(b.Tallies, t); !b.isIdle(i) {
			record.NoteChange(b.Tallies, t)
		}
		c.storeTally(d, t.Key)
	}
}

func (c *Call) changeTallies(encoded []byte, change func(*tally.Record, *tally.Report, tally.Tally)) error {
	report, ok := tally.Decode(encoded)
	if !ok {
		return ErrSyntax
	}
	if report.After != (tally.Token{}) && !wasPutOff(c.draft, &report) {
		report.Tallies = nil
	}
	for _, t := range report.Tallies {
		if record := c.loadTally(c.draft, t.Key); record.Exists() && c.draft.Tx(t.Slot).Serves() {
			change(record, &report, t)
			c.storeTally(c.draft, t.Key)
		}
	}
	c.Reply.OK()
	return nil
}

// loadTally returns a record that is valid until the next call.
func (c *Call) loadTally(d *kv.Draft, key tally.Key) *tally.Record {
	stored, _ := d.Recall(kv.TallyToken(key.Slot, key.Hash))
	c.tally.Load(stored.Small, c.wall)
	return &c.tally
}

// storeTally logs the record that was loaded last.
func (c *Call) storeTally(d *kv.Draft, key tally.Key) {
	var room [64]byte
	stored, life := c.tally.Append(room[:0])
	d.Remember(kv.Record{Token: kv.TallyToken(key.Slot, key.Hash), Slot: key.Slot, Expiry: kv.MillisUp(d.Now() + life), Reply: kv.Value{Small: stored}})
}
