package replay

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// newHistory goes on in another, from the states that the groups have.
func (r *rig) newHistory(name archive.History) {
	r.next = archive.Manifest{Cluster: r.next.Cluster, History: name, Number: 1, From: 1, Floor: 1, Level: r.next.Level}
	for id := range r.groups {
		r.rebase(id)
	}
}

func (r *rig) damage(name string) {
	r.must(r.place.Put(r.Context(), name, strings.NewReader("damaged")))
}

func (r *rig) requireLatest(want time.Time) {
	r.Helper()
	if cut, err := r.open().Latest(r.Context()); err != nil || !cut.Until.Equal(want) {
		r.Errorf("the latest cut is %+v, %v; want that of %v", cut, err, want)
	}
}

// B3050.
func TestAMissingIndexHidesNothing(t *testing.T) {
	r := newRig(t, 1)
	r.cut()
	r.newHistory("history-2")
	last := r.cut()
	for r.next.Number <= archive.FolderManifests {
		last = r.cut()
	}
	for _, n := range []archive.Number{archive.FolderManifests, 0} {
		r.must(os.Remove(filepath.Join(string(r.place), r.next.History.Folder(n).Index())))
		r.requireLatest(last)
	}
}

// B3058 and B3068.
func TestAManifestThatCannotBeReadSpoilsOnlyItsOwnTimes(t *testing.T) {
	r := newRig(t, 1)
	r.cut()
	r.damage(r.next.History.Manifest(1))
	r.newHistory("history-2")
	r.set(1, "a", "1")
	sound := r.cut()
	r.set(1, "a", "2")
	last := r.cut()
	r.requireAt(last, "a=2")
	r.requireLatest(last)
	_, _, err := r.open().CheckObjects(t.Context())
	r.fails(err, "history-1 cannot be read")

	r.damage(r.next.History.Manifest(2))
	r.requireAt(sound, "a=1")
	_, err = r.keysAt(last)
	r.fails(err, "history-2 cannot be read")
	_, err = r.open().Latest(t.Context())
	r.fails(err, "the last time that can be restored is "+FormatTime(sound))
}

// B3048.
func TestAnArchiveGrowsThoughItGainsNoCut(t *testing.T) {
	r := newRig(t, 1)
	r.cut()
	before := r.open()
	if grows, err := before.Grows(t.Context(), 0); grows || err != nil {
		t.Errorf("an archive that is still grows: %v", err)
	}
	r.publish()
	if grows, err := before.Grows(t.Context(), 0); !grows || err != nil {
		t.Errorf("a manifest goes unseen: %v", err)
	}
}

func TestAWaitForTheArchiveEndsWhenThatStandsStill(t *testing.T) {
	r := newRig(t, 1)
	first := r.cut()
	opened := r.open()
	last := r.cut()
	for at, want := range map[time.Time]bool{first: true, last: false} {
		if now, reached, err := opened.Reaching(t.Context(), at, 0); err != nil || reached != want || !now.through().Equal(last) {
			t.Errorf("that it reaches %v is %v: %v", at, reached, err)
		}
	}
}

func TestATimeThatCameTwiceMustBeChosen(t *testing.T) {
	r := newRig(t, 1)
	r.set(1, "t:a", "first")
	for range 20 {
		r.cut()
	}
	r.now, r.groups[1].state = 5, kv.New()
	r.set(1, "t:a", "second")
	r.newHistory("history-2")
	for range 20 {
		r.cut()
	}
	r.requireAt(second(4), "t:a=first")
	r.requireAt(second(18), "t:a=second")
	_, err := r.keysAt(second(10))
	r.fails(err, "give --history history-1 for the first time, or --history history-2")
	_, err = r.changes(second(1), second(3))
	r.fails(err, "have come twice")
	for _, name := range []archive.History{"history-1", "history-2"} {
		a := r.open()
		r.must(a.Choose(string(name)))
		if cut, err := a.At(t.Context(), second(10)); err != nil || cut.listedIn.History != name {
			t.Errorf("in %s it finds %+v, %v", name, cut, err)
		}
	}
}

// B3039. Group 1 is lost, 2 is idle, 3 has shipped its log, 4 has a hole, and no node has spoken for 5.
func TestASurvivorsLogThatTheArchiveLacksIsNamed(t *testing.T) {
	run := func(g placement.GroupID, after uint64) archive.Piece {
		return archive.Piece{Runs: []archive.Run{{Group: g, After: after, Last: after + 1}}}
	}
	onward := paths{3: {Base: archive.Base{Index: 8}}, 4: {Base: archive.Base{Index: 8}}}
	r := Remains{groups: []placement.GroupID{1, 2, 3, 4, 5}, followed: followed("h", []archive.Unlisted{
		{History: "h", Pieces: []archive.Piece{run(3, 7), run(4, 9), run(4, 7)}, Led: []placement.GroupID{2, 4}},
		{History: "earlier", Led: []placement.GroupID{5}},
	}, onward)}
	if got := r.Unread(map[placement.GroupID]bool{1: true}); !slices.Equal(got, []placement.GroupID{4, 5}) {
		t.Errorf("it names %v", got)
	}
}
