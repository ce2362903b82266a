package check

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harrowgate/tappet/history"
)

// shownOpsMax bounds what is put before a person when a core could not be shrunk.
const shownOpsMax = 40

// String tells the result in plain sentences.
func (r Result) String() string {
	var b strings.Builder
	switch r.Verdict {
	case Valid:
		fmt.Fprintf(&b, "valid: one order explains all %s on %s.", plural(r.Ops, "operation"), plural(r.Keys, "key"))
		if r.Answered == 0 {
			b.WriteString(" None of them was answered, so that shows nothing.")
		}
	case Inconclusive:
		b.WriteString("inconclusive: no fault was proved, but the check did not finish.")
		for _, u := range r.Unfinished {
			if b.WriteString("\n  "); len(u.Keys) > 0 {
				fmt.Fprintf(&b, "%s (%s): ", plural(len(u.Keys), "key"), list(each(u.Keys, strconv.Quote)))
			}
			b.WriteString(u.Reason)
		}
		if r.ValidUpTo != nil {
			fmt.Fprintf(&b, "\n  It is valid up to %s.", elapsed(*r.ValidUpTo))
		}
	case Invalid:
		s := r.story()
		fmt.Fprintf(&b, "invalid: %s\n", s.Headline)
		for _, line := range s.Lines {
			fmt.Fprintf(&b, "\n  %s %s%s\n      %s\n", line.Mark, line.Place, line.When, line.Sentence)
		}
		fmt.Fprintf(&b, "\n%s", strings.Join(s.Reasons, "\n"))
	}
	return b.String()
}

// A story is a counterexample in words, for the terminal and the page alike.
type story struct {
	Headline string
	Lines    []storyLine
	Reasons  []string
}

type storyLine struct {
	Quote
	Mark     string // a number for an operation of the core, a dash for a source
	InCore   bool
	Place    string
	When     string
	Sentence string
}

func (r Result) story() story {
	s := story{Headline: "no order explains these " + plural(len(r.Core), "operation")}
	if len(r.Core) == 1 {
		s.Headline = "nothing explains this operation"
	}
	if len(r.CoreKeys) > 0 {
		s.Headline += " on " + list(each(r.CoreKeys, strconv.Quote))
	}
	s.Headline += "."

	core := r.Core[:min(len(r.Core), shownOpsMax)]
	for i, q := range core {
		s.Lines = append(s.Lines, storyLine{Quote: q, Mark: fmt.Sprintf("(%d)", i+1), InCore: true})
	}
	for _, q := range r.Sources {
		s.Lines = append(s.Lines, storyLine{Quote: q, Mark: " - "})
	}
	slices.SortStableFunc(s.Lines, func(a, b storyLine) int { return cmp.Compare(a.Call, b.Call) })
	for i := range s.Lines {
		line, origin := &s.Lines[i], s.Lines[0].Call
		line.Place = fmt.Sprintf("%s:%d", line.File, line.Line)
		line.When = fmt.Sprintf(", called at %s and never answered", elapsed(line.Call-origin))
		switch {
		case r.untimed:
			line.When = ""
		case line.Answered():
			line.When = fmt.Sprintf(", from %s to %s", elapsed(line.Call-origin), elapsed(line.Return-origin))
		}
		line.Sentence = sentence(&line.Op, r.CoreKeys)
	}
	s.Reasons = r.reasons(core)
	return s
}

func (r Result) reasons(core []Quote) (reasons []string) {
	var orders []string
	for i, later := range core {
		for j := i - 1; j >= 0; j-- {
			if gap := later.Call - core[j].Return; gap > 0 {
				before := elapsed(gap) + " before"
				if r.untimed {
					before = "before"
				}
				orders = append(orders, fmt.Sprintf("(%d) was answered %s (%d) was called", j+1, before, i+1))
				break
			}
		}
	}
	if len(orders) > 0 {
		reasons = append(reasons, list(orders)+".")
	}
	if r.NeedsInitial {
		reasons = append(reasons, r.initial.describe()+", and no other write, answered or not, makes this possible.")
		if r.initial == (Initial{}) && len(r.Core)+len(r.Sources) == 1 {
			reasons = append(reasons, "If the store held data before the history began, say so with --initial.")
		}
	} else {
		reasons = append(reasons, "No earlier contents and no other write, answered or not, make this possible.")
	}
	if len(r.Sources) > 0 {
		reasons = append(reasons, "A write without a number only shows where a value came from.")
	}
	if len(core) < len(r.Core) {
		reasons = append(reasons, fmt.Sprintf("Only the first %d operations are shown.", len(core)))
	}
	if !r.Minimal {
		reasons = append(reasons, "Shrinking was cut short, so some of these operations may have no part in it.")
	} else if len(core) > 1 {
		reasons = append(reasons, "Without any one of the numbered operations, there is an order.")
	}
	return reasons
}

// sentence tells what an operation did to the keys that matter; no keys means all.
func sentence(op *history.Op, matter []string) string {
	if op.Kind != history.Txn {
		return fmt.Sprintf("Client %d %s.", op.Client, clause(op, matter))
	}
	var clauses []string
	for k, key := range op.Keys {
		if len(matter) == 0 || slices.Contains(matter, key) {
			step := history.Op{Kind: op.Steps[k].Kind, Keys: op.Keys[k : k+1], Outcome: op.Outcome}
			addStep(&step, op.Steps[k])
			if op.Outcome == history.Refused {
				step.Outcome = history.Unknown
			}
			clauses = append(clauses, clause(&step, nil))
		}
	}
	if others := len(op.Keys) - len(clauses); others > 0 {
		clauses = append(clauses, "took "+plural(others, "other step"))
	}
	if op.Outcome == history.Refused {
		clauses = append(clauses, "was refused")
	}
	return fmt.Sprintf("Client %d, in one transaction, %s.", op.Client, list(clauses))
}

func clause(op *history.Op, matter []string) string {
	var shown []int
	for k, key := range op.Keys {
		if len(matter) == 0 || slices.Contains(matter, key) {
			shown = append(shown, k)
		}
	}
	tell := func(f func(k int) string) string { return list(each(shown, f)) }
	keys := tell(func(k int) string { return strconv.Quote(op.Keys[k]) })
	saw := func(k int) string { return spell(op.Saw[k]) }

	var did, do, object string
	switch op.Kind {
	case history.Get:
		did, do, object = "read", "read", keys
		if len(op.Saw) > 0 {
			object = tell(func(k int) string { return strconv.Quote(op.Keys[k]) + " as " + saw(k) })
		}
	case history.Append:
		did, do = "appended", "append"
		object = tell(func(k int) string { return spell(history.Some(op.Values[k])) + " to " + strconv.Quote(op.Keys[k]) })
	case history.Set:
		did, do = "set", "set"
		object = tell(func(k int) string { return strconv.Quote(op.Keys[k]) + " to " + spell(history.Some(op.Values[k])) })
	case history.Del:
		did, do, object = "deleted", "delete", keys
	case history.Incr:
		did, do, object = "added", "add", fmt.Sprintf("%d to %s", op.Step(0).By, keys)
	case history.Expire:
		did, do, object = "removed", "remove", "the expiry of "+keys
		if op.TTL > 0 {
			did, do, object = "kept", "keep", keys
		}
	}
	if others := len(op.Keys) - len(shown); others > 0 {
		object += " (with " + plural(others, "other key") + ")"
	}
	if op.TTL > 0 {
		object += " for " + op.TTL.String()
	}
	switch op.If {
	case history.IfAbsent, history.IfPresent:
		object += " if " + op.If.String()
	case history.IfEquals:
		object += " if it held " + spell(history.Some(op.Expect))
	case history.IfDiffers:
		object += " unless it held " + spell(history.Some(op.Expect))
	}

	text := did + " " + object
	if op.Outcome == history.Refused {
		text = "asked to " + do + " " + object + ", and was refused"
	} else if !op.Answered() {
		text = "asked to " + do + " " + object
	}
	switch {
	case !op.Answered() || len(op.Saw) == 0 || op.Kind == history.Get:
	case op.Kind == history.Incr && op.Outcome == history.OK:
		text += ", which made " + tell(saw)
	default:
		text += ", finding " + tell(saw)
	}
	return text
}

// spell keeps both ends of a long value, since unique values often share a start or a padding.
func spell(v history.Value) string {
	const endBytes = 16
	switch {
	case !v.Present:
		return "absent"
	case len(v.Text) > 2*endBytes+8:
		return strconv.Quote(v.Text[:endBytes] + "…" + v.Text[len(v.Text)-endBytes:])
	}
	return strconv.Quote(v.Text)
}

func elapsed(ns int64) string {
	d := time.Duration(ns)
	unit := time.Duration(1)
	for d/unit >= 10_000 {
		unit *= 10
	}
	return d.Round(unit).String()
}

func each[T any](items []T, f func(T) string) []string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = f(item)
	}
	return texts
}

func list(items []string) string {
	const itemsMax = 6
	if len(items) > itemsMax {
		items = append(items[:itemsMax-1:itemsMax-1], fmt.Sprintf("%d more", len(items)-itemsMax+1))
	}
	if len(items) < 2 {
		return strings.Join(items, "")
	}
	return strings.Join(items[:len(items)-1], ", ") + " and " + items[len(items)-1]
}

func plural(n int, noun string) string {
	digits := strconv.Itoa(n)
	for i := len(digits) - 3; i > 0; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	if n != 1 {
		noun += "s"
	}
	return digits + " " + noun
}
