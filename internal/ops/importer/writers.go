package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
)

// This file finds a writer whose key is the same again by the time that it is read, as a queue is whose consumer keeps up.

const (
	// namedSinceMax bounds the memory for a source whose writers never stop.
	namedSinceMax = 100_000
	// A Redis compares each key that a connection watches with all the earlier ones, so the suspects are spread over several.
	watchesMax, suspectsMax = 16, 16_000

	watcherRules = "+watch +multi +exec"
)

// A lookout has what a finishing follower knows of the keys that keep being named.
type lookout struct {
	// named counts how often the source has named each key since the last change that came before askedAt, less the times that
	// expiries explain. It is nil until that change has been heard.
	named map[string]int
	// The rest is for a URL that names one database. Other databases may stay in use, and only WATCH tells whose key a name is.
	watches   []suspects
	watchedAt time.Time // This is when there first were suspects.
}

// suspects are keys that one connection watches.
type suspects struct {
	pipe *pipe
	at   location
	keys []string
}

// hasLooked reports whether the suspects, if there are any, have been watched for long enough.
func (l *lookout) hasLooked(now time.Time) bool {
	return now.Sub(l.watchedAt) >= stillMin
}

// noteRepeats takes the names of one round. A key that is named twice more than its expiries explain has a writer.
func (f *follower) noteRepeats(ctx context.Context, named map[string]int, now time.Time) error {
	l := &f.lookout
	if !f.isFinishing() {
		return nil
	}
	begins := l.named == nil || len(l.named) > namedSinceMax
	if begins {
		l.named = map[string]int{}
	}
	for key, times := range named {
		if begins {
			times = 0
		}
		_, isKnown := l.named[key]
		if l.named[key] += times - f.expiriesOf(key, isKnown); f.Database == nil && l.named[key] > 1 {
			f.lastWrite = write{key: key, heard: now}
		}
	}
	if begins || f.Database == nil {
		return nil
	}
	if err := f.endWatches(ctx, now); err != nil {
		return err
	}
	return f.watchSuspects(ctx, now)
}

// expiriesOf returns how many more times a key may be named with no write. That is once for each field that expires about now.
// The first time, it is also once for each database but one in which the key has an expiry, since the ledger forgets those as they go.
func (f *follower) expiriesOf(key string, isKnown bool) (names int) {
	keys := 0
	for database := range f.databases {
		e := f.ledger.get(f.Moves.placeOf(database, key))
		if names += e.written.fields.endingBy(nowMillis() + lingerMillisMax); e.expires != 0 && !isKnown {
			keys++
		}
	}
	return names + max(keys-1, 0)
}

// endWatches notes a write if a suspect has had one.
func (f *follower) endWatches(ctx context.Context, now time.Time) error {
	watches := f.lookout.watches
	f.lookout.watches = nil
	for _, w := range watches {
		defer f.redis.giveBack(w.at, w.pipe)
	}
	for _, w := range watches {
		isTouched, err := w.end(ctx)
		if err != nil {
			f.lookout.watchedAt = time.Time{}
			return err
		}
		if isTouched {
			f.lastWrite = write{w.keys[0], len(w.keys) - 1, now}
		}
	}
	return nil
}

func (s suspects) end(ctx context.Context) (isTouched bool, _ error) {
	replies, err := s.pipe.transact(ctx, []words{{"PING"}})
	return len(replies) == 0, err
}

// watchSuspects watches the keys that have been named twice, or those of them that have been named most.
func (f *follower) watchSuspects(ctx context.Context, now time.Time) error {
	l := &f.lookout
	var keys []string
	for key, times := range l.named {
		if times > 1 {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(a, b string) int { return cmp.Compare(l.named[b], l.named[a]) })
	byLocation := map[location][]string{}
	for _, key := range keys[:min(len(keys), suspectsMax)] {
		at := redisDatabase{f.redis, *f.Database}.locate(key)
		byLocation[at] = append(byLocation[at], key)
	}
	for at, keys := range byLocation {
		for some := range slices.Chunk(keys, (len(keys)+watchesMax-1)/watchesMax) {
			if err := f.watchKeys(ctx, at, some); err != nil {
				return err
			}
		}
	}
	if len(keys) > 0 && l.watchedAt.IsZero() {
		l.watchedAt = now
	}
	return nil
}

func (f *follower) watchKeys(ctx context.Context, at location, keys []string) error {
	p, err := f.redis.borrow(ctx, at)
	if err != nil {
		return err
	}
	f.lookout.watches = append(f.lookout.watches, suspects{p, at, keys})
	commands := make([]words, len(keys)) // A cluster takes only one slot in a command.
	for i, key := range keys {
		commands[i] = words{"WATCH", key}
	}
	_, err = ask(ctx, p, "", commands...)
	return err
}

// tryWatching fails at the start if the source would refuse a watch, and not once its writers have stopped.
func (f *follower) tryWatching(ctx context.Context) error {
	if f.Database == nil {
		return nil
	}
	const key = draftPrefix + "watch"
	err := f.watchKeys(ctx, redisDatabase{f.redis, *f.Database}.locate(key), []string{key})
	if err == nil {
		err = f.endWatches(ctx, time.Time{})
	}
	if _, refused := err.(refusal); refused {
		return fmt.Errorf("to --follow one database, the source's user also needs the ACL rules %s: %w", watcherRules, err)
	}
	return err
}

// A write is the latest sign of a writer.
type write struct {
	key    string
	others int // It may have been to one of so many other keys instead.
	heard  time.Time
}

func (w write) String() string {
	if w.others > 0 {
		return fmt.Sprintf("%.200q or one of %d other keys", w.key, w.others)
	}
	return fmt.Sprintf("%.200q", w.key)
}
