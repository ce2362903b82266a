package disk

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

const leftover = "9-9.snapshot.9.tmp"

// live takes a directory through all that can happen to it, up to the first error.
func (r *rig) live() error {
	run := func(work func(*Disk) error) error {
		d, _, err := Open(r.Config)
		if err == nil {
			defer d.Close()
			before := len(r.calls)
			err = work(d)
			r.serving = r.serving || before < r.failing && r.failing <= len(r.calls)
		}
		return err
	}
	idle := func(*Disk) error { return nil }
	for _, step := range []func() error{
		func() error {
			return run(func(d *Disk) (err error) {
				for index := uint64(2); index < 9 && err == nil; index++ {
					err = store(d, 1, index)
					d.Release(index / 6 * 5) // all at once, so that some segments are deleted and one is reused
				}
				return err
			})
		},
		func() error {
			r.damage(leftover)
			return run(func(d *Disk) error { return d.DiscardSnapshots(1, 3) })
		},
		func() error { r.damage("1-8.snapshot"); return run(idle) },
		func() error { r.damage("identity"); return run(idle) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// An error that went unreported could be a write that is not durable, or a good disk taken for a damaged one.
func TestEveryFailedCallIsReported(t *testing.T) {
	whole := newRig(t)
	whole.must(whole.live())
	for i, call := range whole.calls {
		r := newRig(t)
		r.failing = i + 1
		err := r.live()
		ancestor := strings.HasPrefix(call, "SyncDir") && !strings.HasPrefix(call, "SyncDir /parent")
		absent := strings.HasPrefix(call, "Remove") && strings.HasPrefix(whole.calls[i+1], "Open "+call[len("Remove "):])
		renamedStarts := i > 0 && strings.HasPrefix(whole.calls[i-1], "Rename /parent/store/"+startsFile)
		hint := strings.HasPrefix(call, "Size") && strings.HasPrefix(whole.calls[i+1], "SyncDir")
		needless := ancestor || absent || hint || strings.Contains(call, startsFile) || renamedStarts
		if !needless && !errors.Is(err, errInjected) || errors.Is(err, wire.ErrDamaged) {
			t.Errorf("call %d, %s, failed, and the error was: %v", r.failing, call, err)
		}
		if strings.HasPrefix(call, "Sync") && r.serving && !errors.Is(err, ErrFatal) {
			t.Errorf("call %d, %s, failed, and the node would have gone on: %v", r.failing, call, err)
		}
		if r.open != 0 || strings.Contains(strings.NewReplacer(leftover, "", spareName, "").Replace(r.files()), ".tmp") {
			t.Errorf("call %d, %s, failed, and left %d files open among: %s", r.failing, call, r.open, r.files())
		}
	}
}

func TestWhatIsReliedOnIsSyncedFirst(t *testing.T) {
	r := newRig(t)
	r.must(r.live())
	story := strings.ReplaceAll(strings.Join(r.calls, "\n"), "/parent/store/000000000000000", "")
	for why, want := range map[string]string{
		"each directory on the path":           `\A(?:[^W].*\n|Write .*tmp\n)*SyncDir /parent\nSyncDir \n`,
		"a file, before it gets its name":      `Sync (.*/identity.tmp)\nRename .*\nSyncDir /parent/store\n`,
		"each deletion, so that no gap opens":  `Remove 1.log\nSyncDir /parent/store\nRemove 2.log\nSyncDir /parent/store\n`,
		"the last frame, which a start trusts": `Read 8.log\n(Open 8.log\n)+Sync 8.log\nSyncDir /parent/store\n`,
	} {
		if !regexp.MustCompile(want).MatchString(story) {
			t.Errorf("%s: no %q in\n%s", why, want, story)
		}
	}
}

func TestAStartOnAGoodDiskWritesNoRecordAndClearsLeftovers(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(store(d, 1, 2))
	r.damage("1-3.snapshot.1.tmp")
	again, groups := r.start()
	if len(groups) != 1 || again.LastBatch() != d.LastBatch() || r.files() != "1-2.snapshot identity" {
		t.Errorf("it has %d groups, batch %d after %d, and %s", len(groups), again.LastBatch(), d.LastBatch(), r.files())
	}
}

func TestAnotherNodesDirectoryIsRefusedAndLeftAlone(t *testing.T) {
	for want, change := range map[string]func(*rig){
		"not to node 2":    func(r *rig) { r.Node = 2 },
		"1 of cluster two": func(r *rig) { r.Cluster = "two" },
		"is in format 999": func(r *rig) {
			r.must(wal.WriteFile(r.FS, r.path("identity"), "", func(w io.Writer) error {
				return wire.WriteChecked(w, "identity", strings.NewReader(`{"format":999}`))
			}))
		},
	} {
		r := newRig(t)
		r.start()
		change(r)
		if _, _, err := Open(r.Config); err == nil || !strings.Contains(err.Error(), want) || r.logs.Len() > 0 {
			t.Errorf("got %v, not %q; %s", err, want, &r.logs)
		}
	}
}

// The version that wrote format 5 reads no other, and would take a lineage for damage (B2).
func TestADirectoryOfTheLastFormatIsReadAndMarked(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(store(d, 1, 2))
	var who identity
	r.must(d.readJSON(identityFile, &who))
	who.Format = 5
	r.must(d.writeJSON(identityFile, who))

	standings := r.standings()
	if r.must(d.readJSON(identityFile, &who)); standings != "1:sound" || who.Format == 5 {
		t.Errorf("it has %q, in format %d", standings, who.Format)
	}
}

func TestADirectoryOfAFormatThatIsNotReadIsLeftAsItIs(t *testing.T) {
	for _, format := range []int{oldestFormat - 1, formatVersion + 1} {
		r := newRig(t)
		d, _ := r.start()
		r.must(errors.Join(store(d, 1, 2), store(d, 1, 3), d.DiscardSnapshots(1, 3)))
		d.who.Format = format
		r.must(d.writeJSON(identityFile, d.who))
		r.calls = nil
		_, _, err := Open(r.Config)
		changes := func(call string) bool {
			verb, _, _ := strings.Cut(call, " ")
			return verb == "Write" || verb == "Rename" || verb == "Remove"
		}
		if err == nil || !strings.Contains(err.Error(), "is in format") || slices.ContainsFunc(r.calls, changes) {
			t.Errorf("format %d: %v, after %v", format, err, r.calls)
		}
	}
}

func TestDamageIsKeptAndIsAnErrorInTheOnlyCopy(t *testing.T) {
	for _, tc := range []struct {
		file, aside string
		groups      int
	}{
		{"identity", ".set-aside-*/2-2.snapshot", 0},
		{"1-2.snapshot", "/1-2.snapshot", 1},
	} {
		for _, missing := range []bool{false, true} {
			r := newRig(t)
			d, _ := r.start()
			r.must(errors.Join(store(d, 1, 2), store(d, 2, 2)))
			r.damage(tc.file)
			if missing {
				r.must(os.Remove(r.path(tc.file)))
			}
			before := r.files()
			r.Sole = true
			if _, _, err := Open(r.Config); !errors.Is(err, wire.ErrDamaged) || r.files() != before {
				t.Errorf("%s: the only copy gave %v, and has %s", tc.file, err, r.files())
			}
			r.Sole = false
			_, groups := r.start()
			if kept, _ := filepath.Glob(r.Dir + tc.aside); len(groups) != tc.groups || !missing && len(kept) != 1 {
				t.Errorf("%s: %d groups are left, and %v was kept", tc.file, len(groups), kept)
			}
		}
	}
}

func TestOnlyAGroupsOwnEarlierSnapshotsAreDiscarded(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(errors.Join(store(d, 1, 2), store(d, 1, 3), store(d, 2, 2)))
	r.damage("1-1.snapshot.set-aside")
	r.must(d.DiscardSnapshots(1, 3))
	if got := r.files(); got != "1-1.snapshot.set-aside 1-3.snapshot 2-2.snapshot identity spare.tmp" {
		t.Errorf("it left %s", got)
	}
}

// Nothing else would ever delete them.
func TestSnapshotsAreDiscardedAfterAStartAndAfterAFailure(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(errors.Join(store(d, 1, 2), store(d, 1, 3), store(d, 1, 4)))
	d, _ = r.start()
	if r.failing = len(r.calls) + 1; d.DiscardSnapshots(1, 3) == nil {
		t.Error("it hid a failure")
	}
	r.must(d.DiscardSnapshots(1, 4))
	if got := r.files(); got != "1-4.snapshot identity spare.tmp" {
		t.Errorf("it left %s", got)
	}
}

func TestAWitnessSpeaksOnlyOfItsOwnBoot(t *testing.T) {
	for boot, exposed := range map[string]bool{"": true, "another": false} {
		r := newRig(t)
		d, _ := r.start()
		r.must(d.Append(d.LastBatch()+1, recordsOf(1)))
		logs, _ := filepath.Glob(r.path("*.log"))
		r.must(os.Remove(slices.Max(logs)))
		r.Boot = boot
		r.start()
		if strings.Contains(r.logs.String(), "by its witness") != exposed {
			t.Errorf("in boot %q it logged %q", boot, &r.logs)
		}
	}
}

func TestTheWitnessIsComparedWithTheEndOfTheLogAndWithItsStarts(t *testing.T) {
	d, _ := newRig(t).start()
	mark := func(n uint64) wal.Mark { return wal.Mark{Batch: n, Sum: 1} }
	for n := uint64(1); n < 2*startsMax+4; n += 2 {
		d.beginRun(end{mark(n), mark(n + 1)})
	}
	read := &reading{end: end{mark(9100), mark(9101)}, next: d.head}
	for witnessed, want := range map[wal.Mark]recovery.Standing{
		mark(9100): recovery.Sound, mark(9101): recovery.Sound,
		{}: recovery.Suspect, mark(5): recovery.Suspect, mark(2*startsMax + 4): recovery.Suspect,
		mark(4): recovery.Amnesiac, mark(9099): recovery.Amnesiac, mark(9102): recovery.Amnesiac, {Batch: 9101, Sum: 2}: recovery.Amnesiac,
	} {
		if got := d.standing(witnessed, read); got != want {
			t.Errorf("%v: got %d, not %d", witnessed, got, want)
		}
	}
}

// The directory runs under another witness, and comes back with that run's starts file but without its log.
func TestANewerStartsFileExcusesNoRollback(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(errors.Join(store(d, 1, 2), store(d, 1, 3)))
	home := r.WitnessDir
	r.WitnessDir += "2"
	r.start()
	r.WitnessDir = home
	r.must(errors.Join(os.Remove(r.segment(4)), os.Remove(r.segment(3)), os.Truncate(r.segment(2), 512)))
	if got := r.standings(); got != "1:amnesiac" {
		t.Error(got)
	}
}

// If it took the frame for its own, two witnesses would vouch for one log, and each for its own sequel.
func TestAWitnessDoesNotAdoptAnotherMachinesFrame(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(store(d, 1, 2))
	home := r.WitnessDir
	r.WitnessDir += "2"
	away, _ := r.start()
	r.WitnessDir = home
	if back, _ := r.start(); back.head.run == away.head.run {
		t.Error("it went on with the other machine's run")
	}
}

// That frame has no records, and the next repeats its doubt.
func TestADamagedFirstFrameOfARunStillDoubtsAndCostsNoMore(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(store(d, 1, 2))
	r.Boot = "another"
	d, _ = r.start()
	r.must(store(d, 2, 2))
	r.damage(filepath.Base(r.segment(3)))
	if got := r.standings(); got != "1:suspect 2:sound" {
		t.Error(got)
	}
}

func TestASnapshotIsWrittenOverADiscardedOneOnceItsNameIsGoneForGood(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(errors.Join(store(d, 1, 2), store(d, 1, 3), os.Truncate(r.path("1-2.snapshot"), 1<<20)))
	old, _ := os.Stat(r.path("1-2.snapshot"))
	r.must(d.DiscardSnapshots(1, 3))
	r.calls = nil
	r.must(store(d, 2, 2))
	reused, _ := os.Stat(r.path("2-2.snapshot"))
	if !os.SameFile(old, reused) || reused.Size() >= old.Size() || r.calls[2] != "SyncDir /parent/store" {
		t.Errorf("it has %d bytes, after %q", reused.Size(), r.calls)
	}
	if got := r.standings(); got != "1:sound 2:sound" {
		t.Error(got)
	}
}

// cramped fails every sync, of files or of directories.
type cramped struct {
	wal.FS
	file, dir error
}

type crampedFile struct {
	wal.File
	err error
}

func (c cramped) SyncDir(string) error { return c.dir }
func (f crampedFile) Sync() error      { return f.err }

func (c cramped) Open(name string, create bool) (wal.File, error) {
	f, err := c.FS.Open(name, create)
	return crampedFile{f, c.file}, err
}

// A directory must be opened to be synced, and some file systems find out only at a sync that they have no room.
func TestAShortageEndsNoNodeThatSavesASnapshot(t *testing.T) {
	for _, files := range []cramped{
		{dir: &os.PathError{Op: "open", Err: syscall.EMFILE}}, {dir: &os.PathError{Op: "open", Err: syscall.ENFILE}},
		{dir: syscall.ENOSPC}, {file: syscall.ENOSPC}, {file: syscall.EDQUOT},
	} {
		d, _ := newRig(t).start()
		files.FS, d.FS = d.FS, &files
		if err := d.SaveSnapshot(1, 2, kv.New().Freeze()); err == nil || errors.Is(err, ErrFatal) {
			t.Errorf("the error is %v", err)
		}
	}
}

func TestADirectoryNamesItsOwner(t *testing.T) {
	r := newRig(t)
	before, err := Look(r.FS, r.Dir)
	r.must(err)
	r.start()
	after, err := Look(r.FS, r.Dir)
	if r.must(err); before.Used || before.Owner != (Owner{}) || !after.Used || after.Owner != (Owner{"c", 1}) {
		t.Errorf("it found %v, and then %v", before, after)
	}
}

// The old name could otherwise come back, with the new snapshot's contents.
func TestASpareIsNotWrittenOverIfItsOldNameMayNotBeGone(t *testing.T) {
	r := newRig(t)
	d, _ := r.start()
	r.must(errors.Join(store(d, 1, 2), d.DiscardSnapshots(1, 3)))
	r.calls, r.failing = nil, 3
	if err := store(d, 2, 2); !errors.Is(err, errInjected) || r.calls[2] != "SyncDir /parent/store" || r.files() != "identity" {
		t.Errorf("after %q it has %s: %v", r.calls, r.files(), err)
	}
}
