package handoff

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
)

// inTerm is a host whose node leads the giver in a given term.
type inTerm struct {
	*pair
	term uint64
}

func (h inTerm) AskGiver(s command.Step) Answer {
	answer := h.pair.AskGiver(s)
	answer.Term = h.term
	return answer
}

// beginIn returns the Begin of a leader that fails before that arrives.
func (p *pair) beginIn(term uint64) (begin command.Step) {
	unreached := &pair{p.giver, newLone(0), func(s command.Step) { begin = s }}
	_ = (&Mover{Host: dying{inTerm{unreached, term}, &begin}, Handoff: order, PartBytes: 1 << 10}).Run() // It gets no further.
	return begin
}

// A dying host answers nothing once its last step has been a Begin.
type dying struct {
	Host
	last *command.Step
}

func (d dying) AskGiver(s command.Step) Answer {
	if d.last.Name == command.Begin {
		return Answer{}
	}
	return d.Host.AskGiver(s)
}

// B1366.
func TestADeposedLeadersLateBeginDiscardsNoCopy(t *testing.T) {
	p := newPair()
	p.giver.do("set seat sold")
	late := p.beginIn(7)
	p.before = func(s command.Step) {
		if s.Name == command.Take {
			p.taker.run(late.Batch())
		}
	}
	if err := (&Mover{Host: inTerm{p, 8}, Handoff: order, PartBytes: 1 << 10}).Run(); err != nil {
		t.Fatal(err)
	}
	want(t, p.taker.do("get seat"), "sold")
}

// A giver that has been recovered may have a lower term than before.
func TestALeaderReplacesACopyOfAHigherTermAtItsSecondTry(t *testing.T) {
	p := newPair()
	p.giver.do("set seat sold")
	p.taker.run(p.beginIn(90).Batch())
	m := &Mover{Host: inTerm{p, 2}, Handoff: order, PartBytes: 1 << 10}
	if first, second := m.Run(), m.Run(); second != nil {
		t.Fatal(first, second)
	}
	want(t, p.taker.do("get seat"), "sold")
}
