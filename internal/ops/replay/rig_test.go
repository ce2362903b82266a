package replay

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/place"
)

var (
	signer = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	dawn   = time.Date(2027, 1, 9, 14, 0, 0, 0, time.UTC)
)

func second(n int) time.Time { return dawn.Add(time.Duration(n) * time.Second) }

// A rig writes an archive by hand, so that a test can choose what it lacks.
type rig struct {
	*testing.T
	place  place.Directory
	key    place.PublicKey
	secret place.SecretKeys
	groups map[placement.GroupID]*rigGroup
	next   archive.Manifest
	mark   placement.Mark
	now    int // This is the second of the next cut.
}

type rigGroup struct {
	state   *kv.State
	run     archive.Run
	entries archive.Entries
}

func newRig(t *testing.T, groups ...placement.GroupID) *rig {
	r := &rig{T: t, place: place.Directory(t.TempDir()), groups: map[placement.GroupID]*rigGroup{}}
	r.next = archive.Manifest{Cluster: "ours", History: "history-1", Number: 1, From: 1, Floor: 1, Level: format.Third}
	r.must(r.place.Create(t.Context(), archive.LabelName, archive.LabelOf("ours", signer).Encode()))
	for _, g := range groups {
		r.groups[g] = &rigGroup{state: kv.New(), run: archive.Run{Group: g, After: archive.FoundedAt, Last: archive.FoundedAt}}
		r.next.Bases = append(r.next.Bases, archive.Base{Group: g, Index: archive.FoundedAt})
	}
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) fails(err error, want string) {
	r.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		r.Errorf("got %v, want %q", err, want)
	}
}

// write commits one entry to a group.
func (r *rig) write(id placement.GroupID, change func(*kv.Draft)) {
	g := r.groups[id]
	overlay := kv.NewOverlay(g.state)
	overlay.Hear(r.mark)
	draft := overlay.Draft(time.Duration(r.now) * time.Second)
	change(draft)
	draft.Admit()
	entry := overlay.Seal()
	g.state.Apply(entry)
	g.entries, g.run.Last, g.run.Mark, g.run.Term = g.entries.Append(entry), g.run.Last+1, g.state.Mark(), 1
}

func slotOf(key string) uint16 { return placement.Slot([]byte(key)) }

func (r *rig) set(g placement.GroupID, key, value string) {
	r.write(g, func(d *kv.Draft) { d.Tx(slotOf(key)).Put([]byte(key), []byte(value), kv.Never) })
}

func (r *rig) delete(g placement.GroupID, key string) {
	r.write(g, func(d *kv.Draft) { d.Tx(slotOf(key)).Delete([]byte(key)) })
}

func (r *rig) change(g placement.GroupID, key string, change func(kv.Tx, []byte)) {
	r.write(g, func(d *kv.Draft) { change(d.Tx(slotOf(key)), []byte(key)) })
}

func (r *rig) store(kind string, fill func(io.Writer) error) archive.Object {
	var stored bytes.Buffer
	r.must(r.key.Seal(&stored, fill))
	o := archive.Object{Bytes: int64(stored.Len()), Sum: archive.SumOf(stored.Bytes())}
	o.Name = fmt.Sprintf("%s%s-%d", r.next.History.Folder(r.next.Number).Data(), kind, r.next.Number)
	r.must(r.place.Put(r.Context(), o.Name, &stored))
	return o
}

// rebase loses a group's entries since the last manifest, and stores its state.
func (r *rig) rebase(id placement.GroupID) {
	g := r.groups[id]
	o := r.store(fmt.Sprint("base-", id), func(w io.Writer) error {
		_, err := g.state.WriteTo(w)
		return err
	})
	r.next.Bases = append(r.next.Bases, archive.Base{Object: o, Group: id, Index: g.run.Last, Mark: g.state.Mark()})
	g.entries, g.run.After = nil, g.run.Last
}

// cut has every group log the next mark, and lists that cut. It returns its time.
func (r *rig) cut() time.Time { return r.cutUntil(second(r.now)) }

// cutUntil is for a cut whose mark the last group has logged only at that time.
func (r *rig) cutUntil(until time.Time) time.Time {
	r.mark++
	cut := archive.Cut{Moment: archive.Moment{Mark: r.mark, Time: second(r.now), Until: until}, Groups: slices.Sorted(maps.Keys(r.groups))}
	for _, id := range cut.Groups {
		r.write(id, (*kv.Draft).LogMark)
	}
	m := &r.next
	if m.LatestIn == 0 || !m.Latest.Serves(cut.Until) {
		m.Since, m.Earlier = cut.Until, m.LatestIn
	}
	m.Cuts, m.Latest, m.LatestIn = []archive.Cut{cut}, cut.Moment, m.Number
	r.publish()
	r.now++
	return cut.Until
}

// publish stores the entries so far, and a manifest.
func (r *rig) publish() {
	var piece archive.Piece
	var contents []byte
	for _, g := range r.groups {
		if g.run.Bytes = int64(len(g.entries)); g.run.Last > g.run.After {
			piece.Runs, contents = append(piece.Runs, g.run), append(contents, g.entries...)
		}
		g.entries, g.run.After = nil, g.run.Last
	}
	piece.Object = r.store("piece", func(w io.Writer) error {
		_, err := w.Write(contents)
		return err
	})
	m := &r.next
	m.Pieces = []archive.Piece{piece}
	r.must(r.place.Put(r.Context(), m.History.Folder(m.Number).Index(), strings.NewReader("")))
	r.must(r.place.Create(r.Context(), m.History.Manifest(m.Number), m.Sign(signer)))
	m.Number, m.Bases, m.Cuts = m.Number+1, nil, nil
}

func (r *rig) open() *Archive {
	r.Helper()
	a, err := Open(r.Context(), r.place, r.secret, func(string) {})
	r.must(err)
	return a
}

// keysAt describes what a restore to the time would write.
func (r *rig) keysAt(t time.Time) (string, error) {
	a, err := Open(r.Context(), r.place, r.secret, func(string) {})
	if err != nil {
		return "", err
	}
	cut, err := a.At(r.Context(), t)
	if err != nil {
		return "", err
	}
	var keys []string
	err = backup.Read(r.Context(), cut, func(item kv.Item) { keys = append(keys, fmt.Sprintf("%s=%s", item.Key, item.Value)) })
	slices.Sort(keys)
	return strings.Join(keys, " "), err
}

func (r *rig) requireAt(t time.Time, want string) {
	r.Helper()
	if got, err := r.keysAt(t); err != nil || got != want {
		r.Errorf("at %s the keys are %q, %v; want %q", FormatTime(t), got, err, want)
	}
}

func (r *rig) history(key string, times Times) string {
	r.Helper()
	var lines []string
	_, err := r.open().History(r.Context(), 0, []byte(key), times, func(line string) {
		lines = append(lines, strings.Join(strings.Fields(strings.ReplaceAll(line, "2027-01-09T14:", "")), " "))
	})
	r.must(err)
	return strings.Join(lines, "\n")
}
