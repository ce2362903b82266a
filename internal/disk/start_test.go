package disk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/disk/wal"
)

const slowSync = 350 * time.Millisecond

// A slowFS takes that long for each sync, and notes when the latest of each name was over.
type slowFS struct {
	wal.OS
	synced *sync.Map
}

type slowFile struct {
	wal.File
	fs   slowFS
	name string
}

func (slowFS) NewQueue() (wal.Queue, error) { return idleQueue{}, nil }

func (s slowFS) Open(name string, create bool) (wal.File, error) {
	f, err := s.OS.Open(name, create)
	if err != nil {
		return nil, err
	}
	return slowFile{f, s, name}, nil
}

func (s slowFS) SyncDir(name string) error {
	time.Sleep(slowSync)
	s.synced.Store(name, time.Now())
	return nil
}

func (f slowFile) Sync() error { return f.fs.SyncDir(f.name) }

// A failover takes 1 s and six syncs. After a power cut, those of the start come first.
func TestAStartOnASlowDiskLeavesTimeForAnElection(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.SegmentBytes = 1 << 20
			d, _ := r.start()
			r.must(store(d, 1, 2))
			relied, syncsMax := []string{r.segment(1)}, time.Duration(1)
			if rebooted {
				r.must(os.RemoveAll(r.WitnessDir))
				syncsMax = 3
			}
			files, began := slowFS{synced: &sync.Map{}}, time.Now()
			r.FS, r.Serial = files, false
			r.start()
			if took := time.Since(began); took > syncsMax*slowSync {
				t.Errorf("after a reboot (%v), the start makes %d syncs in a row", rebooted, took/slowSync)
			}
			for dir := r.Dir; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
				relied = append(relied, dir)
			}
			frameAt, _ := files.synced.Load(r.segment(1))
			for i, name := range relied {
				if at, ok := files.synced.Load(name); !ok {
					t.Errorf("%s was not synced", name)
				} else if rebooted && i > 0 && at.(time.Time).After(frameAt.(time.Time).Add(-slowSync)) {
					t.Errorf("the run's first frame did not wait for %s", name)
				}
			}
		})
	}
}

// A start goes on without its note of the run, unless it is a sync that has failed.
func TestAFailedSyncOfTheStartsEndsAStart(t *testing.T) {
	for call, want := range map[string]error{"Write": nil, "Sync": wal.ErrSync} {
		r := newRig(t)
		r.start()
		failing := 1 + slices.Index(r.calls, call+" /parent/store/starts.tmp")
		r = newRig(t)
		r.failing = failing
		d, _, err := Open(r.Config)
		if failing == 0 || !errors.Is(err, want) {
			t.Errorf("after a failed %s (call %d), the start ends with %v", call, failing, err)
		}
		if err == nil {
			d.Close()
		}
	}
}
