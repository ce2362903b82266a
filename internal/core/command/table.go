// Package command says what each command does. A command is one Row of a table and one function, which reads and writes
// a slot through a kv.Tx and builds a typed reply. Each family of commands has a file that registers its rows.
//
// A request is a Batch of commands, which a Runner runs at one instant. Only a leader does so, and only the
// effects are logged, so a new command needs no new format. The package has no I/O and no clock.
package command

import (
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Row describes one command. Routing, permissions, tokens, transactions and COMMAND all follow from it.
type Row struct {
	Name  string // It is in lower case.
	Arity int    // As in Redis, this is the number of words with the name, or if it is negative the least number.
	Flags Flags
	Keys  KeyRange
	// FindKeys, if set, is used in place of Keys where the arguments say which of them are keys. It appends to keys, and
	// adds none if the arguments are wrong. Clients still go by Keys, which then names the first key alone.
	FindKeys func(keys, args [][]byte) [][]byte
	// Run adds exactly one value to c.Reply, or returns the error that is to be the reply. In that case whatever it has changed
	// or added is undone. The arguments begin with the name, and fit Arity. Commands that only steer a connection have no Run.
	Run func(c *Call, args [][]byte) error
	// Number is an index by which to count the command. Package front gives it out.
	Number int

	// findToken, if set, returns the index of the option ONCE, or 0 if the arguments lack it.
	findToken func(args [][]byte) int
	// blocks, if set, reports whether the arguments ask the command to wait if it finds nothing.
	blocks func(args [][]byte) bool
	// pops marks a command whose reply is the only copy of the items that it takes. See give_back.go.
	pops bool
	// subcommands, if set, has a row for each word that may come second.
	subcommands map[string]*Row
}

// A function is the Run of a row.
type function = func(c *Call, args [][]byte) error

// Flags say what a command needs. One with neither Read nor Write looks at no data, so any node can answer it.
type Flags uint16

const (
	Read     Flags = 1 << iota // It reads data, and changes none.
	Write                      // It may change data.
	Admin                      // Only an administrator may send it.
	NoScript                   // A script may not call it.
	// WholeGroup marks a command about the group and not about a slot. It sees only what is committed, so it waits until
	// nothing uncommitted could matter to it, and it is always alone in its batch.
	WholeGroup
	// Restores marks a command that runs only as part of a restore.
	Restores
	// Scripted marks a command that names scripts. The connection attaches those to the batch.
	Scripted
	// Dated marks a command that always shows Unix times, stores them or compares them. It is refused while the time is disputed.
	// A new id in a stream need only be later than the last, so it does not count.
	Dated
	// Internal marks a command that only nodes and their tools send. Clients cannot name it.
	Internal
	// Watches marks a command about the watches of a transaction. It sees what the leader has decided, as a write does.
	Watches
	// AnySlot marks a command that runs whether or not its group owns the batch's slot.
	AnySlot
	// HandsOff marks a Step of a handoff. A restore does not keep it out, since slots that have been given must arrive.
	HandsOff
	// Publishes marks a command whose first argument is a channel that it sends a message to.
	Publishes
	// Lends marks the command of a Letter.
	Lends
	// Spans marks no command, but a batch that has keys outside its slot.
	Spans
)

// A KeyRange says which arguments are keys. Last counts from the end if it is negative. The zero value means none.
type KeyRange struct{ First, Last, Step int }

var (
	oneKey    = KeyRange{1, 1, 1}
	secondKey = KeyRange{2, 2, 1}
	twoKeys   = KeyRange{1, 2, 1}
	allKeys   = KeyRange{1, -1, 1}
	keyPairs  = KeyRange{1, -1, 2}
)

// countedKeys is a FindKeys for keys that follow their number, which is the argument at the given index.
func countedKeys(at, step int) func(keys, args [][]byte) [][]byte {
	return func(keys, args [][]byte) [][]byte {
		counted, _, _ := cutCounted(args[at:], step)
		for i := 0; i < len(counted); i += step {
			keys = append(keys, counted[i])
		}
		return keys
	}
}

// cutCounted takes a positive number from the front of args, and then so many runs of step arguments.
func cutCounted(args [][]byte, step int) (counted, rest [][]byte, err error) {
	n, ok := wire.ParseInt(args[0])
	args = args[1:]
	if !ok || n < 1 || n > math.MaxInt32 {
		return nil, nil, errKeyCount
	}
	if int(n) > len(args)/step {
		return nil, nil, ErrSyntax
	}
	return args[:int(n)*step], args[int(n)*step:], nil
}

var table = map[string]*Row{}

func register(rows ...Row) {
	for _, row := range rows {
		table[row.Name] = &row
	}
}

// Lookup returns the row of a command that clients may name, in any case, or nil.
func Lookup(name []byte) *Row {
	var w Word
	if row := table[string(w.Of(name))]; row != nil && row.Flags&Internal == 0 {
		return row
	}
	return nil
}

// Rows yields every row that Lookup knows, in order of name.
func Rows() iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		for _, name := range slices.Sorted(maps.Keys(table)) {
			if row := table[name]; row.Flags&Internal == 0 && !yield(row) {
				return
			}
		}
	}
}

// AppendKeys appends the keys among args, which must fit the row's Arity.
func (r *Row) AppendKeys(keys, args [][]byte) [][]byte {
	if r.FindKeys != nil {
		return r.FindKeys(keys, args)
	}
	last := r.Keys.Last
	if last < 0 {
		last += len(args)
	}
	for i := r.Keys.First; 0 < i && i <= last; i += r.Keys.Step {
		keys = append(keys, args[i])
	}
	return keys
}

func (r *Row) checkArity(args [][]byte) error {
	if len(args) == r.Arity || r.Arity < 0 && len(args) >= -r.Arity {
		return r.checkSubcommand(args)
	}
	return ErrArity(r.Name)
}

// checkKeys appends the keys among args, unless Run could not take the arguments.
func (r *Row) checkKeys(keys, args [][]byte) ([][]byte, error) {
	if err := r.checkArity(args); err != nil {
		return keys, err
	}
	keys = r.AppendKeys(keys, args)
	if longerThan(kv.KeyBytesMax, keys) {
		return keys, errKeySize
	}
	return keys, nil
}

func longerThan(bytes int, args [][]byte) bool {
	return slices.ContainsFunc(args, func(arg []byte) bool { return len(arg) > bytes })
}

// A Word holds the name of a command or of an option in lower case, without allocating.
type Word [24]byte

// Of returns arg in lower case, or nothing if it is too long to be a name.
func (w *Word) Of(arg []byte) []byte {
	if len(arg) > len(w) {
		return nil
	}
	for i, c := range arg {
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		w[i] = c
	}
	return w[:len(arg)]
}
