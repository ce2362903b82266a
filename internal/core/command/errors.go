package command

import "fmt"

// A Failure is an error that is the reply to one command. It begins with its code.
type Failure string

func (f Failure) Error() string { return string(f) }

func failuref(format string, args ...any) Failure { return Failure(fmt.Sprintf(format, args...)) }

// Where Redis has the same error, these are its words.
const (
	ErrSyntax     Failure = "ERR syntax error"
	ErrNotInteger Failure = "ERR value is not an integer or out of range"
	ErrWrongType  Failure = "WRONGTYPE Operation against a key holding the wrong kind of value"
	ErrCrossSlot  Failure = "CROSSSLOT Keys in request don't hash to the same slot; to wait for several, give them one {tag}, or " + useNumbered

	errKeyCount      Failure = "ERR invalid numkeys value or out of range"
	errKeySize       Failure = "ERR a key may be at most 4 KiB"
	errValueSize     Failure = "ERR a value may be at most 1 MiB"
	errReplyTooLarge Failure = "ERR the reply would exceed 16 MiB; ask for fewer keys at a time"
	errWritesTooMuch Failure = "ERR one request may write at most 9 MiB; nothing was done"
)

// ErrArity returns the error for a command that has too few or too many arguments.
func ErrArity(name string) error {
	return Failure("ERR wrong number of arguments for '" + name + "' command")
}

// An Error says why a whole batch had no effect and has no reply. Unlike a Failure, it is never recorded under a token.
// Nodes send these numbers to the tools for backups, so they do not change.
type Error uint8

const (
	OK        Error = 0
	Malformed Error = 1
	Blocked   Error = 20 // The batch is to run again later. See Runner.Wish.

	// Only a leader sees these three.
	Locked     Error = 21 // The batch is to run again once a lock has ended. See Runner.Met.
	Lacking    Error = 22 // It is to run again once it has borrowed its keys.
	LenderFull Error = 23 // It would add data to a group that has no room.

	HushLapsed Error = 24
	Spoilt     Error = 26 // The batch has panicked. Its draft must be discarded, and neither the runner nor the overlay may be used again.

	ReplyForgotten Error = 4 // An earlier attempt took effect.
	TokenReused    Error = 5
	TokenTooNew    Error = 6
	TokenTooOld    Error = 7  // An earlier attempt may have taken effect.
	TokenUnowned   Error = 25 // An earlier attempt took effect, perhaps for another user.

	Restoring Error = 9
	// Only a restore's own commands get these three.
	NotEmpty    Error = 10
	OtherBackup Error = 11
	Restored    Error = 12

	NoSuchScript Error = 13
	NeedsSlot    Error = 14 // A script that was run with no store has used a key, whose Slot the batch now has, or has drawn a number.

	RunDivided Error = 16 // Part of a run of slots has left the group.
)

var errorTexts = map[Error]string{
	OK:             "OK",
	Malformed:      "ERR malformed operation",
	Blocked:        "ERR the command is blocked",
	ReplyForgotten: "UNCERTAIN this token has run, but its reply was too large to remember; read the keys to learn what it did",
	TokenReused:    "ERR this token was used with other arguments; make a new token for each write",
	TokenTooNew:    "ERR this token is over 30 s ahead of the cluster's clocks; check the client's clock",
	TokenTooOld:    "UNCERTAIN this token is too old to be remembered; read the key to learn what happened, and check the client's and the nodes' clocks",
	TokenUnowned:   "UNCERTAIN this token has run for a user with no limits, so its reply is not shown to one who has some; read the keys to learn what it did",
	Restoring:      "LOADING the cluster is being restored from a backup, and serves once 'tappet restore' has finished; nothing was done",
	NotEmpty:       "ERR the group has keys",
	OtherBackup:    "ERR the group is not being restored from this backup",
	Restored:       "ERR the group's restore has finished",
	NoSuchScript:   "NOSCRIPT No matching script. Please use EVAL.",
	RunDivided:     "ERR some of these slots have just moved to another group; nothing was done",
	Locked:         "ERR a key is lent",
	Lacking:        "ERR a key has yet to be borrowed",
	LenderFull:     "OOM a group of this request is at its memory limit",
	HushLapsed:     "ERR the group has gone on with writes across slots",
	Spoilt:         "ERR a message between nodes met a bug",
	NeedsSlot:      "ERR the script needs a slot",
}

// Postpones reports whether the batch is to run again later.
func (e Error) Postpones() bool { return Blocked <= e && e <= Lacking }

// String returns the line that a client gets.
func (e Error) String() string { return errorTexts[e] }
