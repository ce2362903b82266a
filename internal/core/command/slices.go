package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// Queues clear their backlogs with one request. If the limit on work refused that, the backlog could only grow. So a batch
// that runs out of work or time as it removes data may run again in slices, between which the leader's loop does other things.
// It pauses only after a command or a removal, and the usual limits hold from one such point to the next.

const (
	// sliceTime leaves the loop a quarter of each tick.
	sliceTime = 15 * time.Millisecond
	// fruitlessTimeMax ends a batch that has worked for so long without removing anything.
	fruitlessTimeMax = 250 * time.Millisecond
	// backlogMin is how many more keys and elements a batch must have removed than it has written, to count as clearing a backlog.
	backlogMin = 10_000
)

// clearing is how a batch has got on with removing data. Unlike its work, this outlasts a script.
type clearing struct {
	removed bool // It has removed a key or an element. In slices, it has done so since the last pause.
	ranOut  bool // It has passed the limit on work, or a script of it has run out of time.
	shrunk  int  // It has removed so many more keys and elements than it has written.

	pause     func(took time.Duration) (goOn bool) // It is nil unless the batch runs in slices.
	pausedAt  int                                  // The batch had taken so many steps at its last pause.
	excused   int                                  // So many steps no longer count towards the limit.
	fruitless time.Duration
}

// NeedsSlices reports whether the latest batch has run out of work or time, after it had begun to remove data.
func (x *Runner) NeedsSlices() bool { return x.call.ranOut && x.call.removed }

// ClearsBacklog reports whether the latest batch has made the data much smaller. A loop that never ends cannot keep that up.
func (x *Runner) ClearsBacklog() bool { return x.call.shrunk >= backlogMin }

// RunInSlices is Run, but calls pause with the time of each slice. Meanwhile neither the runner nor the draft may be used,
// and the state may not change. If pause returns false, the batch fails as one does that passes the limit on work.
func (x *Runner) RunInSlices(d *kv.Draft, b *Batch, clocks Clocks, r *Reply, pause func(took time.Duration) (goOn bool)) {
	x.pause = pause
	x.Run(d, b, clocks, r)
	x.pause, x.call.pause = nil, nil
}

// noteRemoval follows the removal of a key or an element.
func (c *Call) noteRemoval() {
	c.removed = true
	c.shrunk++
	c.mayPause()
}

// mayPause ends the slice if that is full, and reports whether it has.
func (c *Call) mayPause() (paused bool) {
	if c.pause == nil || c.PassedLimit() != nil {
		return false
	}
	c.excused = c.allSteps()
	took := max(time.Duration(c.excused-c.pausedAt)*stepTime, c.scriptTime)
	if took < sliceTime {
		return false
	}
	if c.fruitless += took; c.removed {
		c.fruitless = 0
	}
	c.pausedAt, c.scriptTime, c.removed = c.excused, 0, false
	if !c.pause(took) || c.fruitless > fruitlessTimeMax {
		c.passed = errTooMuchWork
	}
	return true
}

// InSlices reports whether the script must tell Worked of its time as it reads each reply. What it is allowed then begins anew.
func (e *Eval) InSlices() bool { return e.call.pause != nil }

// Worked takes the time since the script began, or since it last called this. If it has paused, the time meanwhile is not the script's.
func (e *Eval) Worked(took time.Duration) (paused bool) {
	e.call.scriptTime += took
	return e.call.mayPause()
}
