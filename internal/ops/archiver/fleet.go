package archiver

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
)

// A cluster changes its machines one by one, and a clone has other ones from its start. The map follows the first kind of change, whether or
// not a manifest can be written meanwhile. This file is rule A15 of spec/archive.md.

// fleetCheckEvery is for a machine that is replaced at the same address, which no view shows. That takes longer.
const fleetCheckEvery = 5 * time.Second

// A whereabouts says how the machines that have answered stand to a fleet.
type whereabouts uint8

const (
	unknown       whereabouts = iota // None is at one of its addresses.
	otherHardware                    // Some are, and each of those is another machine.
	same
)

func locate(fleet placement.Fleet, machines []placement.Machine) (w whereabouts) {
	for _, m := range machines {
		if i := slices.IndexFunc(fleet.Machines[:], func(was placement.Machine) bool { return was.Address == m.Address }); i < 0 {
			continue
		} else if !disk.Hardware(m.Cards).Differs(disk.Hardware(fleet.Machines[i].Cards)) {
			return same
		}
		w = otherHardware
	}
	return w
}

func fleetNodes(v *placement.View) []placement.Node {
	nodes := v.Map.Present()
	return nodes[:min(len(nodes), placement.FleetMachinesMax)]
}

// survey asks the nodes themselves, since a clone's view begins with its original's addresses.
func (a *Archiver) survey(ctx context.Context) []placement.Machine {
	nodes := fleetNodes(a.Member.View())
	machines := make([]placement.Machine, len(nodes))
	var asking sync.WaitGroup
	for i, n := range nodes {
		asking.Go(func() {
			l := &link{Archiver: a, to: n.ID}
			defer l.line.HangUp()
			answer, _ := l.ask(ctx, question{Machine: true}, pollTimeout) // A silent node shows nothing.
			machines[i] = answer.Machine
		})
	}
	asking.Wait()
	return slices.DeleteFunc(machines, func(m placement.Machine) bool { return m.Address == "" })
}

// followed returns the fleet with those machines. It keeps the silent ones whose addresses are still in use.
func followed(fleet placement.Fleet, addresses []string, machines []placement.Machine) placement.Fleet {
	next, known := placement.Fleet{ID: fleet.ID}, slices.Concat(machines, fleet.Machines[:])
	kept := next.Machines[:0]
	for _, address := range addresses {
		if i := slices.IndexFunc(known, func(m placement.Machine) bool { return m.Address == address }); i >= 0 {
			kept = append(kept, known[i])
		}
	}
	return next
}

func (a *Archiver) followFleet(ctx context.Context) {
	var checkedAt time.Time
	follows := true // A cluster that has left its fleet always looks as if it had just moved.
	for pause.Until(ctx, pause.Beat(controller.CutEvery)) {
		v := a.Member.View()
		fleet := v.Map.Archive.Fleet
		if fleet.ID == 0 || v.Leaders[placement.Meta] != v.Self {
			continue
		}
		var addresses []string
		hasMoved := false
		for _, n := range fleetNodes(v) {
			address := addressOf(v, n.ID)
			addresses = append(addresses, address)
			hasMoved = hasMoved || !v.Peer(n.ID).Down && locate(fleet, []placement.Machine{{Address: address}}) == unknown
		}
		if !(hasMoved && follows) && time.Since(checkedAt) < fleetCheckEvery {
			continue
		}
		checkedAt = time.Now()
		machines := a.survey(ctx)
		follows = locate(fleet, machines) == same
		if next := followed(fleet, addresses, machines); follows && next != fleet {
			_, _ = a.Member.ChangeMap(ctx, controller.Change{Fleet: &placement.FleetChange{From: fleet, To: next}}) // The next round tries again.
		}
	}
}

// checkFleet fails if the cluster may be a clone of the one that wrote the place's last manifest, which may be nil. Otherwise it sees that the cluster has a fleet.
func (s *sealing) checkFleet(ctx context.Context, last *archive.Manifest) error {
	m, err := s.Member.ChangeMap(ctx, controller.Change{Read: true})
	if err != nil || !m.Level.ListsArchivers() {
		return cmp.Or(err, s.checkAddresses(last))
	}
	fleet, machines := m.Archive.Fleet, s.survey(ctx)
	w := locate(fleet, machines)
	if wroteLast := last != nil && last.Fleet != 0 && last.Fleet == fleet.ID; wroteLast && w == otherHardware {
		return fmt.Errorf("all nodes are on other machines than when %s was last written, so this may be a clone of that cluster; set 'archive' to another place, or to off", s.ways.own.where)
	} else if !wroteLast || w == unknown {
		if err := s.checkAddresses(last); err != nil {
			return err
		}
	}
	if w != same {
		change := &placement.FleetChange{From: fleet, To: placement.Fleet{ID: rand.Uint64() | 1}}
		copy(change.To.Machines[:], machines)
		if _, err := s.Member.ChangeMap(ctx, controller.Change{Fleet: change}); err != nil {
			return err
		}
		fleet = change.To // If another sealer's has come first, this id only vouches for nobody.
	}
	s.fleet = fleet.ID
	return nil
}
