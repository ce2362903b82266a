package kv

// A restoration is a group's part in a restore. It goes one way, and only once:
//
//	never restored --Close, if empty--> closed --Open--> restored
//
// A closed group runs its restore's commands and no others, and no other group runs those. So no client
// sees part of a backup, and a restore's write cannot undo what a client did, however late it comes.
// While the group is closed, a repeat of that write only does the same again. So it needs no retry record.
type restoration struct {
	backup   BackupID // 0 if never restored
	closed   bool
	closedAt int64 // the millisecond of log time from which restored holds are counted
	progress int64 // the highest Mark
}

// A BackupID tells one backup from another. It is never 0.
type BackupID uint64

// Restoring reports whether the group is closed to clients, as a restore has yet to finish.
func (s *State) Restoring() bool { return s.restoration.closed }

// Origin returns the backup from which the group was restored, or is being restored; 0 if none.
func (s *State) Origin() BackupID { return s.restoration.backup }

// admit returns why the command may not run now, or OK.
func (r *restoration) admit(c *Command) Error {
	switch {
	case c.Backup == 0 && r.closed:
		return Restoring
	case c.Backup == 0:
		return OK
	case c.Verb == Close && r.backup == 0:
		return OK
	case c.Backup != r.backup:
		return OtherBackup
	case !r.closed:
		return Restored
	}
	return OK
}

// close checks that the group is empty in the step that closes it, so no write can come between.
func (s *State) close(backup BackupID) (progress int64, _ Error) {
	if !s.restoration.closed {
		if s.count() > 0 {
			return 0, NotEmpty
		}
		s.restoration = restoration{backup: backup, closed: true, closedAt: millisUp(s.Log)}
	}
	return s.restoration.progress, OK
}
