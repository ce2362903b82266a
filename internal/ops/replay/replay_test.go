package replay

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/place/placetest"
)

func TestEachTimeGetsItsStateOrAClearError(t *testing.T) {
	r := newRig(t, 1, 3)
	_, err := r.keysAt(dawn)
	r.fails(err, "no complete state yet")
	r.set(1, "a", "1")
	r.cut()
	r.set(3, "b", "1")
	r.delete(1, "a")
	r.cut()
	r.set(1, "c", "1")
	r.now = 10
	r.rebase(1)
	r.cut()

	r.requireAt(dawn, "a=1")
	r.requireAt(second(1).Add(-time.Millisecond), "a=1")
	r.requireAt(second(3), "b=1")
	r.requireAt(second(10), "b=1 c=1")
	for at, want := range map[int]string{-1: "before the archive begins, at 2027-01-09T14:00:00Z", 13: "after the archive ends, at 2027-01-09T14:00:10Z",
		4: "in a gap of the archive; the nearest times that can be restored are 2027-01-09T14:00:01Z and 2027-01-09T14:00:10Z"} {
		_, err := r.keysAt(second(at))
		r.fails(err, want)
	}
}

func TestATimeNeedsAZone(t *testing.T) {
	for text, want := range map[string]string{"2027-01-09T15:00:00+01:00": "", "2027-01-09 14:00:00z": "",
		"2027-01-09T14:00:00": "no zone", "2027-01-09 14:00:00.25": "no zone", "14:00": "RFC 3339", "": "RFC 3339", "2027-02-30T14:00:00Z": "RFC 3339"} {
		if got, err := ParseTime(text); want == "" && !got.Equal(dawn) || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
}

func TestNoDamagedMissingOrForeignObjectPasses(t *testing.T) {
	r := newRig(t, 1, 2)
	public, secretFile := placetest.NewKeys(t)
	_, otherFile := placetest.NewKeys(t)
	var err error
	r.key, err = place.ParsePublicKey(public)
	r.must(err)
	r.set(1, "a", "1")
	r.next.Bases = r.next.Bases[1:]
	r.rebase(1)
	r.cut()
	r.set(2, "b", "1")
	r.cut()
	last := r.cut()

	_, err = r.keysAt(last)
	r.fails(err, "it is encrypted; give")
	r.secret, _ = place.ReadSecretKeys(otherFile)
	_, err = r.keysAt(last)
	r.fails(err, "another key")
	r.secret, _ = place.ReadSecretKeys(secretFile)

	objects, err := r.place.List(t.Context(), "")
	r.must(err)
	stranger := archive.Manifest{Cluster: "ours", History: "history-1", Number: 2}
	for _, o := range slices.DeleteFunc(objects, func(o place.Object) bool { return o.Bytes == 0 }) {
		path := filepath.Join(string(r.place), o.Name)
		sound, _ := os.ReadFile(path)
		flipped := slices.Clone(sound)
		flipped[len(sound)-4] ^= 1
		for what, wrong := range map[string][]byte{"flipped": flipped, "cut": sound[:len(sound)/2], "missing": nil,
			"foreign": stranger.Sign(ed25519.NewKeyFromSeed([]byte(strings.Repeat("x", ed25519.SeedSize))))} {
			if r.must(os.WriteFile(path, wrong, 0o600)); wrong == nil {
				r.must(os.Remove(path))
			}
			if o.Name == archive.History("history-1").Manifest(3) && wrong == nil { // The archive then ends a second earlier.
				continue
			}
			if keys, err := r.keysAt(last); err == nil {
				t.Errorf("with %s %s, the keys are %q", o.Name, what, keys)
			}
			if a, err := Open(t.Context(), r.place, r.secret, func(string) {}); err == nil {
				if _, _, err = a.CheckObjects(t.Context()); err == nil {
					t.Errorf("with %s %s, the archive verifies", o.Name, what)
				}
			}
		}
		r.must(os.WriteFile(path, sound, 0o600))
	}
	r.requireAt(last, "a=1 b=1")
	if objects, _, err := r.open().CheckObjects(t.Context()); objects != 4 || err != nil {
		t.Errorf("it has %d objects: %v", objects, err)
	}
}

// handOver moves a key's slot, with a cut after each step.
func (r *rig) handOver(key, value string, giver, taker placement.GroupID) (cuts []time.Time) {
	slot := slotOf(key)
	step := func(g placement.GroupID, change func(*kv.Draft)) {
		r.write(g, change)
		cuts = append(cuts, r.cut())
	}
	step(taker, func(d *kv.Draft) { d.Vacate(slot, kv.Tenure{Stage: kv.Staged}) })
	step(taker, func(d *kv.Draft) { d.Tx(slot).Put([]byte(key), []byte(value), kv.Never) })
	step(giver, func(d *kv.Draft) { d.Tx(slot).SetTenure(kv.Tenure{Stage: kv.Given, Version: 1, Partner: taker}) })
	step(taker, func(d *kv.Draft) { d.Tx(slot).SetTenure(kv.Tenure{Stage: kv.Taken, Version: 1, Partner: giver}) })
	step(giver, func(d *kv.Draft) { d.Vacate(slot, kv.Tenure{Stage: kv.Dropped, Version: 1, Partner: taker}) })
	return cuts
}

func TestAHandoffChangesNoKey(t *testing.T) {
	r := newRig(t, 1, 2)
	r.cut()
	r.set(1, "a", "1")
	r.cut()
	cuts := r.handOver("a", "1", 1, 2)
	delete(r.groups, 1)
	r.delete(2, "a")
	r.cut()
	for _, at := range cuts {
		r.requireAt(at, "a=1")
		if got := r.history("a", Times{From: at}); got != "00:06Z deleted" {
			t.Errorf("from %v the history is %q", at, got)
		}
	}
	if got, want := r.history("a", Times{}), "00:00Z set to \"1\"\n00:06Z deleted"; got != want {
		t.Errorf("the history is %q, want %q", got, want)
	}
}

func TestAHistoryGoesThroughBatchesAndNamesItsHoles(t *testing.T) {
	r := newRig(t, 1, 2)
	var want []string
	r.cut()
	for i := 1; i < 2*batchManifests+10; i++ {
		r.set(1, "a", fmt.Sprint(i))
		line := fmt.Sprintf("%s set to \"%d\"", second(i-1).Format("04:05Z"), i)
		if i == batchManifests+5 {
			r.rebase(1)
			line = fmt.Sprintf("%s gap: the archive may lack changes until %s", second(i-1).Format("04:05Z"), second(i).Format("04:05Z"))
		}
		want = append(want, line)
		r.cut()
	}
	if got := r.history("a", Times{}); got != strings.Join(want, "\n") {
		t.Errorf("the history is\n%s", got)
	}
	if got := r.history("a", Times{second(3), second(5)}); got != strings.Join(want[3:5], "\n") {
		t.Errorf("a part of the history is\n%s", got)
	}
}
