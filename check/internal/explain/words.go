package explain

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/harrowgate/tappet/history"
)

// among returns a test for being one of the keys; no keys means all.
func among(keys []string) func(string) bool {
	set := make(map[string]bool, len(keys))
	for _, key := range keys {
		set[key] = true
	}
	return func(key string) bool { return len(set) == 0 || set[key] }
}

// describe tells what an operation did to the keys that matter; no keys means all.
func describe(op *history.Op, matter []string) string {
	client := fmt.Sprint("Client ", op.Client)
	if op.Client == history.NoClient {
		client = "A client"
	}
	if op.Kind != history.Txn {
		return fmt.Sprintf("%s %s.", client, clause(op, matter))
	}
	var clauses []string
	matters := among(matter)
	for k, key := range op.Keys {
		if matters(key) {
			step := stepAsOp(op, k)
			if op.Outcome == history.Refused {
				step.Outcome = history.Unknown
			}
			clauses = append(clauses, clause(&step, nil))
		}
	}
	if others := len(op.Keys) - len(clauses); others > 0 {
		clauses = append(clauses, "took "+Plural(others, "other step"))
	}
	if op.Outcome == history.Refused {
		clauses = append(clauses, "was refused")
	}
	return fmt.Sprintf("%s, in one transaction, %s.", client, List(clauses))
}

func stepAsOp(txn *history.Op, k int) history.Op {
	step := txn.Steps[k]
	op := history.Op{
		Kind: step.Kind, Keys: txn.Keys[k : k+1], Values: []string{step.Value}, If: step.If, Expect: step.Expect, By: step.By, Outcome: txn.Outcome,
	}
	if step.Shown {
		op.Saw = []history.Value{step.Saw}
	}
	return op
}

func clause(op *history.Op, matter []string) string {
	var shown []int
	matters := among(matter)
	for k, key := range op.Keys {
		if matters(key) {
			shown = append(shown, k)
		}
	}
	tell := func(f func(k int) string) string { return List(Each(shown, f)) }
	keys := tell(func(k int) string { return strconv.Quote(op.Keys[k]) })
	saw := func(k int) string { return Spell(op.Saw[k]) }

	var did, do, object string
	switch op.Kind {
	case history.Get:
		did, do, object = "read", "read", keys
		if len(op.Saw) > 0 {
			object = tell(func(k int) string { return strconv.Quote(op.Keys[k]) + " as " + saw(k) })
		}
	case history.Append:
		did, do = "appended", "append"
		object = tell(func(k int) string { return Spell(history.Some(op.Values[k])) + " to " + strconv.Quote(op.Keys[k]) })
	case history.Set:
		did, do = "set", "set"
		object = tell(func(k int) string { return strconv.Quote(op.Keys[k]) + " to " + Spell(history.Some(op.Values[k])) })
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
		object += " (with " + Plural(others, "other key") + ")"
	}
	if op.TTL > 0 {
		object += " for " + op.TTL.String()
	}
	switch op.If {
	case history.IfAbsent, history.IfPresent:
		object += " if " + op.If.String()
	case history.IfEquals:
		object += " if it held " + Spell(history.Some(op.Expect))
	case history.IfDiffers:
		object += " unless it held " + Spell(history.Some(op.Expect))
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

// Spell keeps both ends of a long value, since unique values often share a start or a padding.
func Spell(v history.Value) string {
	const endBytes = 16
	switch {
	case !v.Present:
		return "absent"
	case len(v.Text) > 2*endBytes+8:
		return strconv.Quote(v.Text[:endBytes] + "…" + v.Text[len(v.Text)-endBytes:])
	}
	return strconv.Quote(v.Text)
}

// Elapsed rounds nanoseconds to four digits, but to no more than a millisecond.
func Elapsed(ns int64) string {
	d := time.Duration(ns)
	unit := time.Duration(1)
	for d.Abs()/unit >= 10_000 && unit < time.Millisecond {
		unit *= 10
	}
	return d.Round(unit).String()
}

// Each spells every item.
func Each[T any](items []T, f func(T) string) []string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = f(item)
	}
	return texts
}

// List joins a few items, and counts the rest.
func List(items []string) string {
	const itemsMax = 6
	if len(items) > itemsMax {
		items = append(items[:itemsMax-1:itemsMax-1], fmt.Sprintf("%d more", len(items)-itemsMax+1))
	}
	if len(items) < 2 {
		return strings.Join(items, "")
	}
	return strings.Join(items[:len(items)-1], ", ") + " and " + items[len(items)-1]
}

// Plural returns a count and its noun.
func Plural(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}
