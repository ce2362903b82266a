package kv

import (
	"bytes"
	"testing"
	"time"
)

func TestOnlyAStateWithFindingsNeedsTheNewerSnapshot(t *testing.T) {
	s := holdSeats(3)
	before, o := s.Freeze(), NewOverlay(s)
	o.LogFindings(s.Now()+time.Nanosecond, []byte("found"))
	entry := o.Seal()
	if logged, _ := FindingsIn(entry); string(logged) != "found" || AsksForDigest(entry) {
		t.Errorf("the entry has %q, or asks for a digest", logged)
	}
	s.Apply(entry)
	whole := snapshot(s.Freeze())
	loaded, err := Load(bytes.NewReader(whole))
	if err != nil || string(loaded.Findings()) != "found" || loaded.Digest() != s.Digest() {
		t.Fatalf("the snapshot has lost something: %v", err)
	}
	for n := range whole {
		if _, err := Load(bytes.NewReader(whole[:n])); err == nil {
			t.Errorf("it loads when cut at %d", n)
		}
	}
	s.ForgetFindings()
	if with, earlier, later := whole[0], snapshot(before)[0], snapshot(s.Freeze())[0]; with != 7 || earlier != 6 || later != 6 {
		t.Errorf("the version is %d with findings, %d before and %d after", with, earlier, later)
	}
}
