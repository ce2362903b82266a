package command

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/prefetch"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/tally"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Batch is what one request asks for: commands, which take effect at one instant and have one outcome.
// A lone command, a transaction and a forwarded pipeline are all batches.
type Batch struct {
	// Slot is that of all its keys, unless it Spans slots. It runs in that slot's group, which keeps its retry record.
	Slot uint16
	// Transaction makes the reply an array with a value for each command. Without it there is exactly one command.
	Transaction bool
	// Joined marks a transaction that a forwarder made of several requests. If one of its scripts is missing or passes
	// a limit, the whole batch fails, so that they can be sent apart.
	Joined bool
	// Token, if it is not zero, makes a repeat of a batch that writes get the first reply and do nothing.
	Token kv.Token
	// First says that no attempt with this token was sent before, and that this one cannot come twice.
	// If it changes nothing, it then needs no retry record.
	First bool
	// Tallies, if set, count the writes at a plain address that equal its own. It must have a token.
	Tallies *tally.Report
	// Policy is its sender's. Whoever makes the batch has checked its commands against that.
	Policy *Policy
	// Backup, if it is not zero, makes the batch part of that backup's restore.
	Backup kv.BackupID
	// Mark is the highest that its sender has seen, and once it has ended the highest that its group has. Group 0 must have issued it.
	Mark placement.Mark
	// ScriptTime is how long its scripts may run, all together. If it is zero, Attach gives it the default.
	ScriptTime time.Duration
	Blocking   Blocking
	// GivesWay makes the batch wait for keys that are claimed. Its leader sets it.
	GivesWay bool
	// Audience is for a batch that may publish. Without one, nobody has subscribed.
	Audience Audience
	// Borrowing is set by the leader of a batch that Spans slots, and Letter for a batch that another group has sent.
	Borrowing *Borrowing
	Letter    *Letter
	firstRun  time.Duration // This is a log time. It is set only if the batch may wait for several loans.

	// Every run of the batch begins from these. See Call.draw and Call.tell.
	seed         uint64
	firstCommand int32 // This is the place of its first in the Joined batch that it is a part of.
	firstTold    int64
	firstWall    int64

	waitAge     Age // It is set once the batch has had to wait for a loan.
	reservation *reservation
	embargoes   []*loan // Its reply waits for these.

	scripts     []Script
	loadedBytes int   // See CountLoaded.
	flags       Flags // Those of all the rows together.
	begun       bool  // It has been run before.
	toBeFetched bool  // Its reply will reach its sender only through its retry record.
	leftTrail   bool  // See RecordsOnlyTrails.
	isCounted   bool  // It is the repeat of a pop that could have been withdrawn.
	judgment    judgment
	blocks      bool // One of the commands asks to block.
	pops        bool // One is a pop.
	rows        []*Row
	// args has the number of each command's arguments, and then each one behind its length. Retry records hold a
	// hash of these bytes, so the encoding does not change.
	args []byte
	// A transaction may begin with so many WATCHSINCE commands, which take so many bytes of args. They add nothing to the reply.
	watches, watchBytes int32
}

// New returns a batch of one command that a node or a tool makes, in the slot of its first key. The command may be Internal.
// If it is unknown or cannot take the arguments, the batch is not WellFormed.
func New[S string | []byte](name string, args ...S) (b Batch) {
	all := [][]byte{[]byte(name)}
	for _, arg := range args {
		all = append(all, []byte(arg))
	}
	row := table[name]
	if row == nil || row.Run == nil {
		return b
	}
	keys, err := row.checkKeys(nil, all)
	if err != nil {
		return b
	}
	if len(keys) > 0 {
		b.Slot = placement.Slot(keys[0])
	}
	b.Add(row, all)
	b.Reach(keys)
	return b
}

// NewTransaction joins batches of one command each, in the slot of the first.
func NewTransaction(commands ...Batch) Batch {
	b := Batch{Transaction: true, Slot: commands[0].Slot}
	for _, c := range commands {
		for row, args := range c.Commands(new([][]byte)) {
			b.Add(row, args)
			b.Reach(row.AppendKeys(nil, args))
		}
	}
	return b
}

// Add appends a copy of a command that has been Parsed, and whose row has a Run.
func (b *Batch) Add(row *Row, args [][]byte) {
	b.flags |= row.Flags
	b.blocks = b.blocks || row.blocks != nil && row.blocks(args)
	b.pops = b.pops || row.pops
	b.rows = append(b.rows, row)
	b.args = binary.AppendUvarint(b.args, uint64(len(args)))
	b.args = append(append(b.args, byte(len(row.Name))), row.Name...)
	for _, arg := range args[1:] {
		b.args = wire.AppendBytes(b.args, arg)
	}
	if b.Transaction && row.Name == WatchSince && int(b.watches) == len(b.rows)-1 {
		b.watches, b.watchBytes = b.watches+1, int32(len(b.args))
	}
}

// Reach notes that the batch names these keys, which may lie outside its slot.
func (b *Batch) Reach(keys [][]byte) {
	if b.Database() == 0 && b.flags&Internal == 0 && slices.ContainsFunc(keys, func(key []byte) bool { return placement.Slot(key) != b.Slot }) {
		b.Span()
	}
}

// Span notes that the batch has keys outside its slot.
func (b *Batch) Span() { b.flags |= Spans }

// Spans reports whether it has.
func (b *Batch) Spans() bool { return b.flags&Spans != 0 && b.Database() == 0 }

// Slots yields the batch's own slot, and then that of each key.
func (b *Batch) Slots() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		if !yield(b.Slot) {
			return
		}
		for row, args := range b.Commands(new([][]byte)) {
			for _, key := range row.AppendKeys(nil, args) {
				if !yield(b.Database().Slot(key)) {
					return
				}
			}
		}
	}
}

// Commands yields each command's row and arguments. It keeps those in scratch, where they are valid until the next.
func (b *Batch) Commands(scratch *[][]byte) iter.Seq2[*Row, [][]byte] {
	return decodeCommands(b.rows, b.args, scratch)
}

func (b *Batch) afterWatches(scratch *[][]byte) iter.Seq2[*Row, [][]byte] {
	return decodeCommands(b.rows[b.watches:], b.args[b.watchBytes:], scratch)
}

// emptied is for reusing a list of words. One that stayed behind its end would keep a whole command alive.
func emptied(words [][]byte) [][]byte {
	clear(words)
	return words[:0]
}

func decodeCommands(rows []*Row, args []byte, scratch *[][]byte) iter.Seq2[*Row, [][]byte] {
	return func(yield func(*Row, [][]byte) bool) {
		rest := args
		for _, row := range rows {
			*scratch, rest = cutArgs(rest, emptied(*scratch))
			if !yield(row, *scratch) {
				return
			}
		}
	}
}

// cutArgs appends the arguments of the first command that Add has encoded. It is several times as fast as a Decoder, which must expect anything.
func cutArgs(encoded []byte, args [][]byte) (_ [][]byte, rest []byte) {
	count, at := numberAt(encoded, 0)
	for range count {
		length, start := numberAt(encoded, at)
		at = start + length
		args = append(args, encoded[start:at:at])
	}
	return args, encoded[at:]
}

// firstArgument is for a batch whose first command has one after its name.
func (b *Batch) firstArgument() []byte {
	_, at := numberAt(b.args, 0)
	nameBytes, at := numberAt(b.args, at)
	length, at := numberAt(b.args, at+nameBytes)
	return b.args[at : at+length]
}

func numberAt(b []byte, at int) (n, next int) {
	for shift := 0; ; shift += 7 {
		c := b[at]
		if n, at = n|int(c&0x7f)<<shift, at+1; c < 0x80 {
			return n, at
		}
	}
}

// WellFormed reports whether the batch can be run.
func (b *Batch) WellFormed() bool { return b.Transaction || len(b.rows) == 1 }

// Flags returns those of all its commands together.
func (b *Batch) Flags() Flags { return b.flags }

// Writes reports whether the batch may have effects.
func (b *Batch) Writes() bool { return b.flags&Write != 0 }

// Stateless reports whether the batch looks at no data.
func (b *Batch) Stateless() bool { return b.flags&(Read|Write) == 0 }

// WholeGroup reports whether the batch is a command with that flag.
func (b *Batch) WholeGroup() bool { return b.flags&WholeGroup != 0 }

// HasToken reports whether the batch is to run only once. One that only reads may as well run again.
func (b *Batch) HasToken() bool { return b.Writes() && b.Token != kv.Token{} }

// Rows returns those of its commands. The caller must not change them.
func (b *Batch) Rows() []*Row { return b.rows }

// Len returns the number of its commands.
func (b *Batch) Len() int { return len(b.rows) }

// Bytes returns their size.
func (b *Batch) Bytes() int { return len(b.args) + b.loadedBytes + len(b.rows)*pointerBytes }

// HeldBytes returns the size of its buffers.
func (b *Batch) HeldBytes() int { return cap(b.args) + (cap(b.rows)+2*cap(b.scripts))*pointerBytes }

const pointerBytes = 8

// Warm asks for its arguments, and the place for the next, to be brought into the processor's cache.
func (b *Batch) Warm() { prefetch.Start(b.args[:0:min(len(b.args)+1, cap(b.args))]) }

// CountLoaded adds the source of a SCRIPT LOAD to the batch's Bytes. The batch has only its SHA, but a forwarder sends the source each time.
func (b *Batch) CountLoaded(source []byte) { b.loadedBytes += len(source) }

// DropScripts is for a batch that will not run again.
func (b *Batch) DropScripts() {
	clear(b.scripts)
	b.scripts = b.scripts[:0]
}

// Copy returns a batch that asks for the same, and shares no buffer with this one. It has no place in any line for keys.
func (b *Batch) Copy() Batch {
	c := *b
	c.rows, c.args, c.scripts = slices.Clone(b.rows), slices.Clone(b.args), slices.Clone(b.scripts)
	c.reservation, c.embargoes = nil, nil
	return c
}

// TakeBuffers is for a batch that will not be used again.
func (b *Batch) TakeBuffers() (rows []*Row, args []byte, scripts []Script) {
	b.DropScripts()
	return b.rows[:0], b.args[:0], b.scripts
}

// Reuse gives an empty batch some empty buffers, which it keeps for as long as its commands fit.
func (b *Batch) Reuse(rows []*Row, args []byte, scripts []Script) {
	b.rows, b.args, b.scripts = rows, args, scripts
}

// Empty leaves the batch nothing but its buffers.
func (b *Batch) Empty() {
	rows, args, scripts := b.TakeBuffers()
	*b = Batch{}
	b.Reuse(rows, args, scripts)
}
