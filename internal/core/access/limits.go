// Package access says which keys and channels a user may use. Its patterns mean what they do in Valkey's ACL.
package access

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/harrowgate/tappet/internal/base/glob"
)

// patternsMax bounds the work of checking one name.
const patternsMax = 64

// Limits list all that a user may use. They never change. A nil pointer allows everything, and the zero value nothing.
type Limits struct{ keys, channels patterns }

type patterns [][]byte

// NewLimits returns nil if the patterns allow everything. Its errors quote nothing.
func NewLimits(keys, channels []string) (*Limits, error) {
	k, keysErr := parsePatterns(keys)
	c, channelsErr := parsePatterns(channels)
	if err := errors.Join(keysErr, channelsErr); err != nil || k.matchAll() && c.matchAll() {
		return nil, err
	}
	return &Limits{k, c}, nil
}

func parsePatterns(texts []string) (all patterns, _ error) {
	if len(texts) > patternsMax {
		return nil, fmt.Errorf("a user may have at most %d patterns for keys, and as many for channels", patternsMax)
	}
	unfit := func(r rune) bool { return r == ' ' || r == utf8.RuneError || !unicode.IsPrint(r) }
	for _, text := range texts {
		if text == "" || len(text) > glob.PatternBytesMax || strings.ContainsFunc(text, unfit) {
			return nil, fmt.Errorf("a pattern must be 1 to %d bytes of printable text, with no spaces; ? stands for any one byte", glob.PatternBytesMax)
		}
		all = append(all, []byte(text))
	}
	return all, nil
}

func (p patterns) match(name []byte) bool {
	return slices.ContainsFunc(p, func(pattern []byte) bool { return glob.Match(pattern, name) })
}

func (p patterns) has(text string) bool {
	return slices.ContainsFunc(p, func(pattern []byte) bool { return string(pattern) == text })
}

func (p patterns) matchAll() bool { return p.has("*") }

// AllowsKey reports whether the user may read the key, and write it if its role writes.
func (l *Limits) AllowsKey(key []byte) bool { return l == nil || l.keys.match(key) }

// AllowsAllKeys reports whether only the user's channels are limited, if anything is.
func (l *Limits) AllowsAllKeys() bool { return l == nil || l.keys.matchAll() }

// AllowsAnyKey is false for a user who has no key at all.
func (l *Limits) AllowsAnyKey() bool { return l == nil || len(l.keys) > 0 }

// AllowsPrefix reports whether one pattern allows every key that begins with the prefix.
func (l *Limits) AllowsPrefix(prefix []byte) bool {
	return l == nil || slices.ContainsFunc(l.keys, func(pattern []byte) bool { return glob.EndsInStar(pattern) && glob.Match(pattern, prefix) })
}

// AllowsChannel reports whether the user may subscribe to the channel, and publish on it if its role writes.
func (l *Limits) AllowsChannel(channel []byte) bool { return l == nil || l.channels.match(channel) }

// AllowsAnyChannel is false for a user who has no channel at all.
func (l *Limits) AllowsAnyChannel() bool { return l == nil || len(l.channels) > 0 }

// AllowsChannelPattern reports whether the user may subscribe to a pattern. As in Valkey, it must be one of the user's own, letter for letter.
func (l *Limits) AllowsChannelPattern(pattern []byte) bool {
	return l == nil || l.channels.matchAll() || l.channels.has(string(pattern))
}

// Words returns the patterns as Valkey writes them, with ~ before those of keys and & before those of channels.
func (l *Limits) Words() (words []string) {
	if l == nil {
		return []string{"~*", "&*"}
	}
	for _, pattern := range l.keys {
		words = append(words, "~"+string(pattern))
	}
	for _, pattern := range l.channels {
		words = append(words, "&"+string(pattern))
	}
	return words
}

// Equal reports whether both have the same patterns.
func (l *Limits) Equal(other *Limits) bool {
	return l == other || slices.Equal(l.Words(), other.Words())
}
