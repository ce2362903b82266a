package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// A Runner runs one leader's commands. The zero value is ready.
type Runner struct {
	wall      int64
	wallToLog int64 // log time less Unix time, in milliseconds; see followWall

	// Reused by every command.
	command Command
	whole   Reply
	buffer  []byte
}

// Clocks are wall clocks as the leader knows them, in Unix milliseconds. They are never logged.
type Clocks struct {
	Wall   int64 // its own
	Agreed int64 // a voter's that the others do not outvote, for judging a token
}

// A view is either what is committed, or a leader's draft. One command never sees both.
type view interface {
	Get(key []byte) (v kv.Value, expiry int64, present bool)
	Restoration() kv.Restoration
}

// Read answers a command that does not write, from what is committed. The leader's log time, now,
// only makes a TTL more exact: a key is gone when a committed entry says so, and not before.
func (x *Runner) Read(s *kv.State, op Op, now time.Duration, r *Reply) {
	switch c := &x.command; {
	case !x.begin(s, op, r):
	case c.Verb == Scan:
		r.Int = int64(s.Scan(c.Cursor, c.N, func(key []byte) { r.Add(key, true) }))
	case c.Verb == Count:
		r.Int = int64(s.Count())
	case c.Verb == Freeze:
		r.Frozen = s.Freeze()
	default:
		read(s, c, max(now, s.Now()), r)
	}
}

// Run runs a write against a draft, or a read of the keys that it names.
func (x *Runner) Run(d *kv.Draft, op Op, clocks Clocks, r *Reply) {
	x.followWall(d.Now(), clocks.Wall)
	switch c := &x.command; {
	case !x.begin(d, op, r): // not remembered, so that a token can run once the group is open
	case !op.Writes():
		read(d, c, d.Now(), r)
	case c.Token == kv.Token{}:
		x.write(d, c, r)
	default:
		x.writeOnce(d, op, clocks.Agreed, r)
	}
}

// Keys returns those that op names, which are valid until the next call of any method.
func (x *Runner) Keys(op Op) [][]byte {
	if !x.command.Decode(op) {
		return nil
	}
	return x.command.Keys
}

// Shed lets go of the buffers that commands reuse, and of the ops that those point into.
func (x *Runner) Shed() { x.command, x.whole, x.buffer = Command{}, Reply{}, nil }

// begin decodes op, and reports whether it may run.
func (x *Runner) begin(v view, op Op, r *Reply) bool {
	if r.Reset(); x.command.Decode(op) {
		r.Err = admit(v.Restoration(), &x.command)
	} else {
		r.Err = Malformed
	}
	return r.Err == OK
}

// followWall keeps wallToLog still for as long as the clocks agree with it, so that one Unix time is one log
// time. The wall clock is cut to milliseconds, so steady clocks show a lead of log time over it that wavers within one.
// The true lead is at most that, so rounding up never shortens a hold.
func (x *Runner) followWall(now time.Duration, wall int64) {
	x.wall = max(wall, 0)
	least, most := now.Milliseconds()-x.wall, kv.MillisUp(now)+1-x.wall
	if x.wallToLog < least || x.wallToLog > most {
		x.wallToLog = kv.MillisUp(now) - x.wall
	}
}
