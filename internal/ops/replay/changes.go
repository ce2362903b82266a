package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/ops/importer"
)

// Changes says what became of some keys between two cuts, which is its window, and whether they changed later.
type Changes struct {
	// Known is where the archive ended. Changes after that are not known, and nor are those in the Gaps, which lie after the window.
	Known time.Time
	Gaps  []Times

	archive     *Archive
	from, until *Cut
	slots       map[uint16]*slotChanges
	created     map[importer.SavedKey]bool // These were missing, and have been put back.
}

type slotChanges struct {
	keys   map[string]*course
	others course // This is what flushes have done to the keys that nothing else has touched.
}

// A course is what has happened to a key since the window began.
type course struct {
	inWindow, later bool
	onEdge          bool // A change that counts as later may have come before the time that the user gave for the window's end.
	// These are about the window alone.
	altered   bool // It had a change that left it there, even if only to its expiry.
	edited    bool // It had such a change to its value.
	rewritten bool // It had a later one too.
	editedAt  time.Time
	retimed   bool // Its expiry was changed after that.
	written   bool // It was given data.
	deleted   bool // That was its last change. One that was renamed is not, since its data lives on.
	gone      bool // It was deleted or renamed.

	settled bool // It has been put back, or its user has been told why not.
}

// A side says when a change was made.
type side uint8

const (
	inWindow side = iota
	onEdge
	afterWindow
)

func (c *course) note(change Change, key []byte, when side) {
	e := change.Effect
	if when != inWindow {
		c.later, c.onEdge = true, when == onEdge // A change after that settles it.
		return
	}
	c.inWindow, c.deleted = true, e.Kind == kv.Remove || e.Kind == kv.Flush && (c.deleted || !c.gone)
	c.gone = c.deleted || e.Kind == kv.Flush || e.Kind == kv.Rename && slices.Equal(key, e.Key)
	c.altered = c.altered || !c.gone
	c.retimed = c.retimed || c.edited && e.Kind.OnlyTimes()
	if !c.gone && !e.Kind.OnlyTimes() { // One command may have many effects on a collection.
		c.rewritten = c.rewritten || c.edited && (e.Kind == kv.Put || !change.At.Equal(c.editedAt))
		c.edited, c.editedAt = true, change.At
	}
	c.written = c.written || !c.gone && !e.Kind.OnlyTimes() && e.Kind != kv.RemoveElement && e.Kind != kv.RemoveRange
}

// of returns a key's course. The keys that only a flush has changed share theirs.
func (c *Changes) of(slot uint16, key string) *course {
	s := c.slots[slot]
	switch {
	case s == nil:
		return new(course)
	case s.keys[key] == nil:
		return &s.others
	}
	return s.keys[key]
}

// sideOf allows for the window's last cut being up to 2 s older than the time that it stands for. A change is dated no later than it was made.
func (c *Changes) sideOf(change Change) side {
	switch {
	case !change.After.After(c.until.Until):
		return inWindow
	case c.until.standsFor.After(c.until.Until) && !change.At.After(c.until.standsFor):
		return onEdge
	}
	return afterWindow
}

func (c *Changes) note(change Change) {
	s, when := c.slots[change.Slot], c.sideOf(change)
	if s == nil {
		s = &slotChanges{keys: map[string]*course{}}
		c.slots[change.Slot] = s
	}
	if change.Kind == kv.Flush {
		s.others.note(change, nil, when)
		for _, each := range s.keys {
			each.note(change, nil, when)
		}
	}
	for _, key := range keysOf(change.Effect) {
		if s.keys[string(key)] == nil {
			s.keys[string(key)] = new(s.others)
		}
		s.keys[string(key)].note(change, key, when)
	}
}

// Changes reads the archive from one cut to its end, for the keys that fit a pattern.
func (a *Archive) Changes(ctx context.Context, pattern []byte, from, until *Cut) (*Changes, error) {
	if !until.Until.After(from.Until) {
		return nil, errors.New("--changed-until must be later than --at")
	}
	c := &Changes{archive: a, from: from, until: until, slots: map[uint16]*slotChanges{}, created: map[importer.SavedKey]bool{}}
	covered, err := a.Walk(ctx, Walk{
		Times:  Times{From: from.Until},
		Wants:  func(e kv.Effect) bool { return touches(e, func(key []byte) bool { return glob.Match(pattern, key) }) },
		Gap:    func(from, to time.Time) { c.Gaps = append(c.Gaps, Times{from, to}) },
		Change: c.note,
	})
	if err == nil && slices.ContainsFunc(c.Gaps, func(gap Times) bool { return gap.From.After(gap.Until.Add(archive.Reach)) }) {
		err = errors.New("some times since --at have come twice, as when clocks are set back, so they cannot tell which changes came later; leave out --changed-until")
	}
	if i := slices.IndexFunc(c.Gaps, func(gap Times) bool { return gap.From.Before(until.Until) }); err == nil && i >= 0 {
		err = fmt.Errorf("the archive lacks changes from %s to %s, so it cannot tell which keys changed between your two times; "+
			"choose times on one side of that, or leave out --changed-until", FormatTime(c.Gaps[i].From), FormatTime(c.Gaps[i].Until))
	}
	c.Known = covered.Until
	return c, err
}

// Overtaken reads on in the archive as it is after the keys were put back. It returns those that had been written and deleted again just before,
// which nothing could show at the time. One that was put back, deleted and written again looks the same.
func (c *Changes) Overtaken(ctx context.Context, now *Archive) (keys []importer.SavedKey, _ error) {
	type step uint8
	const untouched, written, deleted, rewritten step = 0, 1, 2, 3
	steps := map[importer.SavedKey]step{}
	note := func(key importer.SavedKey, removes bool) {
		switch was := steps[key]; {
		case !c.created[key]:
		case was == untouched && !removes, was == written && removes:
			steps[key]++
		case was == deleted && !removes:
			steps[key], keys = rewritten, append(keys, key)
		}
	}
	covered, err := now.Walk(ctx, Walk{
		Times: Times{From: c.Known},
		Wants: func(e kv.Effect) bool {
			return touches(e, func(key []byte) bool { return c.created[importer.SavedKey{Slot: e.Slot, Name: string(key)}] })
		},
		Gap: func(from, to time.Time) { c.Gaps = append(c.Gaps, Times{from, to}) },
		Change: func(change Change) {
			for i, key := range keysOf(change.Effect) {
				note(importer.SavedKey{Slot: change.Slot, Name: string(key)}, change.Kind == kv.Remove || change.Kind == kv.Rename && i == 0)
			}
			if change.Kind == kv.Flush {
				for key := range steps {
					if key.Slot == change.Slot {
						note(key, true)
					}
				}
			}
		},
	})
	if err == nil {
		c.Known = covered.Until
	}
	return keys, err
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
