package replay

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/importer"
)

// A Selection chooses the keys that are to be put back into a cluster that serves.
type Selection struct {
	Pattern []byte
	// Changes, if it is set, leaves only the keys whose last change lies in its window.
	Changes *Changes
	// Unclocked means that the present time by the source's clock is not known. Keys that expire then count as Undated.
	Unclocked bool
	// List is told of each key that changed in the window and is not put back as it was before, and of each that is refused. In a dry run,
	// it is also told of each that would be written.
	List func(database int, key, what string)
}

// Counts say what became of the keys that fit the pattern.
type Counts struct {
	Fates     [importer.Fates]int64
	Unchanged int64
	Feeds     int64 // To put back the stream of a feed would mislead its readers.
	New       int64 // These were made in the window, and not deleted in it.
	// Doubtful keys were written and then deleted or written again in the window, and do not come back with what was written. Some are also among the Fates.
	Doubtful int64
	// OnEdge are those among the Fates that stay as they are, although their last change may have come just before the window's end.
	OnEdge int64
	// Undated keys expire, and may be put back for too long or be taken for expired, since it is not known how old the source is.
	Undated int64
}

// A Writer is an importer.PutBack.
type Writer interface {
	Expect(context.Context, importer.Saved) error
	Write(ctx context.Context, s importer.Saved, tell func(_ importer.SavedKey, _ importer.Fate, why string)) error
}

// PutBack gives the chosen keys of a backup or a cut to the writer. It reads all of the source before it writes.
func (s Selection) PutBack(ctx context.Context, from backup.Source, w Writer, dryRun bool, progress func(string)) (Counts, error) {
	r := &putBack{Selection: s, dryRun: dryRun}
	if s.Changes != nil {
		expect := func(ctx context.Context, _ backup.Group, saved importer.Saved) error { return w.Expect(ctx, saved) }
		if err := s.each(ctx, s.Changes.until, progress, func(importer.SavedKey, passed) {}, expect); err != nil {
			return Counts{}, err
		}
	}
	err := s.each(ctx, from, progress, r.pass, func(ctx context.Context, g backup.Group, saved importer.Saved) error {
		r.noteUndated(g, saved.Keys)
		return w.Write(ctx, saved, r.tellOfOld)
	})
	if err == nil && s.Changes != nil {
		err = r.putBackNew(ctx, w)
	}
	return r.Counts, err
}

// passed is a reason not to choose a key that fits the pattern.
type passed uint8

const (
	ofFeed passed = iota
	unchanged
	changedLater
)

func (s Selection) each(ctx context.Context, from backup.Source, progress func(string), pass func(importer.SavedKey, passed), use func(context.Context, backup.Group, importer.Saved) error) error {
	return backup.ReadGroups(ctx, from, progress, func(g backup.Group) error {
		saved := importer.Saved{State: g.State, Time: g.Time}
		for item := range g.Items() {
			if !glob.Match(s.Pattern, item.Key) {
				continue
			}
			key := importer.SavedKey{Slot: item.Slot, Name: string(item.Key)}
			isStream := func(f kv.Feed) bool { return bytes.Equal(f.Stream, item.Key) }
			switch {
			case item.Type == kv.Stream && slices.ContainsFunc(g.State.Tx(item.Slot).Declarations().Feeds, isStream):
				pass(key, ofFeed)
			case s.courseOf(key).later:
				pass(key, changedLater)
			case s.Changes != nil && !s.courseOf(key).inWindow:
				pass(key, unchanged)
			default:
				saved.Keys = append(saved.Keys, key)
			}
		}
		return use(ctx, g, saved)
	})
}

func (s Selection) courseOf(key importer.SavedKey) *course {
	if s.Changes == nil {
		return new(course)
	}
	return s.Changes.of(key.Slot, key.Name)
}

// A putBack is one run.
type putBack struct {
	Selection
	Counts
	dryRun  bool
	undated map[importer.SavedKey]bool // These are of the group that is being written.
}

func (r *putBack) noteUndated(g backup.Group, keys []importer.SavedKey) {
	if r.undated = nil; g.IsDated && !r.Unclocked {
		return
	}
	r.undated = map[importer.SavedKey]bool{}
	for _, key := range keys {
		if v, expiry, _ := g.State.Tx(key.Slot).Get([]byte(key.Name)); expiry != kv.Never || v.Type == kv.TimedHash {
			r.undated[key] = true
		}
	}
}

func (r *putBack) list(key importer.SavedKey, what string) {
	r.List(int(placement.DatabaseOf(key.Slot)), key.Name, what)
}

// leave lists a key that is not put back, if it changed in the window.
func (r *putBack) leave(key importer.SavedKey, why string) {
	c := r.courseOf(key)
	if c.settled = true; c.inWindow || c.onEdge {
		r.list(key, why)
	}
}

func (r *putBack) pass(key importer.SavedKey, why passed) {
	switch why {
	case ofFeed:
		r.Feeds++
		r.leave(key, "is the stream of a feed, and stays as it is")
	case unchanged:
		r.Unchanged++
	case changedLater:
		r.tell(key, importer.ChangedLater, "")
	}
}

// tell counts a key's fate, and reports whether the key is written.
func (r *putBack) tell(key importer.SavedKey, fate importer.Fate, refusal string) (written bool) {
	r.Fates[fate]++
	r.courseOf(key).settled = true
	if fate == importer.Created && r.Changes != nil {
		r.Changes.created[key] = true
	}
	switch fate {
	case importer.Created, importer.Replaced:
		if r.dryRun {
			r.list(key, map[importer.Fate]string{importer.Created: "would be created", importer.Replaced: "would be replaced"}[fate])
		}
		return true
	case importer.Differs:
		r.leave(key, "has another value in the cluster, which stays")
	case importer.ChangedLater:
		if r.courseOf(key).onEdge {
			r.OnEdge++
			r.leave(key, "changed at about the second time, perhaps just before it, and stays as it is")
		} else {
			r.leave(key, "changed again later, and stays as it is")
		}
	case importer.Expired:
		r.leave(key, "would have expired by now")
	case importer.Refused:
		r.list(key, refusal)
	}
	return false
}

// tellOfOld is for a key as it was before the window.
func (r *putBack) tellOfOld(key importer.SavedKey, fate importer.Fate, refusal string) {
	c := r.courseOf(key)
	if fate == importer.Expired && c.written && c.deleted { // It was a hold, so only its later value can come back.
		return
	}
	// Nothing shows whether the write was a sale or a part of the damage.
	written, hasExpired := r.tell(key, fate, refusal), fate == importer.Created && !c.gone
	if written && (c.altered && c.gone || (c.written || c.retimed) && hasExpired) {
		r.Doubtful++
		r.list(key, "was written between the two times before it went, and comes back without that write")
	} else if fate == importer.Replaced && c.rewritten {
		r.Doubtful++
		r.list(key, "was written more than once between the two times, and comes back without any of those writes")
	}
	if written && r.undated[key] {
		r.Undated++
		r.list(key, "has an expiry that may be wrong, and may have ended already")
	} else if fate == importer.Expired && r.Unclocked {
		r.Undated++
		r.list(key, "is taken for expired, by a clock that may be wrong")
	}
}

// putBackNew is for the keys that changed in the window, but were absent before it.
func (r *putBack) putBackNew(ctx context.Context, w Writer) error {
	var deleted []importer.SavedKey
	for _, slot := range slices.Sorted(maps.Keys(r.Changes.slots)) {
		keys := r.Changes.slots[slot].keys
		for _, name := range slices.Sorted(maps.Keys(keys)) {
			switch c, key := keys[name], (importer.SavedKey{Slot: slot, Name: name}); {
			case c.settled || !c.written || !glob.Match(r.Pattern, []byte(name)): // Only one key of a RENAME need fit.
			case c.later:
				r.tell(key, importer.ChangedLater, "")
			case c.deleted:
				deleted = append(deleted, key)
			default:
				r.New++
				r.leave(key, "was made between the two times, and not deleted")
			}
		}
	}
	if len(deleted) == 0 {
		return nil
	}
	saved, err := r.Changes.rebuild(ctx, deleted)
	if err != nil {
		return err
	}
	defer saved.State.Close()
	err = w.Write(ctx, saved, func(key importer.SavedKey, fate importer.Fate, refusal string) {
		if r.tell(key, fate, refusal) {
			r.list(key, "was made and deleted between the two times, and comes back with its last value")
		}
	})
	for _, key := range deleted {
		if err == nil && !r.courseOf(key).settled {
			r.Doubtful++
			r.leave(key, "was written and deleted between the two times, and is not put back, since its last whole value is not known")
		}
	}
	return err
}
