package replay

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/importer"
)

// An emptyCluster takes every key that has not expired by its time, and describes it.
type emptyCluster struct {
	now  time.Time
	keys map[string]string
}

func (emptyCluster) Expect(context.Context, importer.Saved) error { return nil }

func (c emptyCluster) Write(_ context.Context, s importer.Saved, tell func(importer.SavedKey, importer.Fate, string)) error {
	for _, key := range s.Keys {
		tx := s.State.Tx(key.Slot)
		v, expiry, _ := tx.Get([]byte(key.Name))
		text := string(v.Bytes())
		if v.Type != kv.String {
			for name, value := range tx.Elements([]byte(key.Name)).All() {
				text += fmt.Sprintf("%s=%s;", name, value)
			}
		}
		if expiry != kv.Never {
			ends := s.Time.Add(time.Duration(expiry)*time.Millisecond - s.State.Now())
			if text += " until " + ends.Format("04:05"); !ends.After(c.now) {
				tell(key, importer.Expired, "")
				continue
			}
		}
		c.keys[key.Name] = text
		tell(key, importer.Created, "")
	}
	return nil
}

func (r *rig) hold(g placement.GroupID, key, value string, until int) {
	r.change(g, key, func(tx kv.Tx, key []byte) { tx.Put(key, []byte(value), 1000*int64(until)) })
}

// undo puts back the keys that begin with "t:", and returns those that are written and those that are listed.
func (r *rig) undo(from, until time.Time) (written, listed map[string]string, _ Counts) {
	r.Helper()
	changes, err := r.changes(from, until)
	r.must(err)
	cluster, listed := emptyCluster{second(r.now), map[string]string{}}, map[string]string{}
	s := Selection{Pattern: []byte("t:*"), Changes: changes, List: func(_ int, key, what string) { listed[key] += what }}
	counts, err := s.PutBack(r.Context(), changes.from, cluster, false, nil)
	r.must(err)
	return cluster.keys, listed, counts
}

func (r *rig) changes(from, until time.Time) (*Changes, error) {
	a := r.open()
	first, _ := a.At(r.Context(), from)
	last, _ := a.At(r.Context(), until)
	return a.Changes(r.Context(), []byte("t:*"), first, last)
}

// B3033.
func TestEveryKeyThatChangedInTheWindowIsPutBackOrListed(t *testing.T) {
	r := newRig(t, 1)
	put := func(tx kv.Tx, key []byte) {
		tx.Create(key, kv.Hash, kv.Never)
		tx.Elements(key).Put([]byte("a"), []byte("1"))
		tx.Elements(key).Put([]byte("b"), []byte("2"))
	}
	for _, key := range []string{"t:same", "t:deleted", "t:rewritten", "t:refunded", "t:{f}flushed", "t:{x}renamed"} {
		r.set(1, key, "old")
	}
	r.hold(1, "t:held", "held", 2)
	from := r.cut()
	for _, key := range []string{"t:rewritten", "t:held", "t:new", "t:new-refunded", "t:new-kept", "t:{f}new-flushed", "t:{x}temporary", "other"} {
		r.set(1, key, "sold")
	}
	r.hold(1, "t:new-hold", "held", 60)
	r.hold(1, "t:new-brief", "held", 2)
	r.change(1, "t:new-hash", put)
	r.change(1, "t:new-drained", put)
	r.change(1, "t:new-drained", func(tx kv.Tx, key []byte) { tx.Elements(key).Remove([]byte("a")) })
	for _, key := range []string{"t:deleted", "t:rewritten", "t:refunded", "t:held", "t:new", "t:new-refunded", "t:new-hold", "t:new-brief", "t:new-hash", "t:new-drained", "other"} {
		r.delete(1, key)
	}
	r.change(1, "f", func(tx kv.Tx, _ []byte) { tx.Flush() })
	r.change(1, "t:{x}renamed", func(tx kv.Tx, key []byte) { tx.Rename(key, []byte("other{x}")) })
	r.change(1, "t:{x}temporary", func(tx kv.Tx, key []byte) { tx.Rename(key, []byte("other{x}")) })
	until := r.cut()
	for _, key := range []string{"t:refunded", "t:new-refunded", "t:after"} {
		r.set(1, key, "resold")
		r.delete(1, key)
	}
	r.cut()

	written, listed, counts := r.undo(from, until)
	if want := map[string]string{"t:deleted": "old", "t:rewritten": "old", "t:{f}flushed": "old", "t:{x}renamed": "old",
		"t:held": "sold", "t:new": "sold", "t:{f}new-flushed": "sold", "t:new-hold": "held until 01:00", "t:new-hash": "a=1;b=2;"}; !maps.Equal(written, want) {
		t.Errorf("it writes %q", written)
	}
	if want := []string{"t:held", "t:new", "t:new-brief", "t:new-drained", "t:new-hash", "t:new-hold", "t:new-kept", "t:new-refunded", "t:refunded",
		"t:rewritten", "t:{f}new-flushed", "t:{x}temporary"}; !slices.Equal(slices.Sorted(maps.Keys(listed)), want) {
		t.Errorf("it lists %q", listed)
	}
	if want := (Counts{Fates: [importer.Fates]int64{importer.Created: 9, importer.ChangedLater: 2, importer.Expired: 1}, Unchanged: 1, New: 2, Doubtful: 2}); counts != want {
		t.Errorf("it counts %+v", counts)
	}
}

// B3423
func TestAKeyThatWasAlteredBeforeItWentIsListed(t *testing.T) {
	r := newRig(t, 1)
	r.hold(1, "t:sold", "ann", 60)
	r.change(1, "t:free", func(tx kv.Tx, key []byte) {
		tx.Create(key, kv.Set, kv.Never)
		tx.Elements(key).Put([]byte("4A"), nil)
		tx.Elements(key).Put([]byte("4B"), nil)
	})
	from := r.cut()
	r.change(1, "t:sold", func(tx kv.Tx, key []byte) { tx.Expire(key, kv.Never) })
	r.change(1, "t:free", func(tx kv.Tx, key []byte) { tx.Elements(key).Remove([]byte("4A")) })
	r.delete(1, "t:sold")
	r.delete(1, "t:free")
	until := r.cut()
	r.cut()
	if _, listed, counts := r.undo(from, until); len(listed) != 2 || counts.Doubtful != 2 {
		t.Errorf("it lists %q, and counts %+v", listed, counts)
	}
}

func TestAWindowMustHaveNoGap(t *testing.T) {
	r := newRig(t, 1)
	from, until := r.cut(), r.cut()
	r.set(1, "t:lost", "1")
	r.rebase(1)
	end := r.cut()
	if changes, err := r.changes(from, until); err != nil || len(changes.Gaps) != 1 || !changes.Known.Equal(end) {
		t.Errorf("the changes are %+v, %v", changes, err)
	}
	_, err := r.changes(from, end)
	r.fails(err, "cannot tell which keys changed")
	_, err = r.changes(from, from)
	r.fails(err, "must be later")
}

// B3041. One key has its expiry from before the base, and the other gets it in the window.
func TestAnExpiryThatAFeedReportsIsNoChange(t *testing.T) {
	r := newRig(t, 1)
	r.change(1, "x", func(tx kv.Tx, _ []byte) {
		tx.Declare(kv.Declarations{Era: 1, Feeds: []kv.Feed{{Stream: []byte("{x}feed"), Prefix: []byte("t:")}}})
	})
	r.set(1, "t:{x}ticket", "ann")
	r.hold(1, "t:{x}hold", "bob", 3)
	r.next.Bases = nil
	r.rebase(1)
	from := r.cut()
	r.change(1, "t:{x}ticket", func(tx kv.Tx, key []byte) { tx.Expire(key, 3000) })
	until := r.cut()
	r.cut()
	r.write(1, func(d *kv.Draft) {
		if d.Reap(10); !d.Removes() {
			t.Fatal("no expiry is logged")
		}
	})
	r.cut()
	if got := r.history("t:{x}hold", Times{}) + r.history("t:{x}ticket", Times{}); got != "00:00Z kept, expiring in 2s" {
		t.Errorf("the histories are %q", got)
	}
	if written, listed, _ := r.undo(from, until); written["t:{x}ticket"] != "ann" || len(listed) > 0 {
		t.Errorf("it writes %q, and lists %q", written, listed)
	}
}

// B3224. One hash loses a field, and the other its only one. A client's removal of a field that has time left is a change.
func TestAFieldThatLapsesIsNoChange(t *testing.T) {
	r := newRig(t, 1)
	for key, fields := range map[string][]string{"t:some": {"held", "sold", "kept"}, "t:all": {"held", "sold"}, "t:released": {"held", "sold", "kept"}} {
		r.change(1, key, func(tx kv.Tx, key []byte) {
			tx.Create(key, kv.Hash, kv.Never)
			for _, field := range fields {
				tx.Elements(key).Put([]byte(field), []byte("1"))
			}
			tx.Fields(key).Expire([]byte("held"), 3000)
		})
	}
	from := r.cut()
	for _, key := range []string{"t:some", "t:all", "t:released"} {
		r.change(1, key, func(tx kv.Tx, key []byte) { tx.Elements(key).Remove([]byte("sold")) })
	}
	until := r.cut()
	r.change(1, "t:released", func(tx kv.Tx, key []byte) {
		tx.Fields(key).Expire([]byte("held"), kv.Never)
		tx.Elements(key).Remove([]byte("held"))
	})
	r.cut()
	r.write(1, func(d *kv.Draft) {
		if d.ReapFields(10, func([]byte) bool { return false }); !d.Removes() {
			t.Fatal("no field is reaped")
		}
	})
	r.cut()
	if written, listed, _ := r.undo(from, until); len(written) != 2 || len(listed) != 1 || listed["t:released"] == "" {
		t.Errorf("it writes %q, and lists %q", written, listed)
	}
}

// B3043.
func TestARefundWhileKeysArePutBackIsFoundAfterwards(t *testing.T) {
	r := newRig(t, 1)
	keys := []string{"t:refunded", "t:quiet", "t:refunded-afterwards"}
	for _, key := range keys {
		r.set(1, key, "ann")
	}
	from := r.cut()
	for _, key := range keys {
		r.delete(1, key)
	}
	changes, err := r.changes(from, r.cut())
	r.must(err)
	r.set(1, "t:refunded", "bob")
	r.delete(1, "t:refunded")
	cluster := emptyCluster{keys: map[string]string{}}
	_, err = Selection{Pattern: []byte("t:*"), Changes: changes}.PutBack(t.Context(), changes.from, cluster, false, nil)
	r.must(err)
	for key, value := range cluster.keys {
		r.set(1, key, value)
	}
	r.delete(1, "t:refunded-afterwards")
	r.cut()
	if got, err := changes.Overtaken(t.Context(), r.open()); err != nil || len(got) != 1 || got[0].Name != "t:refunded" {
		t.Errorf("it finds %v, %v", got, err)
	}
}

// B3640. The deploy gives both tickets an expiry, which ends.
func TestAKeyThatWasResoldBeforeItExpiredIsListed(t *testing.T) {
	r := newRig(t, 1)
	r.set(1, "t:resold", "ann")
	r.set(1, "t:kept", "cy")
	from := r.cut()
	r.set(1, "t:resold", "bob")
	for _, key := range []string{"t:resold", "t:kept"} {
		r.change(1, key, func(tx kv.Tx, key []byte) { tx.Expire(key, 1500) })
	}
	r.cut()
	if written, listed, counts := r.undo(from, r.cut()); len(written) != 2 || len(listed) != 1 || listed["t:resold"] == "" || counts.Doubtful != 1 {
		t.Errorf("it writes %q, lists %q, and counts %+v", written, listed, counts)
	}
}

// B3645. Both keys are deleted after the cut that stands for the second time.
func TestAKeyThatWentJustBeforeTheSecondTimeIsListed(t *testing.T) {
	r := newRig(t, 1)
	r.set(1, "t:deleted", "ann")
	r.set(1, "t:refunded", "bob")
	from, last := r.cut(), r.cut()
	r.now--
	r.delete(1, "t:deleted")
	r.now++
	r.delete(1, "t:refunded")
	r.cut()
	if written, listed, counts := r.undo(from, last.Add(time.Second/2)); len(written) != 0 || len(listed) != 1 || listed["t:deleted"] == "" || counts.OnEdge != 1 {
		t.Errorf("it writes %q, lists %q, and counts %+v", written, listed, counts)
	}
	if _, listed, _ := r.undo(from, last); len(listed) != 0 {
		t.Errorf("for the cut's own time it lists %q", listed)
	}
}

func TestAKeyThatExpiresIsListedIfItsBackupHasNoDates(t *testing.T) {
	r, dir := newRig(t, 1), backup.At(t.TempDir())
	r.set(1, "t:sold", "ann")
	r.hold(1, "t:held", "bob", 60)
	r.must(backup.Write(t.Context(), dir, &backup.Manifest{Cluster: "old", Groups: 1}, func(w *backup.Writer) error { return w.Add(1, r.groups[1].state.Freeze(), 0) }))
	var listed []string
	s := Selection{Pattern: []byte("t:*"), List: func(_ int, key, _ string) { listed = append(listed, key) }}
	counts, err := s.PutBack(t.Context(), dir, emptyCluster{keys: map[string]string{}}, false, nil)
	if err != nil || counts.Fates[importer.Created] != 2 || counts.Undated != 1 || !slices.Equal(listed, []string{"t:held"}) {
		t.Errorf("it lists %q, and counts %+v: %v", listed, counts, err)
	}
}

// A spoiltCluster has another value for every key.
type spoiltCluster struct{ emptyCluster }

func (spoiltCluster) Write(_ context.Context, s importer.Saved, tell func(importer.SavedKey, importer.Fate, string)) error {
	for _, key := range s.Keys {
		tell(key, importer.Replaced, "")
	}
	return nil
}

// B3640. The deploy overwrites both tickets.
func TestAKeyThatWasResoldBeforeItWasSpoiltIsListed(t *testing.T) {
	r := newRig(t, 1)
	r.set(1, "t:resold", "ann")
	r.set(1, "t:kept", "cy")
	from := r.cut()
	r.set(1, "t:resold", "bob")
	r.set(1, "t:resold", "bad")
	r.set(1, "t:kept", "bad")
	changes, err := r.changes(from, r.cut())
	r.must(err)
	var listed []string
	s := Selection{Pattern: []byte("t:*"), Changes: changes, List: func(_ int, key, _ string) { listed = append(listed, key) }}
	if counts, err := s.PutBack(t.Context(), changes.from, spoiltCluster{}, false, nil); err != nil || counts.Doubtful != 1 || !slices.Equal(listed, []string{"t:resold"}) {
		t.Errorf("it lists %q, and counts %+v: %v", listed, counts, err)
	}
}
