package sim

import (
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// A state's pages are freed by hand. So after a run every engine is closed, even those of processes that were killed,
// and then no state that any of them ever had may be open, or still frozen.
type leaks struct {
	engines []*engine.Engine
	states  map[*kv.State]*machine
	// The simulator stands in for workers, which free what they hold as a node stops. These do so for the work that never ended.
	unfinished map[*func()]bool
}

// noteState is for each that a machine's process is seen with.
func (m *machine) noteState(state *kv.State) *kv.State {
	if m.sim.leaks.states == nil {
		m.sim.leaks.states = map[*kv.State]*machine{}
	}
	m.sim.leaks.states[state] = m
	return state
}

// hold has free called after the run, unless handOn is called first.
func (l *leaks) hold(free func()) (handOn func()) {
	if l.unfinished == nil {
		l.unfinished = map[*func()]bool{}
	}
	l.unfinished[&free] = true
	return func() { delete(l.unfinished, &free) }
}

func (s *simulation) auditLeaks() {
	for free := range s.leaks.unfinished {
		(*free)()
	}
	for _, e := range s.leaks.engines {
		e.Close()
	}
	for state, m := range s.leaks.states {
		if holders := state.Holders(); holders > 0 {
			s.violated("memory has leaked: a state that %v had still has %d holders", m, holders)
		}
	}
}
