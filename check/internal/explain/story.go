// Package explain tells a counterexample to a person.
//
// No verdict depends on it. That the core has no order has been proved; this package only looks
// for the simplest account of why, and for a name.
//
//	story.go    the operations, the argument and the notes, as text
//	facts.go    what an operation shows of a key
//	anomaly.go  what went wrong on one key, or in one write
//	cycle.go    operations that must each come before the next
//	words.go    one operation as a sentence
//	page.go     the same story as a page, with a timeline from chart.go
package explain

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/history"
)

// CoreOpsMax bounds what is put before a person when a core could not be shrunk.
const CoreOpsMax = 40

// A Role is why an operation is shown.
type Role uint8

const (
	Core   Role = iota // the proof needs it
	Source             // it wrote a value that the core found
	Around             // it is of the same keys and time
)

// A Line is an operation, and where it stands in the input.
type Line struct {
	history.Op
	File string
	Role Role

	mark string // once it has been referred to
}

// A Case is a counterexample and its surroundings.
type Case struct {
	Lines  []Line
	Keys   []string // that matter; none means all
	Faults []history.Fault

	Initial string // a sentence on what keys start with, if the proof needs that
	Hint    string // for when one operation finds what nobody wrote
	Minimal bool
	Counted bool // the proof counts unanswered writes
	Untimed bool // times are only places in an order
}

// A Story is a Case told.
type Story struct {
	Anomaly  string
	Guilty   *Line
	Argument []string

	Case
	lines   []*Line // by call
	core    []*Line
	hidden  int // operations of the core that are not shown
	arrows  []arrow
	leases  []*Line // whose deadlines matter
	letters int
}

// An arrow says that one operation took effect before another.
type arrow struct{ from, to *Line }

// Tell finds the story of a case.
func Tell(c Case) *Story {
	s := &Story{Case: c}
	s.Lines = slices.Clone(c.Lines)
	for i := range s.Lines {
		s.lines = append(s.lines, &s.Lines[i])
	}
	slices.SortStableFunc(s.lines, func(a, b *Line) int { return cmp.Compare(a.Call, b.Call) })
	s.core = slices.DeleteFunc(slices.Clone(s.lines), func(l *Line) bool { return l.Role != Core })
	// A long core is shown by its end, where it runs out of explanations.
	s.hidden = max(len(s.core)-CoreOpsMax, 0)
	s.lines = slices.DeleteFunc(s.lines, func(l *Line) bool { return slices.Contains(s.core[:s.hidden], l) })
	s.core = s.core[s.hidden:]
	for i, l := range s.core {
		l.mark = fmt.Sprintf("(%d)", i+1)
	}
	for _, l := range s.lines {
		if l.Role == Source {
			s.cite(l)
		}
	}
	s.diagnose()
	return s
}

// cite returns a line's mark: a number for the core, and a letter for the rest.
func (s *Story) cite(l *Line) string {
	if l.mark == "" {
		l.mark = "(" + strings.Repeat(string(rune('a'+s.letters%26)), 1+s.letters/26) + ")"
		s.letters++
	}
	return l.mark
}

// say adds a step to the argument. A *Line becomes its mark, and a Value is spelled.
func (s *Story) say(format string, args ...any) {
	spelled := slices.Clone(args)
	for i, arg := range args {
		switch arg := arg.(type) {
		case *Line:
			spelled[i] = s.cite(arg)
		case history.Value:
			spelled[i] = Spell(arg)
		}
	}
	s.Argument = append(s.Argument, fmt.Sprintf(format, spelled...))
}

// before returns "2ms before", or just "before".
func (s *Story) before(gap int64) string {
	if s.Untimed {
		return "before"
	}
	return Elapsed(gap) + " before"
}

func (s *Story) headline() string {
	text := "no order explains these " + Plural(len(s.core)+s.hidden, "operation")
	if len(s.core) == 1 {
		text = "nothing explains this operation"
	}
	if len(s.Keys) > 0 {
		text += " on " + List(Each(s.Keys, strconv.Quote))
	}
	return text + "."
}

func (s *Story) origin() int64 {
	return s.lines[slices.IndexFunc(s.lines, func(l *Line) bool { return l.mark != "" })].Call
}

func (s *Story) place(l *Line) string {
	place := fmt.Sprintf("%s:%d", l.File, l.Line)
	switch {
	case s.Untimed:
		return place
	case l.Answered():
		return fmt.Sprintf("%s, from %s to %s", place, Elapsed(l.Call-s.origin()), Elapsed(l.Return-s.origin()))
	}
	return fmt.Sprintf("%s, called at %s and never answered", place, Elapsed(l.Call-s.origin()))
}

// notes say what was proved, and what else was going on.
func (s *Story) notes() (notes []string) {
	for _, f := range s.Faults {
		when := ""
		if !s.Untimed {
			when = ", from " + Elapsed(f.Start-s.origin())
		}
		if !s.Untimed && f.End != math.MaxInt64 && f.End != f.Start {
			when += " to " + Elapsed(f.End-s.origin())
		}
		notes = append(notes, "Fault: "+f.What+when+".")
	}
	if s.Initial != "" {
		notes = append(notes, s.Initial+", and no other write, answered or not, makes this possible.")
	} else {
		notes = append(notes, "No earlier contents and no other write, answered or not, make this possible.")
	}
	if s.hidden > 0 {
		notes = append(notes, fmt.Sprintf("Only the last %d operations are shown.", len(s.core)))
	}
	if !s.Minimal {
		notes = append(notes, "Shrinking was cut short, so some of these operations may have no part in it.")
	} else if len(s.core) > 1 {
		notes = append(notes, "Without any one of the numbered operations, there is an order.")
	}
	return notes
}

func (s *Story) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %s\n", s.Anomaly, s.headline())
	for _, l := range s.lines {
		if l.mark == "" {
			continue
		}
		flag := ""
		if l == s.Guilty {
			flag = "  <- this answer cannot be right"
		}
		fmt.Fprintf(&b, "\n  %s %s%s\n      %s\n", l.mark, s.place(l), flag, sentence(&l.Op, s.Keys))
	}
	b.WriteString("\n")
	for i, step := range s.Argument {
		fmt.Fprintf(&b, "%d. %s\n", i+1, step)
	}
	b.WriteString("\n" + strings.Join(s.notes(), "\n"))
	return b.String()
}
