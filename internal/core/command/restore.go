package command

import "github.com/harrowgate/tappet/internal/core/kv"

// A group's part in a restore goes one way, and only once:
//
//	never restored --Close, if empty--> closed --Open--> restored
//
// A closed group runs its restore's commands and no others, and no other group runs those. So no client
// sees part of a backup, and a restore's write cannot undo what a client did, however late it comes.
// While the group is closed, a repeat of that write only does the same again. So it needs no retry record.

// admit returns why the command may not run now, or OK.
func admit(r kv.Restoration, c *Command) Error {
	switch {
	case c.Backup == 0 && r.Closed:
		return Restoring
	case c.Backup == 0:
		return OK
	case c.Verb == Close && r.Backup == 0:
		return OK
	case c.Backup != r.Backup:
		return OtherBackup
	case !r.Closed:
		return Restored
	}
	return OK
}

// restore runs the verbs that only a restore has. A Spend need not run alone: no token runs until an Open has, and that does.
func restore(d *kv.Draft, c *Command) (progress int64, _ Error) {
	r := d.Restoration()
	switch c.Verb {
	case Close: // it checks that the group is empty in the step that closes it, so no write can come between
		if r.Closed {
			return r.Progress, OK
		}
		if d.Count() > 0 {
			return 0, NotEmpty
		}
		d.SetRestoration(kv.Restoration{Backup: c.Backup, Closed: true, ClosedAt: kv.MillisUp(d.Now())})
	case Mark:
		r.Progress = max(r.Progress, c.N)
		d.SetRestoration(r)
	case Open:
		r.Closed = false
		d.SetRestoration(r)
		d.Spend(0, c.N-1)
	case Spend:
		d.Spend(int64(c.Cursor), c.N)
	}
	return 0, OK
}
