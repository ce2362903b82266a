// Package audience is the subscribers of one client port: who has which topics, and what each has yet to be sent.
// A message passes through two tables of subscriptions:
//
//	publisher -> the leader of the channel's slot -> its hub's table -> a listener -> one user's table -> subscribers
//
// The hub's table has the listeners, each of which has one connection to it and gets one copy. Every address has a table
// for each user that has subscribed there, and a listener that keeps its topics at the right hubs under that user's login.
// So a message reaches only processes that want it, and subscribers never notice that a leader has changed.
// What may be sent or confirmed is decided in package pubsub.
package audience

import (
	"strings"
	"sync"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/base/shrink"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/listen"
)

// A table has the subscriptions of a hub or of one user.
type table struct {
	listener *listen.Listener // A hub has none.

	mu     sync.RWMutex // Only the loop changes the table, so it reads without the lock.
	topics map[pubsub.Topic]*topic
	// patterns goes by the text before a pattern's first wildcard, so that a message is tried only against those that it may fit.
	patterns      map[string]alike
	prefixLengths [glob.PatternBytesMax + 1]int  // How many keys of patterns have each length.
	removals      struct{ topics, patterns int } // See shrink.Delete.
}

// alike has the patterns with one prefix.
type alike struct {
	topics   map[*topic]struct{}
	bytes    int // This is their length, after the prefix.
	removals int // See shrink.Delete.
}

type topic struct {
	pubsub.Topic
	subscribers int                      // This counts each client of a forwarder, and counts a change before it is confirmed.
	seated      map[*Subscriber]struct{} // These get its messages now.
	departures  int                      // See shrink.Delete.
}

func newTable() *table {
	return &table{topics: map[pubsub.Topic]*topic{}, patterns: map[string]alike{}}
}

// alikeBytesMax bounds one user's patterns with one prefix, since each is tried on every message that has the prefix.
const alikeBytesMax = command.ComparedMax / 64

func (a *table) hasRoomFor(topics []pubsub.Topic) bool {
	more := map[string]int{}
	for _, t := range topics {
		if t.Kind == pubsub.Pattern && a.topics[t] == nil {
			prefix := literalPrefix(t.Name)
			if more[prefix] += len(t.Name) - len(prefix); a.patterns[prefix].bytes+more[prefix] > alikeBytesMax {
				return false
			}
		}
	}
	return true
}

func literalPrefix(pattern string) string {
	if wild := strings.IndexAny(pattern, `*?[\`); wild >= 0 {
		return pattern[:wild]
	}
	return pattern
}

// count adds so many subscribers to a topic, and returns how many it has then.
func (a *table) count(name pubsub.Topic, more int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	t := a.topics[name]
	if t == nil {
		t = &topic{Topic: name, seated: map[*Subscriber]struct{}{}}
		a.add(t)
	}
	t.subscribers += more
	return t.subscribers
}

func (a *table) add(t *topic) {
	if a.topics[t.Topic] = t; t.Kind != pubsub.Pattern {
		return
	}
	prefix := literalPrefix(t.Name)
	set := a.patterns[prefix]
	if set.topics == nil {
		set.topics = map[*topic]struct{}{}
		a.prefixLengths[len(prefix)]++
	}
	set.topics[t] = struct{}{}
	set.bytes += len(t.Name) - len(prefix)
	a.patterns[prefix] = set
}

// seat starts or stops the sending of a topic's messages to a connection that has been counted in or out.
func (a *table) seat(s *Subscriber, name pubsub.Topic, subscribed bool) {
	t := a.topics[name]
	switch {
	case t == nil:
	case subscribed:
		t.seated[s] = struct{}{}
	default:
		if shrink.Delete(&t.seated, s, &t.departures); t.subscribers == 0 && len(t.seated) == 0 {
			a.remove(t)
		}
	}
}

func (a *table) remove(t *topic) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if shrink.Delete(&a.topics, t.Topic, &a.removals.topics); t.Kind != pubsub.Pattern {
		return
	}
	prefix := literalPrefix(t.Name)
	set := a.patterns[prefix]
	set.bytes -= len(t.Name) - len(prefix)
	shrink.Delete(&set.topics, t, &set.removals)
	if a.patterns[prefix] = set; len(set.topics) == 0 {
		shrink.Delete(&a.patterns, prefix, &a.removals.patterns)
		a.prefixLengths[len(prefix)]--
	}
}

// tryCost is what it takes to come to a pattern, as so many bytes compared.
const tryCost = 32

// match visits the topics that a message reaches. It returns how many bytes it has compared, and stops beyond the limit.
func (a *table) match(m command.Message, comparedMax int, visit func(*topic)) (compared int) {
	own := pubsub.Topic{Kind: pubsub.Channel, Name: string(m.Channel)}
	if m.Sharded {
		own.Kind = pubsub.ShardChannel
	}
	if t := a.topics[own]; t != nil {
		visit(t)
	}
	if m.Sharded || len(a.patterns) == 0 {
		return 0
	}
	for n, prefixes := range a.prefixLengths[:min(len(m.Channel), glob.PatternBytesMax)+1] {
		if prefixes == 0 {
			continue
		}
		for t := range a.patterns[own.Name[:n]].topics {
			if compared += tryCost; compared > comparedMax {
				return compared
			}
			fits, cost := glob.Compare([]byte(t.Name[n:]), m.Channel[n:])
			if compared += cost; fits {
				visit(t)
			}
		}
	}
	return compared
}

// Receivers makes a hub's table a command.Audience. The store calls it, on other threads.
func (a *table) Receivers(m command.Message, comparedMax int) (receivers, compared int) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	compared = a.match(m, comparedMax, func(t *topic) { receivers += t.subscribers })
	return receivers, compared
}
