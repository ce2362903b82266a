package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// While a copy is on its way, its giver gathers at most this many bytes of changes, and half the size of the slots.
const backlogBytes = 64 << 20

// An export is a copy that this leader has begun. It ends with the leadership, and the next leader begins another.
type export struct {
	copy            uint64
	backlog         *kv.Backlog // It is nil once it has grown too long.
	backlogBytesMax int64
	emptiedAt       time.Duration // This is in log time.
	brake           brake
}

// Applied must be told of every entry that the leader applies.
func (x *Runner) Applied(entry []byte) {
	out := &x.call.export
	if out.backlog == nil {
		return
	}
	out.backlog.Add(entry)
	if int64(out.backlog.Bytes()) > out.backlogBytesMax {
		out.backlog = nil
	}
}

// hasGiven reports whether the step's slots wait for their taker.
func (c *Call) hasGiven(s Step) bool {
	t := c.tenureIn(s)
	return t.Stage == kv.Given && t.Version == s.Version
}

// mayGive reports whether the step's slots are still the group's, as they were when the handoff was ordered.
func (c *Call) mayGive(s Step) bool {
	t := c.tenureIn(s).Resumed()
	return t.Serves() && t.Version < s.Version
}

func resume(c *Call, s Step) Verdict {
	if t := c.tenureIn(s); t.Stage == kv.Paused && c.mayGive(s) {
		c.setTenures(s, t.Resumed())
	}
	return Agreed
}

// survey needs the committed view, as beginExport does.
func survey(c *Call, s Step) Verdict {
	switch {
	case !c.mayGive(s) && !c.hasGiven(s):
		return Past
	case c.state == nil:
		return CopyLost
	}
	c.replaceExport(export{})
	t := c.tenureIn(s)
	c.Reply.Shipment = &Shipment{Given: c.hasGiven(s), Copy: t.Copy, Parts: t.Parts, Bytes: c.bytesIn(s), Closing: c.state.Closing(), Bequest: c.Restoration().Bequest(), Catalog: c.Catalog()}
	return Agreed
}

func (c *Call) setTenures(s Step, t kv.Tenure) {
	for slot := range s.All() {
		c.In(slot).SetTenure(t)
	}
}

func (c *Call) bytesIn(s Step) (bytes int64) {
	for slot := range s.All() {
		bytes += c.In(slot).Bytes()
	}
	return bytes
}

// beginExport needs the committed view, which a leader lacks until it has committed an entry.
func beginExport(c *Call, s Step) Verdict {
	if c.state == nil || !c.mayGive(s) && !c.hasGiven(s) {
		return CopyLost
	}
	c.replaceExport(export{copy: s.Copy, backlog: c.state.Backlog(s.SlotRange), backlogBytesMax: backlogBytes + c.bytesIn(s)/2, emptiedAt: c.logTime})
	c.Reply.Frozen = c.state.Freeze()
	c.Reply.Shipment = &Shipment{Export: c.Reply.Frozen.Export(s.SlotRange), Frozen: c.Reply.Frozen}
	return Agreed
}

func (c *Call) replaceExport(next export) {
	c.releaseBrake()
	c.export = next
}

// exports agrees if the leader has every change since the step's copy began.
func (c *Call) exports(s Step) Verdict {
	switch {
	case c.state == nil || c.export.copy != s.Copy:
		return CopyLost
	case c.export.backlog == nil:
		return Outrun
	}
	return Agreed
}

func drain(c *Call, s Step) Verdict {
	if verdict := c.exports(s); verdict != Agreed {
		return verdict
	}
	backlog := c.export.backlog
	c.Reply.Shipment = &Shipment{Given: c.hasGiven(s), Bytes: int64(backlog.Bytes()), Export: backlog.Drain(), Closing: c.state.Closing(), Catalog: c.Catalog()}
	c.Reply.Shipment.Gathered, c.export.emptiedAt = c.logTime-c.export.emptiedAt, c.logTime
	return Agreed
}

func pause(c *Call, s Step) Verdict {
	switch {
	case c.hasGiven(s):
		return Agreed
	case !c.mayGive(s):
		return Past
	case c.Restoration().Closed: // The taker may be open, and would serve part of a backup.
		c.Reply.Err = Restoring
		return CopyLost
	case c.tenureIn(s).Stage != kv.Paused && c.awaitsRelease(): // L5 of spec/functions.md
		return CopyLost
	case !c.drained(s.SlotRange): // A loan names its group, so it cannot move.
		return CopyLost
	}
	c.releaseBrake()
	t := c.tenureIn(s)
	t.Stage, t.Copy = kv.Paused, s.Copy
	c.setTenures(s, t)
	return Agreed
}

// give may name another copy of slots that are given already, since those can no longer change.
func give(c *Call, s Step) Verdict {
	switch t := c.tenureIn(s); {
	case c.hasGiven(s):
	case !c.mayGive(s):
		return Past
	case t.Stage != kv.Paused || t.Copy != s.Copy:
		return CopyLost
	}
	c.setTenures(s, kv.Tenure{Stage: kv.Given, Version: s.Version, Partner: s.To, Copy: s.Copy, Parts: s.N})
	return Agreed
}

func drop(c *Call, s Step) Verdict {
	if !c.hasGiven(s) {
		return Past
	}
	c.awaitUnhushed()
	c.replaceExport(export{})
	for slot := range s.All() {
		c.draft.Vacate(slot, kv.Tenure{Stage: kv.Dropped, Version: s.Version, Partner: s.To})
	}
	return Agreed
}
