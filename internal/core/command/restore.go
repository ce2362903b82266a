package command

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// A group's part in a restore goes one way, and only once:
//
//	never restored --Close, if empty--> closed --Open--> restored
//
// A closed group runs its restore's commands and no others, and no other group runs those. So no client
// sees part of a backup, and a restore's write cannot undo what a client did, however late it comes.
// While the group is closed, a repeat of that write only does the same again. So it needs no retry record.

// These are the commands of a restore, whose batches name their Backup.
const (
	// Close begins a restore or goes on with it, and replies with the highest Mark.
	Close = "restore-close"
	// Fill takes a key, a value and a life, any number of times. A life is 0 for no expiry, or else
	// milliseconds from the Close, so that keys which are restored by separate commands still go together.
	Fill = "restore-fill"
	// FillCollection takes a key, its kv.Type and its life, and then the names and values of some of its elements.
	FillCollection = "restore-collection"
	// FillFields takes the key of a hash and its life, and then the name, the value and the life of some of its fields.
	FillFields = "restore-fields"
	// Mark takes a number, and records that the restore has got that far.
	Mark = "restore-mark"
	// Spend takes two Unix milliseconds. From now on, no token runs that was made between them.
	// It need not run alone, since no token runs until an Open has, and that does.
	Spend = "restore-spend"
	// Open ends a restore.
	Open = "restore-open"
)

// WasFilled replies 1 if the group has been given any backup, and otherwise 0. Release 1.0 lacks it.
const WasFilled = "restore-was-filled"

func init() {
	const restores = Write | Internal | Restores
	register(
		Row{Name: Close, Arity: 1, Flags: restores | WholeGroup | AnySlot, Run: closeGroup},
		Row{Name: Fill, Arity: -4, Flags: restores, Keys: KeyRange{1, -1, 3}, Run: fill},
		Row{Name: FillCollection, Arity: -4, Flags: restores, Keys: oneKey, Run: fillCollection},
		Row{Name: FillFields, Arity: -3, Flags: restores, Keys: oneKey, Run: fillFields},
		Row{Name: Mark, Arity: 2, Flags: restores | WholeGroup | AnySlot, Run: mark},
		Row{Name: Spend, Arity: 3, Flags: restores | AnySlot, Run: spend},
		Row{Name: WasFilled, Arity: 1, Flags: Read | Internal | WholeGroup | AnySlot, Run: wasFilled},
		Row{Name: Open, Arity: 1, Flags: restores | WholeGroup | AnySlot, Run: openGroup},
	)
}

// admit returns why the batch may not run now, or OK.
func admit(r kv.Restoration, b *Batch) Error {
	switch {
	case b.flags&HandsOff != 0:
		return OK
	case b.Backup == 0 && r.Closed:
		return Restoring
	case b.Backup == 0 && b.flags&Restores != 0, b.Backup != 0 && b.HasToken():
		return Malformed
	case b.Backup == 0:
		return OK
	case b.is(Close) && r.Backup == 0:
		return OK
	case b.is(Close) && r.Backup.IsRefill() && !r.Closed && !b.Backup.IsRefill(): // A restore that has begun must be able to end.
		return OK
	case b.Backup != r.Backup:
		return OtherBackup
	case !r.Closed:
		return Restored
	}
	return OK
}

// closeGroup checks that the group is empty in the step that closes it, so no write can come between.
func closeGroup(c *Call, _ [][]byte) error {
	r := c.Restoration()
	switch {
	case r.Closed, !c.drained(allSlots):
	case c.countGroup() > 0:
		c.Reply.Err = NotEmpty
	default:
		r = kv.Restoration{Backup: c.Batch.Backup, Closed: true, ClosedAt: kv.MillisUp(c.Now())}
		c.draft.SetRestoration(r)
	}
	c.Reply.Int(r.Progress)
	return nil
}

func wasFilled(c *Call, _ [][]byte) error {
	c.Reply.Int(int64(wire.Bit(c.Restoration().Backup != 0)))
	return nil
}

func fill(c *Call, args [][]byte) error {
	if len(args)%3 != 1 {
		return ErrArity(Fill)
	}
	for item := range slices.Chunk(args[1:], 3) {
		c.Put(item[0], item[1], c.restoredExpiry(item[2]))
	}
	c.Reply.OK()
	return nil
}

// fillCollection only ever adds to a collection, so its parts may come in any order, and more than once.
func fillCollection(c *Call, args [][]byte) error {
	key, kind, expiry := args[1], kv.Type(c.integer(args[2])), c.restoredExpiry(args[3])
	if len(args)%2 != 0 || !kind.IsCollection() || kind == kv.TimedHash {
		return ErrSyntax
	}
	if !c.has(key) {
		c.Create(key, kind, expiry)
	}
	if c.has(key) { // Otherwise its life has ended during the restore.
		x := c.collection(key, kind)
		for element := range slices.Chunk(args[4:], 2) {
			x.put(element[0], element[1])
		}
	}
	c.Reply.OK()
	return nil
}

func (c *Call) restoredExpiry(life []byte) int64 {
	millis := c.integer(life)
	if millis == 0 {
		return kv.Never
	}
	expiry := expiryAfter(c.Restoration().ClosedAt, int64(max(millis, 0)))
	if len(c.Declarations().Feeds) > 0 { // The key must arrive even if its life is over, for its expiry is then owed.
		return max(expiry, c.Now().Milliseconds()+1)
	}
	return expiry
}

func mark(c *Call, args [][]byte) error {
	progress, ok := wire.ParseInt(args[1])
	if !ok {
		return ErrNotInteger
	}
	r := c.Restoration()
	r.Progress = max(r.Progress, progress)
	c.draft.SetRestoration(r)
	c.Reply.OK()
	return nil
}

func spend(c *Call, args [][]byte) error {
	from, fromOK := wire.ParseInt(args[1])
	to, toOK := wire.ParseInt(args[2])
	if !fromOK || !toOK {
		return ErrNotInteger
	}
	c.draft.Spend(from, to)
	c.Reply.OK()
	return nil
}

func openGroup(c *Call, _ [][]byte) error {
	r := c.Restoration()
	if p := kv.Progress(r.Progress); p.Recovered() && p.Files() == 0 { // No run has given it its share since.
		c.Reply.Err = Restoring
		return nil
	}
	r.Closed, r.Progress = false, int64(kv.Opened)
	c.draft.SetRestoration(r)
	c.Reply.OK()
	return nil
}
