package disk

import (
	"errors"
	"os"
	"testing"
)

func TestAWitnessThatMayRollBackExposesButDoesNotVouch(t *testing.T) {
	r := newRigAt(t, Home{})
	r.WitnessMayRollBack = true
	r.wantStandings("1:suspect 2:suspect")

	r.must(os.CopyFS(r.root+"/old", os.DirFS(r.Dir)))
	d, _ := r.start()
	r.must(store(d, 1, 3))
	r.must(os.RemoveAll(r.Dir))
	r.must(os.Rename(r.root+"/old", r.Dir))
	r.wantStandings("1:amnesiac 2:amnesiac")
}

func TestAWitnessThatIsRenewedGoesOnFollowingTheLog(t *testing.T) {
	for harm, do := range map[string]func(path string) error{
		"deleted": os.Remove,
		"emptied": func(path string) error { return os.Truncate(path, 0) },
	} {
		r := newRig(t)
		d, _ := r.start()
		r.must(store(d, 1, 2))
		had := d.HasWitness()
		r.must(do(d.witness.path))
		if !had || d.HasWitness() {
			t.Fatalf("before the witness was %s, the disk had one: %v; afterwards: %v", harm, had, d.HasWitness())
		}
		r.must(d.RenewWitness())
		if !d.HasWitness() {
			t.Fatalf("the witness that was %s is not back", harm)
		}
		r.must(store(d, 1, 3))
		r.must(store(d, 2, 2))
		r.wantStandings("1:sound 2:sound")
	}
}

func TestRenewingAWitnessReportsEachFailureAndLeaksNoFile(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	open := r.open
	for call, want := range []error{nil, errInjected, errInjected} {
		r.calls, r.failing = nil, call
		if err := d.RenewWitness(); !errors.Is(err, want) || r.open != open {
			t.Errorf("with call %d of %q failing, it ends with %v and %d more open files", call, r.calls, err, r.open-open)
		}
	}
}
