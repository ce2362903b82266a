package view

import (
	"cmp"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	// LoadWindow is the time over which a group's load is measured. It is told to the cluster
	// only when it has changed by both of the next two, so steady traffic makes no gossip.
	LoadWindow        = 5 * time.Second
	loadChangePercent = 15
	loadChangeMin     = 100 // operations a second
)

// A meter measures a group while this node leads it. It keeps what was last told.
type meter struct {
	since  time.Duration
	ops    uint64
	demand group.Demand

	load   int
	centre placement.Centre
	bytes  int64
}

// newMeter goes by the last leader's measurements until it has its own.
func newMeter(r *group.Status, last placement.Sighting, now time.Duration) *meter {
	return &meter{since: now, ops: r.Ops, demand: r.Demand, load: last.Load, centre: last.Centre, bytes: last.Bytes}
}

// sizeStep is by how much a size changes before it is told, on a node that has so many replicas.
func sizeStep(memory placement.Memory, replicas int) int64 {
	return min(cmp.Or(memory.Limit/int64(replicas), placement.LargeBytes), placement.LargeBytes) / placement.SizeErrorParts
}

func (m *meter) measure(r *group.Status, sizeStep int64, now time.Duration) {
	if max(r.Bytes-m.bytes, m.bytes-r.Bytes) > sizeStep {
		m.bytes = r.Bytes
	}
	if now-m.since < LoadWindow {
		return
	}
	ops := r.Ops - m.ops
	load := int(float64(ops) / (now - m.since).Seconds())
	if change := max(load-m.load, m.load-load); change > max(loadChangeMin, m.load*loadChangePercent/100) {
		m.load = load
	}
	favoured := r.Demand.FavouriteOps
	if r.Demand.Favourite == m.demand.Favourite && favoured >= m.demand.FavouriteOps {
		favoured -= m.demand.FavouriteOps
	}
	switch {
	case m.load < placement.BusyLoad:
		m.centre = placement.Centre{}
	case 2*favoured > ops:
		m.centre = placement.Centre{Slot: r.Demand.Favourite, Hot: true}
	default:
		m.centre = placement.Centre{Slot: r.Demand.Median}
	}
	m.since, m.ops, m.demand = now, r.Ops, r.Demand
}
