package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// A badSector fails each read or write that touches it, so many times. It stays with its file if that is renamed.
type badSector struct {
	wal.FS
	file      string
	at, times int
}

func (b *badSector) Rename(from, to string) error {
	if from == b.file {
		b.file = to
	}
	return b.FS.Rename(from, to)
}

func (b *badSector) Open(name string, create bool) (wal.File, error) {
	f, err := b.FS.Open(name, create)
	if err == nil && name == b.file {
		f = badFile{f, b}
	}
	return f, err
}

type badFile struct {
	wal.File
	*badSector
}

func (f badFile) use(do func([]byte, int64) (int, error), p []byte, at int64) (int, error) {
	if f.times > 0 && int(at) <= f.at && f.at < int(at)+len(p) {
		f.times--
		return 0, syscall.EIO
	}
	return do(p, at)
}

func (f badFile) ReadAt(p []byte, at int64) (int, error)  { return f.use(f.File.ReadAt, p, at) }
func (f badFile) WriteAt(p []byte, at int64) (int, error) { return f.use(f.File.WriteAt, p, at) }

const always = 1000

// threeGroups leaves one segment, with a sector for the start and for each of the groups 1 to 3.
func threeGroups(t *testing.T) *rig {
	r := newRig(t)
	r.SegmentBytes, r.Groups = 256<<10, []placement.GroupID{1, 2, 3}
	d, _ := r.start()
	r.must(errors.Join(store(d, 1, 2), store(d, 2, 2), store(d, 3, 2)))
	return r
}

func TestABadSectorCostsWhatWasInItAndDestroysNothing(t *testing.T) {
	const log, whole = "0000000000000001.log", "1:sound 2:sound 3:sound"
	for name, tc := range map[string]struct {
		file          string
		at            int
		boot          string
		during, after string
	}{
		"a snapshot":          {"1-2.snapshot", 0, "", "2:sound 3:sound", whole},
		"a frame":             {log, 1024, "", "1:sound 3:sound", whole},
		"the last frame":      {log, 1536, "", "1:amnesiac 2:amnesiac", "1:amnesiac 2:amnesiac 3:amnesiac"},
		"that, and a reboot":  {log, 1536, "2", "1:amnesiac 2:amnesiac", "1:amnesiac 2:amnesiac 3:amnesiac"},
		"one, and a reboot":   {log, 1024, "2", "1:suspect 3:suspect", "1:suspect 2:suspect 3:suspect"},
		"after the last":      {log, 2048, "", whole, whole},
		"later, and a reboot": {log, 2560, "2", "1:suspect 2:suspect 3:suspect", "1:suspect 2:suspect 3:suspect"},
		"the starts":          {startsFile, 0, "", whole, whole},
	} {
		t.Run(name, func(t *testing.T) {
			r := threeGroups(t)
			was, _ := os.ReadFile(r.path(tc.file))
			bad := &badSector{r.FS, r.path(tc.file), tc.at, always}
			r.FS, r.Boot, r.Sole = bad, tc.boot, true
			if strings.Count(tc.during, ":") == len(r.Groups) {
				r.start()
			} else if _, _, err := Open(r.Config); !errors.Is(err, wire.ErrDamaged) {
				t.Errorf("the only copy gave %v", err)
			}
			r.Sole = false
			if got := r.standings(); got != tc.during {
				t.Errorf("it has %s", got)
			}
			bad.times = 0
			if is, _ := os.ReadFile(r.path(tc.file)); !bytes.Equal(is, was) {
				t.Error("the file has changed")
			}
			if got := r.standings(); got != tc.after {
				t.Errorf("once the error has passed it has %s", got)
			}
		})
	}
}

func TestAnUnreadableIdentityIsSetAsideButOneFailedReadIsNothing(t *testing.T) {
	for times, want := range map[int]int{1: 0, 2: 1} {
		r := threeGroups(t)
		r.FS = &badSector{r.FS, r.path("identity"), 0, times}
		_, groups := r.start()
		if aside, _ := filepath.Glob(r.Dir + setAside + "*/3-2.snapshot"); len(aside) != want || len(groups) != 3-3*want {
			t.Errorf("after %d failed reads it has %d groups, and set aside %v", times, len(groups), aside)
		}
	}
}

func TestASegmentWithABadSectorIsNotWrittenAgain(t *testing.T) {
	r := threeGroups(t)
	r.FS, r.SegmentBytes = &badSector{r.FS, r.segment(1), 0, always}, 512
	d, _ := r.start()
	for range 6 {
		r.must(store(d, 1, 2))
		d.Release(d.LastBatch())
	}
}

func TestABadSectorSaysNothingOfTheNextSegment(t *testing.T) {
	r := threeGroups(t)
	r.FS = &badSector{r.FS, r.segment(1), 512, always}
	d, _ := r.start()
	r.must(store(d, 1, 3))
	r.Boot = "another"
	if got := r.standings(); got != "1:suspect 2:suspect 3:suspect" {
		t.Error(got)
	}
}

func TestASoleNodeStartsOverDamageThatItHasHealed(t *testing.T) {
	r := threeGroups(t)
	r.FS = &badSector{r.FS, r.segment(1), 1024, always}
	d, _ := r.start()
	r.must(store(d, 2, 3))
	r.Sole, r.Boot = true, "another"
	if got := r.standings(); got != "1:suspect 2:suspect 3:suspect" {
		t.Error(got)
	}
}

func TestABadSectorAfterTheLastFrameIsLeftBehind(t *testing.T) {
	r := threeGroups(t)
	r.FS = &badSector{r.FS, r.segment(1), 2048, always}
	d, _ := r.start()
	r.must(store(d, 1, 3))
	r.Boot = "another"
	if got := r.standings(); got != "1:suspect 2:suspect 3:suspect" {
		t.Error(got)
	}
}

func TestNoOtherErrorIsTakenForABadSector(t *testing.T) {
	for failing := 1; ; failing++ {
		r := threeGroups(t)
		r.must(os.Truncate(r.segment(1), 2000))
		r.FS, r.calls, r.failing = &badSector{r.FS, r.segment(1), 0, always}, nil, failing
		d, groups, err := Open(r.Config)
		if err == nil {
			d.Close()
		}
		if failing > len(r.calls) {
			if err != nil || len(groups) != 3 {
				t.Errorf("it has %d groups: %v", len(groups), err)
			}
			return
		}
		if call := r.calls[failing-1]; strings.HasPrefix(call, "Read") && !errors.Is(err, errInjected) {
			t.Errorf("%s failed, and the error was: %v", call, err)
		}
	}
}
