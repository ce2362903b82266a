// Package explain tells a counterexample to a person.
//
// No verdict depends on it. That the core has no order has been proved; this package only looks for
// the simplest account of why, and for a name. It says nothing that the history or the proof does not show.
//
//	facts.go     what an operation shows of a key, and how the key can have come to hold that
//	diagnose.go  try each account: anomaly.go has those of one key or one write, and cycle.go the rest
//	story.go     the operations, the argument and the notes, as text; words.go spells an operation
//	page.go      the same story as a page, with a timeline from chart.go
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

// shortCoreMax is how many operations are worth reading. A longer core is folded.
const shortCoreMax = 12

// A Role is why an operation is shown.
type Role uint8

const (
	Core   Role = iota // the proof needs it
	Source             // the argument refers to it
	Around             // it is of the same keys and time
)

// A Line is an operation, and where it stands in the input.
type Line struct {
	history.Op
	File   string
	Role   Role
	Mark   string
	Guilty bool
}

// Mark returns how the argument refers to the i-th operation of a role.
func Mark(role Role, i int) string {
	switch role {
	case Core:
		return fmt.Sprintf("(%d)", i+1)
	case Source:
		return "(" + strings.Repeat(string(rune('a'+i%26)), 1+i/26) + ")"
	}
	return ""
}

// A Story is a counterexample with its diagnosis and its surroundings.
type Story struct {
	Anomaly  string
	Argument []string
	Arrows   [][2]string // marks
	Keys     []string    // that matter; none means all
	Faults   []history.Fault

	Initial string // a sentence on what keys start with, if the proof needs that
	Minimal bool
	Untimed bool // times are only places in an order

	lines, folded []Line // by call
	coreOps       int
}

// Tell gives the story its operations. Of a long core, it folds those that the argument does not mention.
func (s *Story) Tell(lines []Line) {
	slices.SortStableFunc(lines, func(a, b Line) int { return cmp.Compare(a.Call, b.Call) })
	s.coreOps = len(slices.DeleteFunc(slices.Clone(lines), func(l Line) bool { return l.Role != Core }))
	argument := strings.Join(s.Argument, " ")
	for _, l := range lines {
		if s.coreOps <= shortCoreMax || l.Guilty || l.Role != Around && strings.Contains(argument, l.Mark) {
			s.lines = append(s.lines, l)
		} else if l.Role == Core {
			s.folded = append(s.folded, l)
		}
	}
}

func (s *Story) headline() string {
	text := "no order explains these " + Plural(s.coreOps, "operation")
	if s.coreOps == 1 {
		text = "nothing explains this operation"
	}
	if len(s.Keys) > 0 {
		text += " on " + List(Each(s.Keys, strconv.Quote))
	}
	return text + "."
}

func (s *Story) origin() int64 {
	return s.lines[slices.IndexFunc(s.lines, func(l Line) bool { return l.Mark != "" })].Call
}

// place leaves out a line of 0, which is of a history that nobody has.
func (s *Story) place(l Line) string {
	var parts []string
	if l.Line > 0 {
		parts = append(parts, fmt.Sprintf("%s:%d", l.File, l.Line))
	}
	switch call := Elapsed(l.Call - s.origin()); {
	case s.Untimed:
	case l.Answered():
		parts = append(parts, fmt.Sprintf("from %s to %s", call, Elapsed(l.Return-s.origin())))
	default:
		parts = append(parts, fmt.Sprintf("called at %s and never answered", call))
	}
	return strings.Join(parts, ", ")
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
	if !s.Minimal {
		notes = append(notes, "Shrinking was cut short, so some of these operations may have no part in it.")
	} else if s.coreOps > 1 {
		notes = append(notes, "Without any one of the numbered operations, there is an order.")
	}
	return notes
}

func (s *Story) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %s\n", s.Anomaly, s.headline())
	for _, l := range s.lines {
		if l.Mark == "" {
			continue
		}
		flag := ""
		if l.Guilty {
			flag = "  <- cannot be right if the others are"
		}
		fmt.Fprintf(&b, "\n  %s %s%s\n      %s\n", l.Mark, s.place(l), flag, describe(&l.Op, s.Keys))
	}
	if len(s.folded) > 0 {
		fmt.Fprintf(&b, "\n  and %s, which --html and --json list\n", Plural(len(s.folded), "more operation"))
	}
	b.WriteString("\n")
	for i, step := range s.Argument {
		fmt.Fprintf(&b, "%d. %s\n", i+1, step)
	}
	b.WriteString("\n" + strings.Join(s.notes(), "\n"))
	return b.String()
}
