package kv

import (
	"math"

	"github.com/harrowgate/tappet/internal/wire"
)

// A Restoration is a group's part in a restore from a backup.
type Restoration struct {
	Backup   BackupID // 0 if never restored
	Closed   bool     // to clients, as the restore has yet to finish
	ClosedAt int64    // the millisecond of log time from which restored holds are counted
	Progress int64
}

// Progress is a count of a backup's files, below the number of times that the group has been founded again meanwhile.
// A group keeps the highest that it is given, so it ignores a count from before it may have lost entries.
type Progress int64

const progressRound Progress = 1 << 32

// Opened is the progress of a group that its restore has opened, and is above any other. It is recorded only from format.Second on.
const Opened Progress = math.MaxInt64

// ReachesTakers reports whether every group that has taken slots since is sure to have a record too. Release 1.0 hands none on.
func (r Restoration) ReachesTakers() bool { return Progress(r.Progress) == Opened }

// Bequest returns what a giver tells its taker of the record, which is nothing unless it has been opened.
func (r Restoration) Bequest() []byte {
	if r.Backup == 0 || r.Closed {
		return nil
	}
	return r.append(nil)
}

// Inherit gives a group that has no record the one in a Bequest, so that its log shows itself to be from after the restore.
func (d *Draft) Inherit(bequest []byte) {
	in := wire.NewDecoder(bequest)
	if r := restorationOf(in.Uint); in.Err() == nil && r.Backup != 0 && d.Restoration().Backup == 0 {
		d.SetRestoration(Restoration{Backup: r.Backup, Progress: r.Progress})
	}
}

// Files returns the count.
func (p Progress) Files() int { return int(p % progressRound) }

// Recovered reports whether the group has been founded again since it was closed.
func (p Progress) Recovered() bool { return p >= progressRound }

// With returns another count of the same round.
func (p Progress) With(files int) Progress { return p - p%progressRound + Progress(files) }

func (p Progress) nextRound() Progress { return p.With(0) + progressRound }

// A BackupID tells one backup from another. It is never 0, and its lowest bit is set unless it is for a refill.
type BackupID uint64

// ForRefill returns the id under which the backup fills a few groups of a cluster whose other groups serve.
func (id BackupID) ForRefill() BackupID { return id &^ 1 }

// IsRefill reports whether ForRefill made the id.
func (id BackupID) IsRefill() bool { return id != 0 && id == id.ForRefill() }

// Restoration returns how far the group's restore has got.
func (s *State) Restoration() Restoration { return s.restoration }

func (r Restoration) append(b []byte) []byte {
	return wire.AppendUints(b, uint64(r.Backup), wire.Bit(r.Closed), uint64(r.ClosedAt), uint64(r.Progress))
}

func restorationOf(number func() uint64) Restoration {
	return Restoration{BackupID(number()), number() != 0, int64(number()), int64(number())}
}
