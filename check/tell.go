package check

import (
	"fmt"
	"io"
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

func (r Result) summary() string {
	switch {
	case r.Verdict == Valid && r.Answered == 0:
		return "one order explains all " + r.extent() + ". None of them was answered, so that shows nothing."
	case r.Verdict == Valid:
		return "one order explains all " + r.extent() + "."
	}
	var b strings.Builder
	b.WriteString("no fault was proved, but the check did not finish.")
	for _, u := range r.Unfinished {
		if b.WriteString("\n  "); len(u.Keys) > 0 {
			fmt.Fprintf(&b, "%s (%s): ", explain.Plural(len(u.Keys), "key"), explain.List(explain.Each(u.Keys, strconv.Quote)))
		}
		b.WriteString(u.Reason)
		if s := u.Stuck; s != nil {
			fmt.Fprintf(&b, "\n  It got no further than line %d, with %s in flight and %s behind it.",
				s.Line, explain.Plural(s.InFlight, "operation"), explain.Plural(s.Unanswered, "unanswered write"))
			fmt.Fprintf(&b, "\n  What would help: %s.", strings.Join(s.Advice, "; "))
		}
	}
	if r.ValidUpTo != nil {
		fmt.Fprintf(&b, "\n  It is valid up to %s.", explain.Elapsed(*r.ValidUpTo))
	}
	return b.String()
}

// story has the core as its first lines.
func (r Result) story() *explain.Story {
	c := explain.Case{Keys: r.CoreKeys, Faults: r.Faults, Minimal: r.Minimal, Counted: r.counted, Untimed: r.untimed}
	for role, quotes := range [][]Quote{explain.Core: r.Core, explain.Source: r.Sources, explain.Around: r.Around} {
		for _, q := range quotes {
			c.Lines = append(c.Lines, explain.Line{Op: q.Op, File: q.File, Role: explain.Role(role)})
		}
	}
	if r.NeedsInitial {
		c.Initial = r.initial.describe()
	}
	if r.initial == (Initial{}) {
		c.Hint = "If the store held data before the history began, say so with --initial."
	}
	return explain.Tell(c)
}
