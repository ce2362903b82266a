package command

import "github.com/harrowgate/tappet/internal/core/kv"

// CheckRoomWith tells the runner how to learn whether all nodes of its group can hold so many more bytes. Until then, they can.
func (x *Runner) CheckRoomWith(hasRoom func(bytes int64) bool) { x.call.hasRoom = hasRoom }

// hasTaken reports whether the step's Take has been done, whatever has become of the slots since.
func (c *Call) hasTaken(s Step) bool { return c.tenureIn(s).Version >= s.Version }

// stages reports whether the step is of the copy that is arriving.
func (c *Call) stages(s Step) bool {
	t := c.tenureIn(s)
	return t.Stage == kv.Staged && t.Copy == s.Copy
}

// beginStaging discards an earlier copy even if it finds no room, since that copy may be what takes the room.
// Nothing else is ever refused for lack of room: once the slots are given, only the taker can serve them.
func beginStaging(c *Call, s Step) Verdict {
	switch {
	case c.hasTaken(s):
		return Past
	case c.stages(s):
		return Agreed
	case c.tenureIn(s).Stage == kv.Staged && outranks(c.tenureIn(s).Copy, s.Copy): // Clients may be waiting for that one's Take.
		return CopyLost
	case c.Restoration().Closed && c.Restoration().Backup.IsRefill(): // The backup would overwrite the giver's newer keys.
		return CopyLost
	case s.N == 0 || c.hasRoom == nil || c.hasRoom(int64(s.N)):
		c.awaitCopy(s, s.Copy)
		c.draft.Inherit(s.Data)
		return Agreed
	case c.tenureIn(s).Parts > 0:
		c.awaitCopy(s, 0)
	}
	return NoRoom
}

// awaitCopy empties the step's slots for the named copy, or with 0 for none.
func (c *Call) awaitCopy(s Step, name uint64) {
	for slot := range s.All() {
		t := c.In(slot).Tenure()
		t.Stage, t.Copy, t.Parts, t.Vouched = kv.Staged, name, 0, false
		c.draft.Vacate(slot, t)
	}
}

func stagePart(c *Call, s Step) Verdict {
	t := c.tenureIn(s)
	switch {
	case !c.stages(s) || s.N > t.Parts+1:
		return CopyLost
	case s.N <= t.Parts:
		return Agreed
	}
	c.require(c.draft.Stage(s.SlotRange, s.Data), ErrSyntax)
	t.Parts, t.Vouched = max(t.Parts, s.N), t.Vouched || kv.Vouches(s.Data)
	c.In(s.First).SetTenure(t)
	return Agreed
}

func take(c *Call, s Step) Verdict {
	switch {
	case c.hasTaken(s):
		return Agreed
	case !c.stages(s) || c.tenureIn(s).Parts != s.N:
		return CopyLost
	}
	c.awaitUnhushed()
	c.draft.Adopt(s.SlotRange, s.Data)
	c.setTenures(s, kv.Tenure{Stage: kv.Taken, Version: s.Version, Partner: s.Group})
	return Agreed
}
