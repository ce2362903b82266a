package disk

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

var errInjected = errors.New("this call was to fail")

// A rig is a node's directory, on a file system that lists its calls and can fail one of them.
// Nothing is really synced; the simulator is what cuts the power.
type rig struct {
	Config
	Home Home
	t    *testing.T
	root string
	logs bytes.Buffer

	calls   []string
	failing int  // the number of a call, from 1
	serving bool // that call came after a start
	open    int  // files
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, root: t.TempDir()}
	r.Config = Config{
		FS: spy{wal.OS{}, r}, Dir: r.root + "/parent/store", WitnessDir: r.root + "/run", Cluster: "c", Node: 1,
		SegmentBytes: 512, BlockBytes: 512, Loaders: 1, Serial: true, Random: rand.New(rand.NewPCG(1, 1)).Uint64, Log: slog.New(slog.NewTextHandler(&r.logs, nil)),
	}
	r.FindHome = func() Home { return r.Home }
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// start opens the disk for the rest of the test.
func (r *rig) start() (*Disk, []*group.Stored) {
	r.t.Helper()
	d, groups, err := Open(r.Config)
	r.must(err)
	r.t.Cleanup(d.Close)
	return d, groups
}

// store gives a group a replica that rests on a snapshot.
func store(d *Disk, id placement.GroupID, index uint64) error {
	if err := d.SaveSnapshot(id, index, kv.New().Freeze()); err != nil {
		return err
	}
	const recordBase = 1
	base := (&membership.Config{}).Append(wire.AppendUints(nil, recordBase, uint64(id), 1, 0, 0, 1, index))
	return d.Append(d.LastBatch()+1, wire.AppendBytes(nil, wire.AppendUints(base, 1, 0, index, 0, index+1, 0)))
}

func (r *rig) path(name string) string { return filepath.Join(r.Dir, name) }

func (r *rig) segment(n int) string { return r.path(fmt.Sprintf("%016x.log", n)) }

// standings starts the disk, and describes its replicas.
func (r *rig) standings() string {
	r.t.Helper()
	_, groups := r.start()
	var all []string
	for _, s := range groups {
		all = append(all, fmt.Sprint(s.Group, ":", []string{"sound", "suspect", "amnesiac"}[s.Standing()]))
	}
	return strings.Join(all, " ")
}

func (r *rig) damage(name string) {
	r.must(os.WriteFile(r.path(name), []byte("not what was written"), 0o600))
}

// files lists the directory, but for the log and its starts.
func (r *rig) files() string {
	names, _ := filepath.Glob(r.Dir + "/*[^gs]")
	return strings.ReplaceAll(strings.Join(names, " "), r.Dir+"/", "")
}

// do makes a call, unless it is the one to fail.
func (r *rig) do(verb, name string, call func() error) error {
	r.calls = append(r.calls, verb+" "+strings.TrimPrefix(name, r.root))
	if len(r.calls) == r.failing {
		return errInjected
	}
	return call()
}

type spy struct {
	wal.FS
	*rig
}

// The rig only appends, and a real queue is slow to close.
type idleQueue struct{ wal.Queue }

func (idleQueue) Close() {}

func (spy) NewQueue() (wal.Queue, error) { return idleQueue{}, nil }

func nothing() error { return nil }

func (s spy) SyncDir(dir string) error { return s.do("SyncDir", dir, nothing) }

func (s spy) MkdirAll(dir string) error {
	return s.do("MkdirAll", dir, func() error { return s.FS.MkdirAll(dir) })
}

func (s spy) Remove(name string) error {
	return s.do("Remove", name, func() error { return s.FS.Remove(name) })
}

func (s spy) Rename(from, to string) error {
	return s.do("Rename", from, func() error { return s.FS.Rename(from, to) })
}

func (s spy) List(dir string) (names []string, err error) {
	err = s.do("List", dir, func() error { names, err = s.FS.List(dir); return err })
	return names, err
}

func (s spy) Open(name string, create bool) (f wal.File, err error) {
	if err := s.do("Open", name, func() error { f, err = s.FS.Open(name, create); return err }); err != nil {
		return nil, err
	}
	s.open++
	return spyFile{f, s.rig, name}, nil
}

type spyFile struct {
	wal.File
	*rig
	name string
}

func (f spyFile) Sync() error  { return f.do("Sync", f.name, nothing) }
func (f spyFile) Close() error { f.open--; return f.File.Close() }

func (f spyFile) Size() (n int64, err error) {
	err = f.do("Size", f.name, func() error { n, err = f.File.Size(); return err })
	return n, err
}

func (f spyFile) ReadAt(p []byte, at int64) (n int, err error) {
	err = f.do("Read", f.name, func() error { n, err = f.File.ReadAt(p, at); return err })
	return n, err
}

func (f spyFile) WriteAt(p []byte, at int64) (n int, err error) {
	err = f.do("Write", f.name, func() error { n, err = f.File.WriteAt(p, at); return err })
	return n, err
}
