// Package handoff moves a range of slots from one group to another, while both serve.
//
// A Mover runs beside the giver's leader, and only sends commands to the two groups. What each command does is decided
// in that group's own log (see command.Step). So a mover may stop at any point, or run beside another, and the
// next one simply starts again. spec/handoff.md has the rules.
//
// The package has no I/O and no clock.
package handoff

import (
	"errors"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// PartBytes is small enough that staging a part holds up the taker's other requests for about a millisecond.
const PartBytes = 256 << 10

// A part waits for a commit, so where those are slow, a copy that falls behind can gain by parts of so many times the size.
// They are then like the largest value, which has to get through anyway.
const partGrowth = 4

// A part is not tried again once it is so many times what the links carry. A change of leader costs less than that.
const oversize = 8

// triesMax is how often in a row the taker may fail to answer before the copy is given up. It outlasts an election.
const triesMax = 100

// pausesMax requests, each with its deadline, outlast any loan that is not stuck.
const pausesMax = 3

// outrunsMax is how many copies in a row may fail to keep up with the writes. The next one brakes them from its start.
const outrunsMax = 2

// A copy that brakes the writes sends so many bytes for each that is written.
const brakeRatio = 2

// A pause of this length fails no request, and so is better than a brake, under which writers would wait twice as long.
const shortPause = group.Deadline - 300*time.Millisecond

// The reasons for which a Run ends early.
var (
	ErrNoRoom   = errors.New("a node of the taker has no room for the slots")
	errNoAnswer = errors.New("the group did not answer")
	errCopyLost = errors.New("the copy has been replaced, or its leader has changed")
	errOutrun   = errors.New("the slots change faster than they can be copied")
	errPast     = errors.New("the group is past this handoff")
)

// An Answer is what came of a step. The zero value means that nothing is known.
type Answer struct {
	Verdict command.Verdict
	*command.Shipment
	Term uint64 // After a step that writes, this is the term of the leader that ran it.
	Mark placement.Mark
}

// AnswerTo reads a request for a step, once that has ended.
func AnswerTo(req *group.Request) Answer {
	if req.Outcome != group.Done || req.Reply.Err != command.OK {
		return Answer{}
	}
	term, _, _ := req.Logged()
	return Answer{command.Verdict(req.Reply.First().Int), req.Reply.Shipment, term, req.Mark}
}

func (a Answer) err(step string) error {
	why := errNoAnswer
	switch a.Verdict {
	case command.Agreed:
		return nil
	case command.Past:
		why = errPast
	case command.CopyLost:
		why = errCopyLost
	case command.NoRoom:
		why = ErrNoRoom
	case command.Outrun:
		why = errOutrun
	}
	return fmt.Errorf("%s: %w", step, why)
}

// A Host carries a mover's steps, and waits for each for a limited time.
type Host interface {
	// AskGiver submits a step to this node's replica of the giver.
	AskGiver(command.Step) Answer
	// AskTaker sends a step to the taker's leader. If no verdict comes, it pauses, and returns the zero Answer.
	AskTaker(command.Step) Answer
	// Allowance is how many bytes the links can carry in one step, without holding up the taker for long.
	Allowance() int
	Random() uint64
}

// A Mover carries out one handoff.
type Mover struct {
	Host      Host
	Handoff   placement.Handoff
	PartBytes int

	copy, parts uint64
	growth      int   // the present copy puts at most so many times PartBytes in a part
	allowed     int64 // the sizes that its parts were allowed, added up
	brakes      bool  // it lets the writes have only a share of its pace
	outruns     int
	outranked   bool // the last run's Begin was refused

	// Era is that of the map in which the host has last seen the handoff.
	Era uint64

	mark placement.Mark // the highest that either group has answered with

	equipped string // the catalog that the taker has been given
}

// ask takes a step to one of the groups with the other's mark, which that logs before the step's effects (C2 of spec/marks.md).
func (m *Mover) ask(group func(command.Step) Answer, step command.Step) Answer {
	step.Handoff, step.Mark, step.Era = m.Handoff, m.mark, m.Era
	answer := group(step)
	m.mark = max(m.mark, answer.Mark)
	return answer
}

// Run returns nil once the giver has dropped the slots. After an error it can be called again.
func (m *Mover) Run() error {
	insists := m.outranked
	m.outranked, m.equipped = false, ""
	resumed := m.ask(m.Host.AskGiver, command.Step{Name: command.Resume})
	if err := resumed.err(command.Resume); err != nil {
		return err
	}
	slots, err := m.askGiver(command.Survey)
	if errors.Is(err, errPast) {
		return nil
	} else if err != nil {
		return err
	}
	switch err := m.deliver(slots, resumed.Term, insists); {
	case errors.Is(err, errOutrun):
		m.outruns++
		return err
	case err != nil:
		m.outruns = 0
		return err
	}
	_, err = m.askGiver(command.Drop)
	return err
}

// deliver returns nil only if the taker has committed its Take.
//
// A mover insists if it still leads after its Begin was outranked. Terms have then gone back, as they may in a recovery.
func (m *Mover) deliver(slots *command.Shipment, term uint64, insists bool) error {
	room := uint64(slots.Bytes)
	if slots.Given {
		m.copy, m.parts = slots.Copy, slots.Parts
		if err := m.take(slots); !errors.Is(err, errCopyLost) {
			return err
		}
		room = 0 // It is too late to refuse.
	}
	m.copy, m.parts, m.growth, m.allowed = command.RankedCopy(term, m.Host.Random())|wire.Bit(insists), 0, 1, 0
	err := m.askTaker(command.Begin, room, slots.Bequest)
	if m.outranked = errors.Is(err, errCopyLost); errors.Is(err, errPast) {
		return nil
	} else if err != nil {
		return err
	}
	if err := m.equip(slots.Catalog); err != nil { // So clients wait for it only if it changes meanwhile.
		return err
	}
	if err := m.copyAhead(); err != nil {
		return err
	}
	return m.switchOver()
}

// copyAhead sends the slots and then their changes, until few are left. If a round leaves three quarters as many as
// the one before, the parts grow. If that happens again or could not help, the writes are braked, or paused if that will be short.
func (m *Mover) copyAhead() error {
	m.brakes = m.outruns >= outrunsMax
	defer func() { m.brakes = false }()
	if _, err := m.ship(command.Copy); err != nil {
		return err
	}
	for before := m.allowed; ; {
		changes, err := m.askGiver(command.Drain)
		if err != nil {
			return err
		}
		last := changes.Bytes <= int64(m.nextPartBytes())
		if 4*changes.Bytes > 3*before {
			long := changes.Gathered.Seconds()*float64(changes.Bytes)*float64(m.growth) > shortPause.Seconds()*float64(partGrowth*before) // even in large parts
			hopeless := long && before > 0 && changes.Bytes > partGrowth*before
			switch {
			case m.growth == 1 && !hopeless || last:
				m.growth = partGrowth
			case long:
				m.growth, m.brakes = partGrowth, true
			default:
				if err := m.pause(); err != nil {
					return err
				}
				last = true
			}
		}
		if err := m.send(changes.Export); err != nil || last {
			return err
		}
		before = changes.Bytes
	}
}

// switchOver is the part for which clients wait. The Give comes after the last part, so no successor has to copy while they do.
func (m *Mover) switchOver() error {
	if err := m.pause(); err != nil {
		return err
	}
	last, err := m.ship(command.Drain)
	if err != nil {
		return err
	}
	if _, err := m.askGiver(command.Give); err != nil {
		return err
	}
	return m.take(last)
}

// take needs what the giver has said after its Pause.
func (m *Mover) take(last *command.Shipment) error {
	if err := m.equip(last.Catalog); err != nil {
		return err
	}
	return m.askTaker(command.Take, m.parts, last.Closing)
}

// equip has the taker commit the giver's catalog (L5 of spec/functions.md), unless it has done so in this run.
func (m *Mover) equip(catalog string) error {
	if catalog == m.equipped {
		return nil
	}
	err := m.askTaker(command.Equip, 0, []byte(catalog))
	if err == nil {
		m.equipped = catalog
	}
	return err
}

// pause asks again while the giver waits for its loans. To begin another copy would take so long that it made new ones.
func (m *Mover) pause() (err error) {
	for range pausesMax {
		if _, err = m.askGiver(command.Pause); !errors.Is(err, errNoAnswer) {
			break
		}
	}
	return err
}

// ship has the giver export something, and sends that to the taker.
func (m *Mover) ship(step string) (*command.Shipment, error) {
	shipment, err := m.askGiver(step)
	if err != nil {
		return nil, err
	}
	if err = m.send(shipment.Export); err == nil && shipment.Frozen != nil {
		err = shipment.Frozen.Err()
	}
	return shipment, err
}

func (m *Mover) nextPartBytes() int { return min(m.growth*m.PartBytes, m.Host.Allowance()) }

func (m *Mover) send(export kv.Export) error {
	for part := range export.Parts(m.nextPartBytes) {
		m.parts, m.allowed = m.parts+1, m.allowed+int64(m.nextPartBytes())
		if err := m.pace(len(part)); err != nil {
			return err
		}
		if err := m.askTaker(command.Part, m.parts, part); err != nil {
			return err
		}
	}
	return nil
}

// pace tells the giver how much may be written while a part is on its way.
func (m *Mover) pace(partBytes int) error {
	if !m.brakes {
		return nil
	}
	return m.ask(m.Host.AskGiver, command.Step{Name: command.Pace, Copy: m.copy, N: uint64(partBytes / brakeRatio)}).err(command.Pace)
}

// askGiver asks only once. A Drain that got no answer may have emptied the backlog all the same.
func (m *Mover) askGiver(step string) (*command.Shipment, error) {
	answer := m.ask(m.Host.AskGiver, command.Step{Name: step, Copy: m.copy, N: m.parts})
	return answer.Shipment, answer.err(step)
}

// askTaker also gives up on a part that was cut for much better links, since each try of it would hold up the taker again.
func (m *Mover) askTaker(step string, n uint64, data []byte) error {
	var answer Answer
	cutFor := min(len(data), m.Host.Allowance())
	for try := 0; answer.Verdict == 0 && try < triesMax && cutFor/oversize < m.Host.Allowance(); try++ {
		answer = m.ask(m.Host.AskTaker, command.Step{Name: step, Copy: m.copy, N: n, Data: data})
	}
	return answer.err(step)
}
