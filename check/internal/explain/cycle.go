package explain

import (
	"slices"
	"strings"

	"github.com/harrowgate/tappet/history"
)

// An edge is an arrow and the step of the argument that goes with it.
type edge struct {
	arrow
	tell func()
}

// cyclic is for operations of which each must come before the next, and the last before the first.
func (s *Story) cyclic(guilty *Line, _ string) string {
	// Breadth first, for the shortest.
	reached := map[*Line][]edge{guilty: nil}
	for queue := []*Line{guilty}; len(queue) > 0; queue = queue[1:] {
		for _, next := range s.lines {
			e, linked := s.edge(queue[0], next)
			if !linked {
				continue
			}
			path := append(slices.Clone(reached[queue[0]]), e)
			if next == guilty {
				for _, e := range path {
					e.tell()
					s.arrows = append(s.arrows, e.arrow)
				}
				s.say("So %s comes before itself.", guilty)
				return Cycle
			}
			if _, seen := reached[next]; !seen {
				reached[next], queue = path, append(queue, next)
			}
		}
	}
	return ""
}

// edge returns a reason why a took effect before b, if there is one.
func (s *Story) edge(a, b *Line) (edge, bool) {
	with := func(format string, args ...any) (edge, bool) {
		return edge{arrow{a, b}, func() { s.say("%s comes before %s: "+format, append([]any{a, b}, args...)...) }}, true
	}
	if a == b || a.Role == Around || b.Role == Around {
		return edge{}, false
	}
	for _, key := range s.keysOf(a) {
		if found, _ := b.found(key); a.made(key, found) && s.soleMaker(a, key) {
			return with("%s found in %q what %s wrote.", b, key, a)
		}
		if found, shown := a.found(key); shown && s.replaces(b, a, key, found) {
			return with("it found %q as %s, without what %s wrote.", key, found, b)
		}
		if reader := s.listedBefore(a, b, key); reader != nil {
			return with("%s found their appends to %q in that order.", reader, key)
		}
	}
	if precedes(a, b) {
		return with("it was answered %s that was called.", s.before(b.Call-a.Return))
	}
	return edge{}, false
}

func (s *Story) soleMaker(writer *Line, key string) bool {
	step, _ := writer.write(key)
	return last(s.lines, func(l *Line) bool { return l != writer && l.made(key, history.Some(step.Value)) }) == nil
}

// replaces reports whether, after writer, the key can never again hold what reader found.
func (s *Story) replaces(writer, reader *Line, key string, found history.Value) bool {
	step, writes := writer.write(key)
	if !writes || writer.made(key, found) || step.Kind == history.Del && !found.Present {
		return false
	}
	empties := func(l *Line) bool {
		step, _ := l.write(key)
		return step.Kind == history.Del || l.grants() && slices.Contains(l.Keys, key) && l.deadline() <= reader.Return
	}
	if !found.Present {
		return last(s.lines, empties) == nil
	}
	source := s.source(reader, key, found)
	before, shown := writer.found(key)
	return step.Kind == history.Append || shown && before == found || source != nil && precedes(source, writer)
}

// listedBefore returns an operation that found a's append before b's, or nil.
func (s *Story) listedBefore(a, b *Line, key string) *Line {
	first, _ := a.write(key)
	second, _ := b.write(key)
	if first.Kind != history.Append || second.Kind != history.Append {
		return nil
	}
	return last(s.core, func(l *Line) bool {
		found, _ := l.found(key)
		i := strings.Index(found.Text, first.Value)
		return i >= 0 && i < strings.Index(found.Text, second.Value)
	})
}
