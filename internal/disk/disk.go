// Package disk keeps a node's replicas in a directory, and decides at each
// start how far that directory can be believed.
//
//	identity          format version, cluster, node, a random id, the newest log file, and where the directory has been
//	starts            where the log ended at each start that no witness vouched for
//	0000…01.log …     the write-ahead log of all groups
//	7-1234.snapshot   group 7's state at index 1234: whole, or as a patch to an earlier such file
//	spill.tmp         for a moment, a file for what a frozen state has to move out of memory
//	spare.tmp         an old snapshot, for the next to be written over
//
// The log alone says what counts: a snapshot file is garbage unless it names that,
// or a patch that rests on that. No call leaves a goroutine behind, so the simulator runs them as they are.
// Rules such as W1 are those of spec/README.md.
package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/wire"
)

// formatVersion covers the log's frames, records and effects, and the snapshots' framing.
// A directory is read from oldestFormat on, and marked with this one before its log is added to: an
// earlier version would take the new records for damage, and set them aside.
const formatVersion, oldestFormat = int(format.First), 5

const putBackAdvice = "If a file is missing, stop the node and put it back"

// ErrFatal marks an error after which the process must end.
var ErrFatal = wal.ErrFatal

// Config says whose disk it is and where.
type Config struct {
	FS         wal.FS
	Dir        string
	WitnessDir string
	// WitnessMayRollBack means that the witness can show the directory to be old, but not to be current (W6).
	WitnessMayRollBack bool
	Boot               string      // names this boot of the machine
	FindHome           func() Home // of Dir, once that exists
	Cluster            string
	Node               placement.NodeID
	Groups             []placement.GroupID // that the map gives the node
	// Sole means that no other node has a copy, so to lose a group is an error.
	Sole         bool
	VotersMin    int // that a group may have, unless the node is Sole
	SegmentBytes int64
	BlockBytes   int // see wal.Config
	Loaders      int // groups loaded at once
	// OpenFilesMax is the process's limit on open files, or 0 for none. Chains of checkpoints are held open, and may take only a part of it.
	OpenFilesMax int
	Serial       bool // FS takes one call at a time, so a start's syncs follow one another
	Random       func() uint64
	Log          *slog.Logger
}

// A Disk's log is for one goroutine at a time; its snapshots, for any.
type Disk struct {
	Config
	who     identity // as it is on the disk
	home    Home
	log     *wal.Log
	witness *witness
	notes   notes
	snapshots
	appending

	incomplete bool
}

// An Owner is the node whose replicas a directory holds.
type Owner struct {
	Cluster string           `json:"cluster"`
	Node    placement.NodeID `json:"node"`
}

type identity struct {
	Format int `json:"format"`
	Owner
	ID     string   `json:"id"`
	Logged bool     `json:"logged"` // the log has had a frame
	Newest uint64   `json:"newest"` // of its segments
	Stays  []stay   `json:"stays,omitempty"`
	Passed []uint64 `json:"passed,omitempty"` // see passLostEnd
}

const identityFile = "identity"

func (who identity) checkFormat(dir string) error {
	if who.Format < oldestFormat || who.Format > formatVersion {
		return fmt.Errorf("%s is in format %d, and this program reads only formats %d to %d: "+
			"run the version that wrote it, or back the cluster up with that version and restore it into a new one", dir, who.Format, oldestFormat, formatVersion)
	}
	return nil
}

// Open returns the disk and the replicas on it, with the standing that the witness
// gives them. Damage costs only the groups that it touches, and what is damaged is left where
// it is. A directory that makes no sense at all is set aside, and the node starts empty.
func Open(c Config) (*Disk, []*group.Stored, error) {
	d, replicas, err := open(c)
	if !errors.Is(err, wire.ErrDamaged) {
		return d, replicas, err
	}
	if c.Sole {
		return nil, nil, fmt.Errorf("%w; no other node has this data, so nothing was changed: put back what is missing, or restore a backup", err)
	}
	aside := fmt.Sprintf("%s%08x", c.setAsidePrefix(), uint32(c.Random()))
	c.Log.Error("this disk cannot be trusted; the node will copy its groups from the others. "+
		"The old files may be the last copy of some writes: leave them. The node deletes them once it has caught up. "+
		"If it cannot, mend them and move them back",
		"reason", err, "old_files", aside)
	if err := c.FS.Rename(c.Dir, aside); err != nil {
		return nil, nil, err
	}
	return open(c)
}

func open(c Config) (_ *Disk, _ []*group.Stored, err error) {
	d := &Disk{Config: c}
	defer func() {
		if err != nil {
			d.Close()
		}
	}()
	if d.who, err = d.identify(); err != nil {
		return nil, nil, err
	}
	who := &d.who
	d.home = c.FindHome()
	if d.witness, err = openWitness(&c, who.ID); err != nil {
		return nil, nil, fmt.Errorf("the witness directory must be writable: %w", err)
	}
	witnessed, err := d.witness.read(d.witness.file)
	if err != nil {
		return nil, nil, err
	}

	read := newReading(c.Groups)
	begin := func(segment uint64) error {
		who.Newest = segment
		return d.writeJSON(identityFile, who)
	}
	if d.log, err = wal.Open(wal.Config{FS: c.FS, Dir: c.Dir, ID: who.ID, SegmentBytes: c.SegmentBytes, BlockBytes: c.BlockBytes, Begin: begin, Newest: who.Newest, Passed: who.Passed}, read); err != nil {
		return nil, nil, err
	}
	if who.Logged && d.LastBatch() == 0 {
		read.Gap(fmt.Errorf("%s: %w: its log is missing or empty", c.Dir, wire.ErrDamaged))
	}
	d.head = read.next
	standing := d.standing(witnessed, read)
	// Before 1.0 a single node could move by a copy and then grow, and the witness that stayed behind saw none of that.
	mayHaveGrown := c.Sole && who.Format < int(format.First) && standing == recovery.Sound
	if mayHaveGrown {
		witnessed = wal.Mark{}
		standing = d.standing(witnessed, read)
	}
	if err := d.weighDamage(standing, read); err != nil {
		return nil, nil, err
	}
	if err := d.checkVoters(read); err != nil {
		return nil, nil, err
	}
	stays := d.stayHere(standing == recovery.Suspect && !c.Sole) // A single suspect waits for an operator anyway.
	copies := d.copies(stays, read)
	if c.Sole && len(copies) > 0 {
		return nil, nil, d.errSoleCopy()
	}
	replicas := read.replicas.Replicas()
	loadStates := sync.OnceValues(func() ([]*group.Stored, error) { return d.loadStates(replicas) })
	if c.Sole { // It must find a damaged snapshot before it writes anything.
		if _, err := loadStates(); err != nil {
			return nil, nil, err
		}
	}
	if err := d.settle(standing, read.end); err != nil {
		return nil, nil, err
	}
	if mayHaveGrown { // The doubt must outlast the format that shows it.
		c.Log.Warn("this single node's directory is from before release 1.0, which could move a node and grow its cluster unnoticed; " +
			"if the cluster has never gone on without this directory, run 'tappet node vouch'")
		if err := d.witness.write(witnessed); err != nil {
			return nil, nil, err
		}
	}
	if who.Format != formatVersion || !slices.Equal(who.Stays, stays) {
		who.Format, who.Stays = formatVersion, stays
		if err := d.writeJSON(identityFile, who); err != nil {
			return nil, nil, err
		}
	}
	if len(stays) > 0 {
		d.log.AppendFrom(stays[len(stays)-1].Segment)
	}
	if err := d.judge(standing, witnessed, read); err != nil {
		return nil, nil, err
	}
	if !who.Logged {
		who.Logged = true
		if err := d.writeJSON(identityFile, who); err != nil {
			return nil, nil, err
		}
	}
	d.doubtPutBack(stays, read)
	d.doubtCopies(copies)
	groups, err := loadStates()
	d.incomplete = read.damage != nil || len(groups) < len(replicas) || slices.ContainsFunc(replicas, (*consensus.Stored).Interrupted)
	if d.incomplete && !c.Sole { // which would take the hollow for a missing file, and wait for it
		d.log.Keep()
	}
	if err == nil {
		d.openQueue()
		d.listNotes()
	}
	return d, groups, err
}

// checkVoters is R8, for a directory of an earlier release whose map is ahead of its log. A replica that has lost records proves nothing.
func (d *Disk) checkVoters(read *reading) error {
	for _, s := range read.replicas.Replicas() {
		voters, whole := s.LatestVoters(), read.damage == nil || !s.Interrupted()
		if !d.Sole && whole && len(voters) < d.VotersMin && slices.Contains(voters, s.ID()) {
			return fmt.Errorf("group %d in %s has too few voters: %w", s.Group, d.Dir, placement.ErrTooFewNodes)
		}
	}
	return nil
}

// settle makes durable all that the start has found, as the process that made it may have died before it could, and
// notes a run that is to begin. The first frame waits for all of that, but no part for another: a slow disk has no time for it.
func (d *Disk) settle(standing recovery.Standing, found end) error {
	parent := filepath.Dir(d.Dir)
	steps := []func() error{
		d.log.SyncReplayed,
		func() error { return d.FS.SyncDir(d.Dir) },
		func() error { return d.FS.SyncDir(parent) },
	}
	for dir := parent; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		steps = append(steps, func() error {
			_ = d.FS.SyncDir(filepath.Dir(dir)) // one that cannot be opened was not made by this user
			return nil
		})
	}
	if standing != recovery.Sound {
		steps = append(steps, func() error { return d.beginRun(found) })
	}
	var all errgroup.Group
	for _, step := range steps {
		if !d.Serial {
			all.Go(step)
		} else if err := step(); err != nil {
			return err
		}
	}
	return all.Wait()
}

// judge puts any doubt on the disk before the witness speaks for that disk again.
func (d *Disk) judge(standing recovery.Standing, witnessed wal.Mark, read *reading) error {
	if standing == recovery.Sound {
		if err := d.witness.write(d.log.Last()); err != nil {
			return err
		}
		return d.passLostEnd()
	}
	if standing == recovery.Amnesiac {
		d.log.Fork()
		if witnessed.Batch != 0 {
			d.Log.Error("this is not the disk that the node last ran on, by its witness; the node will not count until it has caught up", "dir", d.Dir, "witness_dir", d.WitnessDir)
		}
	}
	read.replicas.Doubt(standing)
	d.head.doubt = standing
	return d.Append(d.LastBatch()+1, nil)
}

// passedMax bounds the identity's list of the files that the log has gone on without.
const passedMax = 16

// passLostEnd goes on without a newest file in which, by the witness, nothing was acknowledged. It notes that, for the file may be put back,
// and its frame would then follow the same one as the next. The note comes last: until a later frame is durable, a start may need the file.
func (d *Disk) passLostEnd() error {
	lost := d.log.LostEnd()
	if lost == 0 {
		return nil
	}
	d.log.Fork()
	if err := d.Append(d.LastBatch()+1, nil); err != nil {
		return err
	}
	d.who.Passed = append(d.who.Passed[max(0, len(d.who.Passed)+1-passedMax):], lost)
	return d.writeJSON(identityFile, d.who)
}

// LogBytes is how much log the start has read.
func (d *Disk) LogBytes() int64 { return d.log.ReadBytes() }

// Incomplete reports whether the start missed something, which may yet turn up.
func (d *Disk) Incomplete() bool { return d.incomplete }

// identify returns the directory's identity, after making the directory if it is new.
func (d *Disk) identify() (who identity, err error) {
	if err := d.FS.MkdirAll(d.Dir); err != nil {
		return who, err
	}
	names, who, err := d.look()
	switch {
	case err != nil:
		return who, err
	case !used(names):
		who = identity{Format: formatVersion, Owner: Owner{d.Cluster, d.Node}, ID: fmt.Sprintf("%016x", d.Random())}
	case who.Cluster != d.Cluster || who.Node != d.Node:
		return who, fmt.Errorf("%s belongs to node %d of cluster %s, not to node %d of cluster %s: give this node its own directory",
			d.Dir, who.Node, who.Cluster, d.Node, d.Cluster)
	}
	for _, name := range names {
		d.snapshots.noteName(name)
		if temporaryName.MatchString(name) {
			if err := d.FS.Remove(filepath.Join(d.Dir, name)); err != nil {
				return who, err
			}
		}
	}
	if !used(names) {
		err = d.writeJSON(identityFile, who)
	}
	return who, err
}

// Close closes the open files. Everything that matters has been synced.
func (d *Disk) Close() {
	if d.queue != nil {
		d.queue.Close()
	}
	if d.log != nil {
		_ = d.log.Close()
	}
	if d.witness != nil {
		_ = d.witness.file.Close()
	}
}
