package bench

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/lab/load"
)

func TestAMergeIsNoBetterThanItsParts(t *testing.T) {
	const unchecked = check.Inconclusive
	file := func(part, parts int, seed uint64, verdict check.Verdict) string {
		r := Result{Generators: 1, Verdict: verdict, Job: Job{Plan: load.Peak(), Check: verdict != unchecked}}
		r.Job.Plan.Part, r.Job.Plan.Parts, r.Job.Plan.Seed = part, parts, seed
		var text bytes.Buffer
		path := filepath.Join(t.TempDir(), "part.json")
		if err := r.WriteJSON(&text); err != nil || os.WriteFile(path, text.Bytes(), 0o600) != nil {
			t.Fatal("cannot write", path, err)
		}
		return path
	}
	half := func(part int, verdict check.Verdict) string { return file(part, 2, 1, verdict) }
	whole := func(seed uint64) string { return file(0, 1, seed, check.Valid) }
	for _, tc := range []struct {
		name   string
		paths  []string
		status int
	}{
		{"both parts", []string{half(1, check.Valid), half(0, check.Valid)}, 0},
		{"two whole plans", []string{whole(1), whole(2)}, 0},
		{"neither was checked", []string{half(0, unchecked), half(1, unchecked)}, 0},
		{"invalid, and not checked", []string{half(0, check.Invalid), half(1, unchecked)}, 1},
		{"not checked, and invalid", []string{half(0, unchecked), half(1, check.Invalid)}, 1},
		{"valid, and not checked", []string{half(0, check.Valid), half(1, unchecked)}, 3},
		{"a part is missing", []string{half(1, check.Valid)}, 1},
		{"a part twice", []string{half(0, check.Valid), half(0, check.Valid)}, 2},
		{"a whole plan twice", []string{whole(1), whole(1)}, 2},
		{"a whole plan hides a missing part", []string{whole(1), half(1, check.Valid)}, 2},
		{"parts of two plans", []string{half(0, check.Valid), file(1, 2, 2, check.Valid)}, 2},
	} {
		status := 2
		if merged, err := MergeFiles(tc.paths); err == nil {
			status = merged.ExitStatus()
		}
		if status != tc.status {
			t.Errorf("%s: exit status %d, want %d", tc.name, status, tc.status)
		}
	}
}
