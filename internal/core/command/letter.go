package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A batch whose keys lie in several groups runs at one of them, its home, which borrows the others' keys. spec/lending.md has the rules.
//
//	letter.go    what the groups' leaders say to each other
//	borrower.go  the home's side: what to ask for, and what to give back
//	sharing.go   how several batches of one home use one loan
//	guesses.go   which of a script's undeclared keys it may not need
//	lender.go    the other side
//	returns.go   how the lender takes its keys back
//	lives.go     how expiries travel
//	loans.go     which keys are lent, and who must wait for them
//	embargo.go   how a write gets its true place in each feed
//	claims.go    which keys are kept for a blocked request that has been woken
//	places.go    how a running command finds each key

// An Attempt names one try of a batch to get its keys.
type Attempt struct {
	Home       placement.GroupID
	Leadership uint64 // See Runner.Lead.
	Number     uint64
	// Round tells apart the loans of an attempt that finds, as it runs, that it needs more keys. They have one outcome.
	Round uint64
}

// Whole returns the attempt without its round.
func (a Attempt) Whole() Attempt { return a.inRound(0) }

func (a Attempt) inRound(round uint64) Attempt {
	a.Round = round
	return a
}

func (a Attempt) append(b []byte) []byte {
	return wire.AppendUints(b, uint64(a.Home), a.Leadership, a.Number, a.Round)
}

func decodeAttempt(d *wire.Decoder) Attempt {
	return Attempt{placement.GroupID(d.Uint()), d.Uint(), d.Uint(), d.Uint()}
}

// The name of an item in the ledger is one of these bytes, and then its attempt.
const loanItem, outcomeItem = 'l', 'o'

func (a Attempt) nameOf(item byte) []byte { return a.append(append(make([]byte, 0, 24), item)) }

// LoanName is the name of the attempt's loan in a lender's ledger.
func (a Attempt) LoanName() []byte { return a.nameOf(loanItem) }

// OutcomeName is that of its outcome, in its home's.
func (a Attempt) OutcomeName() []byte { return a.Whole().nameOf(outcomeItem) }

// attemptNamed returns the attempt in the name of an item, and whether the item is of the given kind.
func attemptNamed(name []byte, item byte) (Attempt, bool) {
	d := wire.NewDecoder(name[1:])
	return decodeAttempt(&d), name[0] == item
}

// A LetterKind says what a letter is for. Kinds are on the wire: never renumber them.
type LetterKind uint8

const (
	// The home sends these.
	Peek    LetterKind = iota + 1 // Show me these keys.
	Lend                          // Lock them, and show them to me.
	Return                        // Apply these effects, and end the loan that has this Stamp.
	Aborted                       // End the loan, with no effects.

	// A lender sends these.
	Shown    // Here are the keys that you asked to see.
	Granted  // Here are the keys, under a loan with this Stamp.
	Refused  // A key fails your condition. If there is a Body, that is the error for the client instead.
	Declined // Try again. The Body lists the slots that have moved, each with its new group.
	Returned // The Return is committed.
	Overdue  // What has become of my loan?
	Crowded  // Too many wait for a key, so give up.

	// These are about messages. See mail.go.
	Inquiry // Have these dispatches come?
	Receipt // These have, and these have not.
)

// A Letter goes from the leader of one group to that of another. It may come late, twice or never.
type Letter struct {
	Kind     LetterKind
	From, To placement.GroupID
	Attempt  Attempt
	Stamp    time.Duration
	Body     []byte         // It never changes.
	Mark     placement.Mark // Its sender's, when it was last posted.
}

// markFollows is set in the encoded kind of a letter that has a Mark.
const markFollows = 1 << 6

// Append appends the letter's encoding.
func (l *Letter) Append(b []byte) []byte {
	if l.Mark == 0 {
		b = wire.AppendUints(b, uint64(l.Kind))
	} else {
		b = wire.AppendUints(b, uint64(l.Kind)|markFollows, uint64(l.Mark))
	}
	b = wire.AppendUints(b, uint64(l.From), uint64(l.To))
	return append(wire.AppendUints(l.Attempt.append(b), uint64(l.Stamp)), l.Body...)
}

// DecodeLetter returns a letter that points into b.
func DecodeLetter(b []byte) (*Letter, error) {
	d := wire.NewDecoder(b)
	kind, mark := LetterKind(d.Uint()), placement.Mark(0)
	if kind&markFollows != 0 {
		kind, mark = kind&^markFollows, placement.Mark(d.Uint())
	}
	l := &Letter{kind, placement.GroupID(d.Uint()), placement.GroupID(d.Uint()), decodeAttempt(&d), time.Duration(d.Uint()), d.Rest(), mark}
	return l, d.Err()
}

// Answer returns a letter to the sender, about the same attempt.
func (l *Letter) Answer(kind LetterKind, body []byte) *Letter {
	return &Letter{Kind: kind, From: l.To, To: l.From, Attempt: l.Attempt, Body: body}
}

// Some letters are commands. Each leaves its answer in Reply.Letter, so that waits to be committed and confirmed as any reply does.
var letterRows = map[LetterKind]*Row{
	Peek:    {Name: "loan-peek", Flags: Read | Watches | ofLetter, Run: lend},
	Lend:    {Name: "loan-lend", Flags: Write | ofLetter, Run: lend},
	Return:  {Name: "loan-return", Flags: endsLoan, Run: takeBack},
	Aborted: {Name: "loan-abort", Flags: endsLoan, Run: takeBack},
	Overdue: {Name: "loan-overdue", Flags: endsLoan, Run: disown}, // As a write, it does not trust a lease.
	Inquiry: {Name: "mail-inquiry", Flags: Write | ofLetter, Run: answerInquiry},
}

const (
	ofLetter = Lends | Internal | AnySlot
	endsLoan = Write | ofLetter | HandsOff // No restore keeps these out.
)

// Batch returns the letter as a command, which it must be.
func (l *Letter) Batch() Batch {
	b := Batch{Letter: l}
	b.Add(letterRows[l.Kind], [][]byte{nil})
	return b
}
