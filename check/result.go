package check

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/harrowgate/tappet/history"
)

// Verdict is the answer of a check. Its zero value is Inconclusive, so one that was never set passes no history.
type Verdict uint8

const (
	Inconclusive Verdict = iota
	Valid
	Invalid
)

func (v Verdict) String() string { return [...]string{"inconclusive", "valid", "invalid"}[v] }

// MarshalText returns the verdict's name.
func (v Verdict) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText reads a verdict's name.
func (v *Verdict) UnmarshalText(text []byte) error {
	for *v = Invalid; v.String() != string(text); *v-- {
		if *v == Inconclusive {
			return fmt.Errorf("%q is not a verdict", text)
		}
	}
	return nil
}

// ExitStatus is what a command should end with. Status 2 is for unusable input.
func (v Verdict) ExitStatus() int { return [...]int{3, 0, 1}[v] }

// Result is a verdict and its grounds.
type Result struct {
	Verdict  Verdict `json:"verdict"`
	Ops      int     `json:"ops"`
	Answered int     `json:"answered"` // of Ops; a history in which nothing was answered is valid, and shows nothing
	Keys     int     `json:"keys"`

	// Core is the counterexample, in order of call. No order explains these operations, even if
	//   - each key held anything at all before the first of them (unless NeedsInitial), and could
	//     lose it at any time if the history ever gives that key an expiry; and
	//   - every other write that overlaps them in time may or may not have taken effect, within its
	//     own interval and subject to its condition and to what it saw.
	// Any order of the whole history would be such an order, so there is none.
	Core         []Quote `json:"core,omitempty"`
	NeedsInitial bool    `json:"needs_initial,omitempty"` // the core also needs keys to start as Options.Initial says
	// CoreKeys, if not empty, are the keys that show the contradiction with all others left out.
	CoreKeys []string `json:"core_keys,omitempty"`
	// Minimal says that taking any one thing out of the core was shown to leave an order of CoreKeys.
	// It is false only if shrinking was cut short. There may be smaller cores elsewhere.
	Minimal bool `json:"minimal,omitempty"`

	// What follows is for people, and no part of the proof.

	// Anomaly is "stale read", "lost write", "applied twice", "torn write", "early expiry", "cycle",
	// "phantom value" or, if it is none of those, "contradiction".
	Anomaly string `json:"anomaly,omitempty"`
	// Argument says why, step by step. In it "(1)" is Core[0], and "(a)" is Sources[0].
	Argument []string        `json:"argument,omitempty"`
	Before   [][2]string     `json:"before,omitempty"`  // pairs of those marks, which it shows to be in that order
	Sources  []Quote         `json:"sources,omitempty"` // operations outside the core that bear on it
	Around   []Quote         `json:"around,omitempty"`  // a few more operations of its keys and time
	Faults   []history.Fault `json:"faults,omitempty"`  // those in force during it, or else the last before

	// These two say what a Valid rests on that may hide a fault.

	// TakenAsWhole says that a file has no watermarks, so nothing would show if it had lost its last lines.
	TakenAsWhole bool `json:"taken_as_whole,omitempty"`
	// LateWrite is the unanswered write that the order takes longest after its call, if that is over 5 s and Options.UnknownWithin is not set.
	LateWrite *LateWrite `json:"late_write,omitempty"`

	// ValidUpTo, for a stream that is not valid, is a time before which all answers had an order.
	ValidUpTo *int64 `json:"valid_up_to,omitempty"`

	// Unfinished says why the verdict is Inconclusive.
	Unfinished []Unfinished `json:"unfinished,omitempty"`

	untimed bool
	initial Initial
}

// A LateWrite may rightly have taken effect so late, but it may also be the excuse for a stale read. Another order may have it earlier.
type LateWrite struct {
	Key   string        `json:"key"` // its first
	Line  int           `json:"line,omitempty"`
	After time.Duration `json:"after"`
}

// Unfinished is a reason, and the keys that were left undecided for it.
type Unfinished struct {
	Reason string   `json:"reason"`
	Keys   []string `json:"keys,omitempty"`
	Stuck  *Stuck   `json:"stuck,omitempty"` // on one of them
}

// A Quote is an operation and where it stands in the input.
type Quote struct {
	history.Op
	Guilty   bool // its answer cannot be right if the others of the core are
	File     string
	part     int
	restored bool // from the input; a record has digests for long values
}

// MarshalJSON returns the operation's line with "file", "line" and perhaps "guilty" added.
func (q Quote) MarshalJSON() ([]byte, error) {
	file, _ := json.Marshal(q.File) // a string cannot fail
	op, err := q.Op.MarshalJSON()
	guilty := map[bool]string{true: `"guilty":true,`}[q.Guilty]
	return fmt.Appendf(nil, `{"file":%s,"line":%d,%s%s`, file, q.Line, guilty, op[1:]), err
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (q *Quote) UnmarshalJSON(text []byte) error {
	added := struct {
		File   *string
		Line   *int
		Guilty *bool
	}{&q.File, &q.Line, &q.Guilty}
	_, op, _ := strings.Cut(string(text), `"client":`) // the first of an operation's own fields
	return errors.Join(q.Op.UnmarshalJSON([]byte(`{"client":`+op)), json.Unmarshal(text, &added))
}
