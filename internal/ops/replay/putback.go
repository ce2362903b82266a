package replay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/importer"
)

// A Selection chooses the keys that are to be put back into a cluster that serves.
type Selection struct {
	Pattern []byte
	// Changes, if it is set, leaves only the keys whose last change lies in its window.
	Changes *Changes
}

// Passed counts the keys that fit the pattern, but were not chosen.
type Passed struct {
	Unchanged, ChangedLater int64
	Feeds                   int64 // To put back the stream of a feed would mislead its readers.
}

// PutBack gives the chosen keys of a backup or a cut to p. It reads all of the source before it writes.
func (s Selection) PutBack(ctx context.Context, from backup.Source, p *importer.PutBack, progress func(string)) (passed Passed, _ error) {
	if s.Changes != nil {
		if err := s.each(ctx, s.Changes.until, progress, new(Passed), p.Expect); err != nil {
			return passed, err
		}
	}
	err := s.each(ctx, from, progress, &passed, p.Write)
	return passed, err
}

func (s Selection) each(ctx context.Context, from backup.Source, progress func(string), passed *Passed, use func(context.Context, importer.Saved) error) error {
	return backup.ReadGroups(ctx, from, progress, func(g backup.Group) error {
		saved := importer.Saved{State: g.State, Time: g.Time}
		for item := range g.Items() {
			isStream := func(f kv.Feed) bool { return bytes.Equal(f.Stream, item.Key) }
			switch {
			case !glob.Match(s.Pattern, item.Key):
			case item.Type == kv.Stream && slices.ContainsFunc(g.State.Tx(item.Slot).Declarations().Feeds, isStream):
				passed.Feeds++
			case s.Changes != nil && s.Changes.last(item) == never:
				passed.Unchanged++
			case s.Changes != nil && s.Changes.last(item) == later:
				passed.ChangedLater++
			default:
				saved.Keys = append(saved.Keys, importer.SavedKey{Slot: item.Slot, Name: string(item.Key)})
			}
		}
		return use(ctx, saved)
	})
}

// Changes says when some keys last changed: between two cuts, which is its window, or later.
type Changes struct {
	// Known is where the archive ended. Changes after that are not known, and nor are those in the Gaps, which lie after the window.
	Known time.Time
	Gaps  []Times

	until *Cut
	keys  map[importer.SavedKey]when
	slots map[uint16]when // These have been flushed.
}

type when uint8

const (
	never when = iota
	inWindow
	later
)

func (c *Changes) last(item kv.Item) when {
	return max(c.slots[item.Slot], c.keys[importer.SavedKey{Slot: item.Slot, Name: string(item.Key)}])
}

// Changes reads the archive from one cut to its end, for the keys that fit a pattern.
func (a *Archive) Changes(ctx context.Context, pattern []byte, from, until *Cut) (*Changes, error) {
	if !until.Until.After(from.Until) {
		return nil, errors.New("--changed-until must be later than --at")
	}
	c := &Changes{until: until, keys: map[importer.SavedKey]when{}, slots: map[uint16]when{}}
	covered, err := a.Walk(ctx, Walk{
		Times: Times{From: from.Until},
		Wants: func(e kv.Effect) bool { return touches(e, func(key []byte) bool { return glob.Match(pattern, key) }) },
		Gap:   func(from, to time.Time) { c.Gaps = append(c.Gaps, Times{from, to}) },
		Change: func(change Change) {
			w := inWindow
			if change.After.After(until.Until) {
				w = later
			}
			if change.Kind == kv.Flush {
				c.slots[change.Slot] = w
			}
			for _, key := range keysOf(change.Effect) {
				c.keys[importer.SavedKey{Slot: change.Slot, Name: string(key)}] = w
			}
		},
	})
	if i := slices.IndexFunc(c.Gaps, func(gap Times) bool { return gap.From.Before(until.Until) }); err == nil && i >= 0 {
		err = fmt.Errorf("the archive lacks changes from %s to %s, so it cannot tell which keys changed between your two times; "+
			"choose times on one side of that, or leave out --changed-until", FormatTime(c.Gaps[i].From), FormatTime(c.Gaps[i].Until))
	}
	c.Known = covered.Until
	return c, err
}

// keysOf returns those that an effect names.
func keysOf(e kv.Effect) [][]byte {
	switch e.Kind {
	case kv.Flush:
		return nil
	case kv.Rename:
		return [][]byte{e.Key, e.Value}
	}
	return [][]byte{e.Key}
}

// touches reports whether an effect may change a key that is wanted.
func touches(e kv.Effect, wanted func(key []byte) bool) bool {
	return e.Kind == kv.Flush || slices.ContainsFunc(keysOf(e), wanted)
}
