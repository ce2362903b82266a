package access

import (
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/base/glob"
)

// A Scope says which channels some messages may have been for. It has patterns, each followed by a space, and is stored and sent in that form.
type Scope string

// EveryChannel is the scope of a user whose channels are not limited.
const EveryChannel Scope = ""

func scopeOf(patterns []string) Scope {
	slices.Sort(patterns)
	return Scope(strings.Join(slices.Compact(patterns), " ") + " ")
}

// Scope returns one that has all the user's channels.
func (l *Limits) Scope() Scope { return l.scopeWhere(func([]byte) bool { return true }) }

// ScopeOf returns the user's patterns that some of the channels fit.
func (l *Limits) ScopeOf(channels [][]byte) Scope {
	return l.scopeWhere(func(pattern []byte) bool {
		return slices.ContainsFunc(channels, func(channel []byte) bool { return glob.Match(pattern, channel) })
	})
}

func (l *Limits) scopeWhere(counts func(pattern []byte) bool) Scope {
	if l == nil || l.channels.matchAll() {
		return EveryChannel
	}
	var all []string
	for _, pattern := range l.channels {
		if counts(pattern) {
			all = append(all, string(pattern))
		}
	}
	return scopeOf(all)
}

func (s Scope) patterns() []string { return strings.Fields(string(s)) }

// Union returns a scope that has the channels of both.
func (s Scope) Union(other Scope) Scope {
	if s == other || s == EveryChannel {
		return s
	} else if other == EveryChannel {
		return other
	}
	return scopeOf((s + other).patterns())
}

// Has reports whether a channel is in the scope.
func (s Scope) Has(channel string) bool { return s.any(glob.Match, channel) }

// Meets is false only if no channel of the scope fits the pattern.
func (s Scope) Meets(pattern string) bool { return s.any(glob.MayOverlap, pattern) }

func (s Scope) any(test func(pattern, text []byte) bool, text string) bool {
	return s == EveryChannel || slices.ContainsFunc(s.patterns(), func(pattern string) bool { return test([]byte(pattern), []byte(text)) })
}
