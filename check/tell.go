package check

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/check/internal/explain"
)

// String tells the result in plain sentences.
func (r Result) String() string {
	if r.Verdict == Invalid {
		return "invalid: " + r.story().String()
	}
	return r.Verdict.String() + ": " + r.summary()
}

// WriteHTML writes the result as one page that needs no other file and no script.
// A counterexample is drawn as a timeline.
func (r Result) WriteHTML(w io.Writer) error {
	page := explain.Page{Verdict: r.Verdict.String(), Checked: r.extent()}
	if r.Verdict == Invalid {
		page.Story = r.story()
	} else {
		page.Text = r.summary()
	}
	return page.Write(w)
}

func (r Result) extent() string {
	return explain.Plural(r.Ops, "operation") + " on " + explain.Plural(r.Keys, "key")
}

// crowd is how many operations at once are worth advising against.
const crowd = 16

func (r Result) summary() string {
	switch {
	case r.Verdict == Valid && r.Answered == 0:
		return "one order explains all " + r.extent() + ". None of them was answered, so that shows nothing."
	case r.Verdict == Valid:
		return "one order explains all " + r.extent() + "." + r.assumptions()
	}
	var b strings.Builder
	b.WriteString("no fault was proved, but the check did not finish.")
	for _, u := range r.Unfinished {
		b.WriteString("\n  " + u.tell(r.untimed))
	}
	crowded := func(u Unfinished) bool { return u.Stuck != nil && u.Stuck.InFlight > crowd && u.Reason != whyCut }
	if slices.ContainsFunc(r.Unfinished, crowded) {
		b.WriteString("\n  Fewer clients on those keys would make the search easier.")
	}
	if r.ValidUpTo != nil {
		fmt.Fprintf(&b, "\n  It is valid up to %s.", explain.Elapsed(*r.ValidUpTo))
	}
	return b.String()
}

func (r Result) assumptions() (text string) {
	if r.TakenAsWhole {
		text = "\n  A file with no watermarks is taken to be whole, though it may have lost lines."
	}
	if w := r.LateWrite; w != nil {
		text += fmt.Sprintf("\n  In that order, an unanswered write of %q", w.Key)
		if w.Line > 0 {
			text += fmt.Sprintf(" (line %d)", w.Line)
		}
		text += " takes effect " + explain.Elapsed(int64(w.After)) + " after its call. If the store allows no such delay, give --unknown-within."
	}
	return text
}

func (u Unfinished) String() string { return u.tell(false) }

// tell gives no time for a history whose times are only places in a file.
func (u Unfinished) tell(untimed bool) (text string) {
	if len(u.Keys) > 0 {
		text = fmt.Sprintf("%s (%s): ", explain.Plural(len(u.Keys), "key"), explain.List(explain.Each(u.Keys, strconv.Quote)))
	}
	if text += u.Reason; u.Stuck != nil {
		text += fmt.Sprintf(". It stuck with %s in flight and %s behind it", explain.Plural(u.Stuck.InFlight, "operation"),
			explain.Plural(u.Stuck.Unanswered, "unanswered write"))
		if !untimed {
			text += ", at " + explain.Elapsed(u.Stuck.At)
		}
	}
	if u.Stuck != nil && u.Stuck.Line > 0 {
		text += fmt.Sprintf(" (line %d)", u.Stuck.Line)
	}
	return text
}

func (r Result) story() *explain.Story {
	s := &explain.Story{Anomaly: r.Anomaly, Argument: r.Argument, Arrows: r.Before, Keys: r.CoreKeys, Faults: r.Faults, Minimal: r.Minimal, Untimed: r.untimed}
	var lines []explain.Line
	for role, quotes := range [][]Quote{explain.Core: r.Core, explain.Source: r.Sources, explain.Around: r.Around} {
		for i, q := range quotes {
			lines = append(lines, explain.Line{Op: q.Op, File: q.File, Role: explain.Role(role), Mark: explain.Mark(explain.Role(role), i), Guilty: q.Guilty})
		}
	}
	if s.Tell(lines); r.NeedsInitial {
		s.Initial = r.initial.describe()
	}
	return s
}
