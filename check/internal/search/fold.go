package search

import (
	"strings"

	"github.com/harrowgate/tappet/history"
)

// An action is all that an operation does to one key, as one step.
type action struct {
	history.Step
	foundBlank bool // it found "" or nothing
	impossible bool // its steps contradict each other
}

// A chain links a transaction's step to its others on the same key.
type chain struct {
	follows bool // an earlier step has the key
	next    int  // or 0
}

func chainSteps(h *history.Op) []chain {
	if h.Kind != history.Txn {
		return nil
	}
	chains, latest := make([]chain, len(h.Keys)), map[string]int{}
	for i, name := range h.Keys {
		if before, seen := latest[name]; seen {
			chains[before].next, chains[i].follows = i, true
		}
		latest[name] = i
	}
	return chains
}

// fold joins a transaction's steps on the key of step first. None of them is an increment, and
// only the first has a condition.
func fold(h *history.Op, chains []chain, first int) action {
	a := action{Step: h.Steps[first]}
	for i := chains[first].next; i != 0; i = chains[i].next {
		next := h.Steps[i]
		if next.Shown && !a.leaves(next.Saw) {
			a.impossible = true
		}
		switch {
		case next.Kind == history.Get:
		case next.Kind != history.Append || a.Kind == history.Get:
			a.Kind, a.Value = next.Kind, next.Value
		case a.Kind == history.Del:
			a.Kind, a.Value = history.Set, next.Value
		default:
			a.Value += next.Value
		}
	}
	return a
}

// leaves reports whether the steps so far could leave v, and notes what they must then have found.
func (a *action) leaves(v history.Value) bool {
	switch a.Kind {
	case history.Set:
		return v == history.Some(a.Value)
	case history.Del:
		return !v.Present
	case history.Append:
		before, ends := strings.CutSuffix(v.Text, a.Value)
		switch {
		case !ends || !v.Present:
			return false
		case a.Shown:
			return a.Saw.Text == before
		case before == "":
			a.foundBlank = true
			return true
		}
		v = history.Some(before)
	}
	if !a.Shown {
		a.Saw, a.Shown = v, true
	}
	return a.Saw == v && !a.foundBlank
}
