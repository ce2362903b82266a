package explain

import (
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/history"
)

// Found returns what op's i-th key must have held just before its step, if the answer shows that.
func Found(op *history.Op, i int) (v history.Value, shown bool) {
	step, ok := op.Step(i), op.Outcome == history.OK
	holds := ok || op.Outcome == history.Refused && len(op.Keys) == 1
	switch {
	case step.Shown && step.Kind == history.Incr && ok:
		n, _ := strconv.ParseInt(step.Saw.Text, 10, 64)
		return history.Some(strconv.FormatInt(n-step.By, 10)), true
	case step.Shown:
		return step.Saw, true
	case !holds:
	case step.If == history.IfEquals && ok, step.If == history.IfDiffers && !ok:
		return history.Some(step.Expect), true
	case step.If == history.IfAbsent && ok, step.If == history.IfPresent && !ok:
		return history.Value{}, true
	}
	return history.Value{}, false
}

// Made reports whether op's i-th step, if it happened, could be why its key held v.
func Made(op *history.Op, i int, v history.Value) bool {
	switch step := op.Step(i); {
	case !op.Writes() || !v.Present:
		return false
	case step.Kind == history.Set:
		return step.Value == v.Text
	case step.Kind == history.Append:
		return step.Value != "" && strings.Contains(v.Text, step.Value)
	default:
		return step.Kind == history.Incr && step.Saw == v
	}
}

// found is Found for the first step on a key.
func (l *Line) found(key string) (history.Value, bool) {
	if i := slices.Index(l.Keys, key); i >= 0 {
		return Found(&l.Op, i)
	}
	return history.Value{}, false
}

// write returns the last step that changes the key's value.
func (l *Line) write(key string) (history.Step, bool) {
	for i := len(l.Keys) - 1; i >= 0 && l.Writes(); i-- {
		if step := l.Step(i); l.Keys[i] == key && step.Kind != history.Get && step.Kind != history.Expire {
			return step, true
		}
	}
	return history.Step{}, false
}

// left returns what the key held just after the operation, if that is known.
func (l *Line) left(key string) (history.Value, bool) {
	switch step, writes := l.write(key); {
	case !writes:
		return l.found(key)
	case step.Kind == history.Set:
		return history.Some(step.Value), true
	case step.Kind == history.Del:
		return history.Value{}, true
	default:
		return step.Saw, step.Kind == history.Incr && step.Shown
	}
}

func (l *Line) made(key string, v history.Value) bool {
	for i := range l.Keys {
		if l.Keys[i] == key && Made(&l.Op, i, v) {
			return true
		}
	}
	return false
}

// agrees reports whether the operation could have got its answer from a key that held v.
func (l *Line) agrees(key string, v history.Value) bool {
	if found, shown := l.found(key); shown {
		return found == v || l.Step(slices.Index(l.Keys, key)).Kind == history.Incr && found.Text == "0" && !v.Present
	}
	step := l.Step(slices.Index(l.Keys, key))
	holds := map[history.Condition]bool{
		history.Always: true, history.IfAbsent: !v.Present, history.IfPresent: v.Present,
		history.IfEquals: v == history.Some(step.Expect), history.IfDiffers: v != history.Some(step.Expect),
	}[step.If]
	return holds == (l.Outcome == history.OK)
}

func (l *Line) deadline() int64 { return l.Call + int64(l.TTL) }

func (l *Line) grants() bool { return l.TTL > 0 && l.Writes() && l.deadline() > l.Call }

func precedes(a, b *Line) bool { return a.Answered() && a.Return < b.Call }

// last returns the latest of some lines to be called that passes a test, or nil.
func last(lines []*Line, test func(*Line) bool) *Line {
	for _, l := range slices.Backward(lines) {
		if test(l) {
			return l
		}
	}
	return nil
}

// keysOf returns those of a line's keys that matter.
func (s *Story) keysOf(l *Line) []string {
	return slices.DeleteFunc(slices.Clone(l.Keys), func(key string) bool { return len(s.Keys) > 0 && !slices.Contains(s.Keys, key) })
}

// source returns the write that is likeliest to be why an operation found v.
func (s *Story) source(reader *Line, key string, v history.Value) *Line {
	made := func(l *Line) bool { return l != reader && l.made(key, v) }
	if l := last(s.lines, func(l *Line) bool { return made(l) && !precedes(reader, l) }); l != nil {
		return l
	}
	return last(s.lines, made)
}
