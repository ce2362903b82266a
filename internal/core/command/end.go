package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// EndOfSlots takes a run of slots, and says where their messages end. Like any read it is linearizable, so every message that was
// acknowledged before it began lies at or before that place. It replies with an array: the last slot for which the answer
// holds, which may be short of the run's, and then the handoff, the term and the stamp.
const EndOfSlots = "slots-end"

func init() {
	register(Row{Name: EndOfSlots, Arity: 2, Flags: Read | WholeGroup | Internal, Run: endOfSlots})
}

// A Standing is how far a leader has got, and what it knows of the slots.
type Standing struct {
	Term  uint64
	Stamp time.Duration // This is that of the latest committed entry.
	Slots *placement.SlotTable
}

// TellStandingWith gives the runner what EndOfSlots needs.
func (x *Runner) TellStandingWith(standing func() Standing) { x.call.standing = standing }

// servedRun returns the last slot of a run up to which the group holds each just as it holds the first.
func (c *Call) servedRun(lastSlot []byte) (last uint16, _ error) {
	run, err := c.parseRun(lastSlot)
	if err != nil || c.Batch.Database() != 0 || c.standing == nil {
		return 0, errRun
	}
	standing, tenure, last := c.standing(), c.Tenure(), run.First
	// A slot that has never moved looks the same in every group. Only the table shows whose it is.
	for limit := min(run.Last, standing.Slots.RangeOf(run.First).Last); last < limit; last++ {
		if next := c.In(last + 1).Tenure(); next.Stage != tenure.Stage || next.Version != tenure.Version {
			break
		}
	}
	return last, nil
}

func endOfSlots(c *Call, args [][]byte) error {
	last, err := c.servedRun(args[1])
	if err != nil {
		return err
	}
	standing := c.standing()
	c.Reply.Array(4)
	for _, n := range []uint64{uint64(last), c.Tenure().Version, standing.Term, uint64(standing.Stamp)} {
		c.Reply.Int(int64(n))
	}
	return nil
}
