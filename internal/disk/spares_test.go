package disk

import (
	"path/filepath"
	"testing"
)

func TestReleasedFilesStayWhileSparesAreKeptAndThenAQuarterOfTheLogDoes(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(store(d, 1, 2))
	filesAfter := func(frames int) int { // Each takes a file.
		for range frames {
			r.must(d.Append(d.LastBatch()+1, recordsOf(1)))
		}
		names, _ := filepath.Glob(r.path("*.log"))
		return len(names)
	}
	const needed = 30
	before := filesAfter(100)
	d.log.Release(d.LastBatch() - needed)
	d.KeepSpares(true)
	if left := filesAfter(3); left < before {
		t.Errorf("%d of %d files are left while spares are kept", left, before)
	}
	d.KeepSpares(false)
	if left := filesAfter(3); left < needed*4/3 || left > 2*needed {
		t.Errorf("%d files are left", left)
	}
}
