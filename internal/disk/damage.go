package disk

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// A head comes before the records in each frame of the log.
type head struct {
	// A run is all that follows a start which no witness vouched for. Its number is random: a history may
	// fork there, and two starts from one backup must not write the same frame.
	run    uint32
	doubt  recovery.Standing // in a run's first frame: no replica before it is better than this (W1)
	before summary
	bridge *bridge // or nil
}

// hasBridge is a flag beside the run.
const hasBridge = 1 << 32

// Each frame summarises the one before. So if a frame is damaged, the next says
// what it held, and all other groups are whole (W4).
type summary struct {
	follows uint32 // the checksum of the frame before the one summarised
	doubt   recovery.Standing
	groups  []placement.GroupID // ascending
}

func (h *head) append(b []byte) []byte {
	s := &h.before
	b = wire.AppendUints(b, uint64(h.run)|hasBridge*wire.Bit(h.bridge != nil), uint64(h.doubt), uint64(s.follows), uint64(s.doubt))
	if b = appendGroups(b, s.groups); h.bridge != nil {
		b = h.bridge.append(b)
	}
	return b
}

func decodeHead(d *wire.Decoder) head {
	run := d.Uint()
	h := head{run: uint32(run), doubt: consensus.DecodeStanding(d), before: summary{uint32(d.Uint()), consensus.DecodeStanding(d), decodeGroups(d)}}
	if run&hasBridge != 0 {
		h.bridge = decodeBridge(d)
	}
	return h
}

func appendGroups(b []byte, groups []placement.GroupID) []byte {
	b = wire.AppendUints(b, uint64(len(groups)))
	for _, g := range groups {
		b = wire.AppendUints(b, uint64(g))
	}
	return b
}

func decodeGroups(d *wire.Decoder) (groups []placement.GroupID) {
	for range d.Count() {
		groups = append(groups, placement.GroupID(d.Uint()))
	}
	return groups
}

// advance turns a frame's head into that of the next.
func (h *head) advance(follows wal.Mark, records []byte) {
	groups := h.before.groups[:0]
	for d := wire.NewDecoder(records); d.More(); {
		groups = append(groups, consensus.GroupOf(d.Bytes()))
	}
	slices.Sort(groups)
	h.doubt, h.before = recovery.Sound, summary{follows.Sum, h.doubt, slices.Compact(groups)}
}

// A reading is a pass over the log.
type reading struct {
	replicas consensus.Replay
	end      end
	next     head
	span     *bridge // that the latest frame has, or nil
	damage   error   // the latest found
	cause    error   // the latest that is surely no hollow, and so may be mended
	gap      bool    // some of it comes after the latest frame
	broken   bool    // some of the rest is not at a fork
	bridged  bool    // some of it may be a hollow

	segment uint64                       // that is being read
	basedIn map[placement.GroupID]uint64 // the segment that last stated each replica in full

	groups  []placement.GroupID // that the node should have
	frames  int                 // so far
	wholeAt int                 // how many came before the latest fork that found all those groups whole
}

func newReading(groups []placement.GroupID) *reading {
	return &reading{replicas: consensus.Replay{}, basedIn: map[placement.GroupID]uint64{}, groups: groups}
}

func (r *reading) Segment(number uint64) { r.segment = number }

func (r *reading) Gap(damage error) { r.damage, r.gap = damage, true }

func (r *reading) Beheaded(damage error, after int) {
	r.damage, r.broken = damage, r.broken || after >= r.wholeAt
	if r.cause == nil || !r.bridged {
		r.cause = damage
	}
}

func (r *reading) Frame(frame wal.Mark, data []byte) error {
	d := wire.NewDecoder(data)
	h, previous := decodeHead(&d), r.end.Last
	if h.doubt == recovery.Amnesiac && !slices.ContainsFunc(r.groups, r.lacks) { // earlier damage has cost nothing, which the fork's doubt would hide
		r.broken, r.wholeAt = false, r.frames
	}
	if r.frames++; r.gap {
		// A fork followed an end that was known to be short. With the rest put back, it does not fit.
		r.broken = r.broken || h.doubt != recovery.Amnesiac
		r.cross(&h, previous)
		r.gap, previous = false, wal.Mark{} // the frame before this one is not known
	}
	r.replicas.Doubt(h.doubt)
	if r.end = (end{Last: frame}); h.run == r.next.run {
		r.end.Before = previous
	}
	r.next, r.next.bridge, r.span = h, nil, h.bridge
	r.next.advance(previous, d.Rest())
	for d.More() {
		if err := r.add(frame.Batch, d.Bytes()); err != nil {
			return fmt.Errorf("%w: %w", wire.ErrDamaged, err)
		}
	}
	return d.Err()
}

func (r *reading) add(batch uint64, record []byte) error {
	g := consensus.GroupOf(record)
	var base uint64
	before := r.replicas[g]
	if before != nil {
		base = before.LastBase()
	}
	err := r.replicas.Add(batch, record)
	if after := r.replicas[g]; after != nil && (after != before || after.LastBase() != base) {
		r.basedIn[g] = r.segment
	}
	return err
}

func (r *reading) lacks(g placement.GroupID) bool {
	return r.replicas[g] == nil || r.replicas[g].Interrupted()
}

// cross judges the gap between a frame and the next that was found.
func (r *reading) cross(h *head, previous wal.Mark) {
	switch {
	case h.bridge != nil && h.bridge.anchor == previous.Sum:
		r.bridged = true
		h.bridge.cross(r.replicas)
	case h.before.follows == previous.Sum: // one frame is gone
		r.cause = r.damage
		r.replicas.Doubt(h.before.doubt)
		for _, g := range h.before.groups {
			r.replicas.Interrupt(g)
		}
	case h.bridge != nil && h.bridge.anchor == r.sinceAnchor().anchor: // a file has been put back into the hollow
		r.bridged = true
		r.sinceAnchor().cross(r.replicas)
		h.bridge.cross(r.replicas)
	default:
		r.cause = r.damage
		r.replicas.Doubt(recovery.Amnesiac)
	}
}

// sinceAnchor sums up the latest frame and those that it has a bridge over. If it has none, it may directly follow an anchor.
func (r *reading) sinceAnchor() *bridge {
	own := r.next.before
	if r.span == nil {
		return &bridge{anchor: own.follows, groups: own.groups}
	}
	return &bridge{anchor: r.span.anchor, groups: slices.Concat(r.span.groups, own.groups)}
}

// weighDamage reports damage that costs the node a group. Any other has been healed, or hit nothing that counts.
func (d *Disk) weighDamage(standing recovery.Standing, read *reading) error {
	lost, endIsGone := 0, read.gap && standing != recovery.Sound
	for _, g := range d.Groups {
		if read.lacks(g) || endIsGone {
			lost++
		}
	}
	if read.damage == nil || lost == 0 {
		return nil
	}
	if d.Sole && (read.gap || read.broken) { // at a fork it has doubted all that came before, and waits to be vouched for
		return read.damage
	}
	if !read.gap {
		read.damage = cmp.Or(read.cause, read.damage)
	}
	d.Log.Error("part of the log cannot be read; in the groups that it held, the node will not count until it has caught up. "+putBackAdvice,
		"groups", lost, "reason", read.damage)
	return nil
}
