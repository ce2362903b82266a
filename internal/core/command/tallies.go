package command

import (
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

// hasTallies reports whether the running batch has some that are yet to be logged.
func (c *Call) hasTallies(d *kv.Draft) bool {
	t := c.Batch.Tallies
	return t != nil && c.level.HasTallies() && !wasPutOff(d, t)
}

// wasPutOff reports whether the log has the entry that put a report's batch off. A change of leader may have dropped that, and its rivals' words then count for nothing.
func wasPutOff(d *kv.Draft, r *tally.Report) (found bool) {
	if r.After != (tally.Token{}) {
		_, found = d.Recall(r.After)
	}
	return found
}

// putsOff is for a batch that hasTallies. It reports whether that must not run yet, and if so gives it that reply.
func (c *Call) putsOff(d *kv.Draft, agreed int64, r *Reply) bool {
	b := c.Batch
	var rivals []tally.Contender
	isPutOff := agreed-b.Tallies.SeenAt > tally.FreshFor.Milliseconds()
	for _, t := range b.Tallies.Tallies {
		isPutOff = c.loadTally(d, tally.Key{Slot: b.Slot, Hash: t.Hash}).Contests(b.Tallies.Of, &rivals) || isPutOff
	}
	if isPutOff {
		r.Fail(tally.PutOff(b.Tallies.Of, b.Token, rivals))
	}
	return isPutOff
}

// enterTallies is for such a batch even if it changes nothing, since its original may be yet to arrive.
func (c *Call) enterTallies(d *kv.Draft) {
	b := c.Batch
	for _, t := range b.Tallies.Tallies {
		t.Slot = b.Slot
		c.loadTally(d, t.Key).Enter(b.Tallies, t)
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
