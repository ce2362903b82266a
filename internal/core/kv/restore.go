package kv

import "github.com/harrowgate/tappet/internal/wire"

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
