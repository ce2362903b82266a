package sim

import "slices"

// The fault model. Any machine may be killed, paused, cut off or lose power at
// any moment, all of them together too. Only harm to what a disk had synced is limited:
//
//   - At most one disk at a time deceives: it is old or damaged, and its node
//     cannot tell. Safety rests on this.
//   - A disk is lost only while a majority of every group is sound without it.
//     Only progress rests on this, so some runs end by breaking it.
//
// A disk counts against both until its node votes again, up to date, in all of
// its groups. Monotonic clocks keep within settings.drift; wall clocks do as they like.

// health is what the simulator knows about a machine, and the machine may not.
type health struct {
	suspect     bool // it lost power, and has yet to show that its disk is current
	lost        bool // its disk may lack what it had synced
	deceives    bool // and has not been found out
	dead        bool // it will never start again
	gone        bool // removed from the cluster
	syncedBatch uint64
}

// tamper stops the process so that something can be done to its disk.
func (m *machine) tamper(what string, mayDeceive bool) {
	m.kill()
	m.mark(what)
	m.rollbacks++
	m.lost, m.deceives = true, m.deceives || mayDeceive
}

// unsound counts the machines that their groups may have to do without.
func (s *simulation) unsound() (n int) {
	for _, m := range s.machines {
		if m.suspect || m.lost {
			n++
		}
	}
	return n
}

func (m *machine) mayLoseDisk() bool {
	s := m.sim
	unsound := s.unsound()
	if !m.suspect && !m.lost {
		unsound++
	}
	return !m.gone && (s.reckless || 2*unsound < min(s.smallestGroup, s.activeNodes()))
}

func (m *machine) mayDeceive() bool {
	return m.mayLoseDisk() && !slices.ContainsFunc(m.sim.machines, func(other *machine) bool { return other != m && other.deceives })
}

// alone reports whether the machine founded the cluster by itself. To restore a
// backup of it could be to roll back all of a group's disks at once.
func (m *machine) alone() bool { return m.sim.nodes == 1 && m.id == 1 }

// review notes the machines that have recovered.
func (s *simulation) review() {
	for _, m := range s.machines {
		if (m.suspect || m.lost) && m.recovered() {
			m.mark("recovered")
			m.suspect, m.lost, m.deceives = false, false, false
		}
	}
}

func (m *machine) recovered() bool {
	if m.process == nil || m.process.appending {
		return false
	}
	for g, wanted := range m.sim.plan.Groups {
		r := m.replica(g)
		if r == nil && !wanted.Has(m.id) && !wanted.Moving() {
			continue
		}
		if r == nil {
			return false
		}
		if status := r.Status(); !status.Voting || !status.Settled || r.Replica().Applied().Term != status.Term {
			return false
		}
	}
	return true
}
