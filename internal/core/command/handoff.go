package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// These commands are the steps by which slots pass from one group to another. Package handoff sends them, and
// spec/handoff.md has their rules. Any of them may come late or twice. Each replies with a Verdict.
const (
	// Resume has the giver serve the slots again, if they are paused.
	Resume = "handoff-resume"
	// Survey asks the giver how far the handoff has come, and ends any copy that is under way.
	Survey = "handoff-survey"
	// Begin has the taker stage a new copy, if it has room for N bytes. Its Data is the giver's Bequest.
	Begin = "handoff-begin"
	// Copy has the giver export the slots, and gather their later changes.
	Copy = "handoff-copy"
	// Drain has the giver export the changes that it has gathered.
	Drain = "handoff-drain"
	// Pace has the giver admit only N bytes of writes to the slots, until the next Pace or for a few seconds.
	Pace = "handoff-pace"
	// Part brings the taker the Data that is part N of the copy, from 1.
	Part = "handoff-part"
	// Pause has the giver hold the slots' requests, so that the copy can be completed.
	Pause = "handoff-pause"
	// Give has the giver part with the slots for good, if they are still paused for this copy. The taker has all N parts of it.
	Give = "handoff-give"
	// Equip brings the taker the giver's catalog of functions, as its Data.
	Equip = "handoff-equip"
	// Take has the taker serve them, if it has all N parts. Its Data is the giver's Closing.
	Take = "handoff-take"
	// Drop has the giver delete them.
	Drop = "handoff-drop"
)

// A Step is one of those commands.
type Step struct {
	Name string
	placement.Handoff
	Copy uint64 // This names one attempt to copy the slots. It is a RankedCopy, or any odd random number.
	N    uint64
	Data []byte
	Mark placement.Mark `json:",omitempty"` // The highest that either group has answered with.
	Era  uint64         `json:",omitempty"` // This is that of the site, in the map that has the handoff.
}

// A ranked copy's name has its leader's term above so many bits, which tell apart the copies of one term.
const copyRandomBits = 44

// RankedCopy names a copy whose Begin does not replace a ranked copy of a later term. The name is even.
func RankedCopy(term, random uint64) uint64 {
	return term<<copyRandomBits | random%(1<<copyRandomBits)&^1 | 2
}

// outranks is false for an odd name, which replaces any other copy, and is replaced by any.
func outranks(a, b uint64) bool { return (a|b)&1 == 0 && a>>copyRandomBits > b>>copyRandomBits }

// A Verdict is a group's reply to a Step.
type Verdict int64

const (
	Agreed   Verdict = iota + 1 // The step has been done, now or before.
	Past                        // The group has finished its share of this handoff.
	CopyLost                    // The group does not have this copy, or not all of it.
	NoRoom
	Outrun // The slots have changed faster than they were copied.
)

// A Shipment is what the giver's replies have beside their verdicts.
type Shipment struct {
	Given       bool   // The Give is committed.
	Copy, Parts uint64 // After Survey, these are what the Give has named.
	Bytes       int64  // This is the size of the slots, or after Drain that of the changes.
	Export      kv.Export
	Frozen      *kv.Frozen // An Export of this, if it is set, is whole only if it then has no Err.
	Closing     []byte
	Bequest     []byte // After Survey, this is the giver's record of a restore.
	Catalog     string // This comes with the Closing.

	Gathered time.Duration // After Drain, the changes are those of so long a time.
}

func init() {
	const handsOff = Internal | AnySlot | HandsOff
	for name, run := range map[string]func(*Call, Step) Verdict{Survey: survey, Copy: beginExport, Drain: drain, Pace: paceWrites} {
		register(Row{Name: name, Arity: 3, Flags: Read | handsOff, Run: runStep(run)})
	}
	for name, run := range map[string]func(*Call, Step) Verdict{
		Begin: beginStaging, Part: stagePart, Take: take,
		Resume: resume, Pause: pause, Give: give, Drop: drop,
	} {
		register(Row{Name: name, Arity: 3, Flags: Write | handsOff, Run: runStep(run)})
	}
	register(Row{Name: Equip, Arity: 3, Flags: Write | handsOff | WholeGroup, Run: runStep(equip)}) // No call behind it may run the old catalog.
}

// Batch returns the step as a command.
func (s Step) Batch() Batch {
	b := New(s.Name, wire.AppendUints(nil, uint64(s.First), uint64(s.Last), uint64(s.Group), uint64(s.To), s.Version, s.Copy, s.N, s.Era), s.Data)
	if b.flags&HandsOff == 0 {
		return Batch{}
	}
	b.Mark = s.Mark
	return b
}

const errEarlierEra Failure = "ERR the step is from before this site last opened"

func runStep(run func(*Call, Step) Verdict) function {
	return func(c *Call, args [][]byte) error {
		s, d := Step{Data: args[2]}, wire.NewDecoder(args[1])
		s.First, s.Last = uint16(d.Uint()), uint16(d.Uint())
		s.Group, s.To = placement.GroupID(d.Uint()), placement.GroupID(d.Uint())
		s.Version, s.Copy, s.N, s.Era = d.Uint(), d.Uint(), d.Uint(), d.Uint()
		if d.Err() != nil || s.First > s.Last || s.Last >= placement.Slots || s.Version == 0 {
			return ErrSyntax
		}
		if s.Era < c.Era() { // It may be from logs that a promotion has given up, where its version meant something else (S11 of spec/standby.md).
			return errEarlierEra
		}
		c.Reply.Int(int64(run(c, s)))
		return nil
	}
}

// tenureIn returns that of a step's slots. Every step changes them together, so the first speaks for all.
func (c *Call) tenureIn(s Step) kv.Tenure { return c.In(s.First).Tenure() }
