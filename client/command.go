package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/resp"
)

// Kind says what a command does.
type Kind uint8

// The kinds of command.
const (
	Get         Kind = iota // read Keys into Result.Saw
	Set                     // write Values to Keys
	Del                     // remove Keys; Result.N counts them, or is 1 if a condition held
	Incr                    // add By to one key; Result.N is the sum
	Expire                  // give one key a new TTL, or with none make it permanent
	TimeToLive              // Result.N is one key's milliseconds left: -1 if permanent, -2 if absent
	Other                   // run the command in Args, whatever it is; see Result.Reply
	Transaction             // run the commands in Queued at one instant; Result.Reply has an item for each
	Eval                    // run Script on Keys and Args; see Result.Reply
)

// Condition is what must hold of every key for a write to happen.
type Condition uint8

// The conditions. Set takes all of them (IfDiffers for one key only), and Del takes IfEquals.
const (
	Always Condition = iota
	IfAbsent
	IfPresent
	IfEquals
	IfDiffers
)

// A Command acts on all of its keys at one instant. It is fastest if they share a slot, which keys with the same tag do:
// {train:12}:seat:4 and {train:12}:seat:5. Otherwise the group of the first key borrows the rest.
type Command struct {
	Kind    Kind
	Keys    []string
	Values  []string // for Set, one for each key
	If      Condition
	Expect  string        // what IfEquals and IfDiffers compare with
	TTL     time.Duration // for Set and Expire, rounded up to a millisecond; 0 is for ever
	KeepTTL bool          // for Set: leave each key's expiry as it is
	By      int64         // for Incr; 0 means 1

	// These are for Other, Transaction and Eval. Keys must then begin with the first key that the words name, and a Session orders by them.
	Args   []string   // for Other: the command's name, and all of its arguments; for Eval: the script's ARGV
	Queued [][]string // for Transaction: the same for each command
	Script *Script    // for Eval
	// Database is from 0 to 15. It must be 0 unless the Kind is Other, Transaction or Eval.
	Database uint8
}

func (c *Command) writes() bool { return c.Kind != Get && c.Kind != TimeToLive }

func (c *Command) persists() bool { return c.Kind == Expire && c.TTL == 0 }

// ttlMillis rounds a positive TTL up, by a way that cannot overflow.
func (c *Command) ttlMillis() int64 { return (c.TTL - 1).Milliseconds() + 1 }

func (c *Command) increment() int64 {
	if c.By == 0 {
		return 1
	}
	return c.By
}

// check returns the slot of the first key, or what is wrong with the command.
func (c *Command) check() (slot uint16, err error) {
	switch {
	case c.Kind > Eval || c.If > IfDiffers:
		return 0, errors.New("no such kind of command or condition")
	case len(c.Keys) == 0:
		return 0, errors.New("a command needs a key")
	case len(c.Keys) > 1 && c.Kind >= Incr && !c.spelledOut():
		return 0, errors.New("Incr, Expire and TimeToLive take one key")
	case c.Kind == Other && len(c.Args) == 0:
		return 0, errors.New("a command of the kind Other needs Args")
	case c.Database >= placement.Databases || c.Database != 0 && !c.spelledOut():
		return 0, errors.New("the databases are 0 to 15, and only Other, Transaction and Eval can choose one")
	case c.Kind == Eval && c.Script == nil:
		return 0, errors.New("a command of the kind Eval needs a Script")
	case c.Kind == Set && len(c.Values) != len(c.Keys):
		return 0, fmt.Errorf("%d keys need as many values, not %d", len(c.Keys), len(c.Values))
	case c.If != Always && c.Kind != Set && (c.Kind != Del || c.If != IfEquals):
		return 0, errors.New("only Set takes every condition, and Del takes IfEquals")
	case c.TTL < 0 || c.TTL > 0 && c.KeepTTL:
		return 0, errors.New("a TTL must be positive, and cannot go with KeepTTL")
	}
	return placement.Slot([]byte(c.routingKey())), nil
}

// routingKey returns a key of the slot whose leader takes the command.
func (c *Command) routingKey() string {
	if c.Database == 0 {
		return c.Keys[0]
	}
	return dispatch.KeyFor(placement.Database(c.Database).Slot(nil))
}

var conditionWords = [...]string{IfAbsent: "NX", IfPresent: "XX", IfEquals: "IFEQ", IfDiffers: "IFNE"}

// encode writes the command, and with a write leaves room for its token.
func (c *Command) encode(r *dispatch.Request) {
	r.Reset()
	if c.writes() {
		r.Word("ONCE", c.routingKey())
		r.LeaveRoomForToken()
	}
	switch {
	case c.spelledOut():
		c.encodeSpelledOut(r)
	case c.Kind == Get && len(c.Keys) == 1:
		r.Word("GET", c.Keys[0])
	case c.Kind == Get:
		r.Word("MGET")
		r.Word(c.Keys...)
	case c.Kind == Set:
		c.encodeSet(r)
	case c.Kind == Del && c.If == IfEquals:
		r.Word("MDELIFEQ")
		r.Number(int64(len(c.Keys)))
		r.Word(c.Keys...)
		r.Word(c.Expect)
	case c.Kind == Del:
		r.Word("DEL")
		r.Word(c.Keys...)
	case c.Kind == Incr:
		r.Word("INCRBY", c.Keys[0])
		r.Number(c.increment())
	case c.persists(): // PERSIST answers 0 both for a key that is absent and for one that is permanent already.
		both := Command{Kind: Transaction, Keys: c.Keys, Queued: [][]string{{"PERSIST", c.Keys[0]}, {"EXISTS", c.Keys[0]}}}
		both.encodeSpelledOut(r)
	case c.Kind == Expire:
		r.Word("PEXPIRE", c.Keys[0])
		r.Number(c.ttlMillis())
	case c.Kind == TimeToLive:
		r.Word("PTTL", c.Keys[0])
	}
}

func (c *Command) encodeSet(r *dispatch.Request) {
	if len(c.Keys) == 1 {
		r.Word("SET")
	} else {
		r.Word("MSETEX")
		r.Number(int64(len(c.Keys)))
	}
	for i, key := range c.Keys {
		r.Word(key, c.Values[i])
	}
	if c.If != Always {
		r.Word(conditionWords[c.If])
	}
	if c.If == IfEquals || c.If == IfDiffers {
		r.Word(c.Expect)
	}
	if c.TTL > 0 {
		r.Word("PX")
		r.Number(c.ttlMillis())
	}
	if c.KeepTTL {
		r.Word("KEEPTTL")
	}
}

// Outcome says whether a command took effect. The zero value is Unknown.
type Outcome uint8

// The three outcomes.
const (
	Unknown Outcome = iota // a write that took effect once, may yet, or never will
	Done                   // carried out, exactly once; see Result.Refused
	NotDone                // certainly had no effect, and never will
)

func (o Outcome) String() string { return [...]string{"unknown", "done", "not done"}[o] }

// Every error of a call wraps exactly one of these, as well as its cause.
var (
	ErrNotDone = dispatch.ErrNotDone
	ErrUnknown = dispatch.ErrUnknown
)

// A Value is what a key held.
type Value struct {
	Data  string
	Found bool
}

// Result is how a call ended.
type Result struct {
	Outcome  Outcome
	Err      error     // nil exactly when Outcome is Done
	Refused  bool      // Done, but the condition was false, or Expire found no key, so nothing changed
	Saw      []Value   // for Get, one for each key
	N        int64     // see Kind
	Reply    Reply     // for Other, Transaction and Eval
	Attempts int       // how often the command was sent
	Sent     time.Time // when it was first sent
}

// read fills in the result from a reply that is not an error.
func (r *Result) read(c *Command, from *dispatch.Reply) error {
	switch {
	case c.spelledOut():
		r.Reply = export(from)
	case c.Kind == Get && from.Kind() == '$' && len(c.Keys) == 1:
		r.Saw = append(r.Saw, Value{from.Text(), !from.IsNull()})
	case c.Kind == Get && from.Kind() == '*' && len(from.Items()) == len(c.Keys):
		for _, item := range from.Items() {
			r.Saw = append(r.Saw, Value{item.Text(), !item.IsNull()})
		}
	case c.Kind == Set && (from.Kind() == '+' || from.IsNull()):
		r.Refused = from.IsNull()
	case c.persists() && len(from.Items()) == 2:
		r.N, r.Refused = from.Items()[0].Int(), from.Items()[1].Int() == 0
	case c.Kind != Get && from.Kind() == ':':
		r.N = from.Int()
		r.Refused = r.N == 0 && (c.If != Always || c.Kind == Expire)
	default:
		return fmt.Errorf("the reply %q %w", from.Kind(), resp.ErrMisfit)
	}
	return nil
}
