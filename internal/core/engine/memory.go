package engine

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A follower cannot refuse what its leader has accepted, so a leader must refuse for it. Where a cell is larger than a group,
// each node tells its peers the sizes of the groups that they lack. Each then adds up what every neighbour has to hold.
// That needs no word from the neighbour, which may be down, and would have to take it all in when it is back.
const (
	weighTicks   = 5
	sizesPerTick = 8  // a longer list is told less often
	untoldParts  = 32 // the groups that a node finds too small to tell of take this part of its limit at most
	excessParts  = 8  // a follower may pass its limit by this part, so that it has something to gain by handing over
)

// Holdings are what a node tells one peer of its memory.
type holdings struct {
	limit int64
	short bool // its process is near its bound
	sizes []groupSize
}

type groupSize struct {
	group placement.GroupID
	bytes int64
	leads bool // a follower may be behind, so its word counts only for want of the leader's
}

// weighed is what a node keeps of a peer's memory.
type weighed struct {
	told      holdings // the last that it told
	tellAt    int      // the tick from which it is to be told again
	heldBytes int64
}

func (h *holdings) append(b []byte) []byte {
	b = wire.AppendUints(b, uint64(h.limit), wire.Bit(h.short), uint64(len(h.sizes)))
	for _, s := range h.sizes {
		b = wire.AppendUints(b, uint64(s.group), uint64(s.bytes), wire.Bit(s.leads))
	}
	return b
}

func decodeHoldings(d *wire.Decoder) *holdings {
	h := &holdings{int64(d.Uint()), d.Bool(), make([]groupSize, d.Count())}
	for i := range h.sizes {
		h.sizes[i] = groupSize{placement.GroupID(d.Uint()), int64(d.Uint()), d.Bool()}
	}
	return h
}

// holdingsFor returns nil unless it is time to tell the peer again. A task may fill a frame, but must not look at other groups (B531).
func (e *Engine) holdingsFor(p *peer) *holdings {
	if e.MemoryBytesMax == 0 || e.ticks < p.tellAt || e.sideBySide {
		return nil
	}
	told := &holdings{limit: e.MemoryBytesMax, short: e.ShortOfMemory}
	for _, h := range e.replicas {
		leads := h.Replica().Leads() // it tells of any size, to overrule a follower that has missed the deletes
		if (leads || h.Bytes() > e.MemoryBytesMax/int64(untoldParts*len(e.replicas))) && !e.planned(h.id).Has(p.id) {
			told.sizes = append(told.sizes, groupSize{h.id, h.Bytes(), leads})
		}
	}
	p.tellAt = e.ticks + max(weighTicks, len(told.sizes)/sizesPerTick)
	return told
}

// weighNeighbours finds those that have too much to hold.
func (e *Engine) weighNeighbours() {
	if e.ticks%weighTicks != 0 {
		return
	}
	for _, p := range e.known { // One that is no neighbour is charged too, and the next map may make it one.
		if p != nil {
			p.heldBytes = 0
		}
	}
	for _, h := range e.replicas {
		e.chargeMembers(h.id, h.Bytes())
	}
	for id, size := range e.toldSizes() {
		e.chargeMembers(id, size.bytes)
	}
	e.overfull = e.overfull[:0]
	for _, p := range e.neighbours {
		if limit := e.limitOf(p); e.MemoryBytesMax > 0 && tooMuch(p.heldBytes+e.unseenBytes(p, limit), limit) {
			e.overfull = append(e.overfull, p.id)
		}
	}
}

// limitOf holds a peer with a lower limit than this node's to that only once it can take no more.
// Until then it is a minority's mistake, and must not stop its groups.
func (e *Engine) limitOf(p *peer) int64 {
	if p.told.short && e.hears(p.id) {
		return p.told.limit
	}
	return max(e.MemoryBytesMax, p.told.limit)
}

// unseenBytes keeps an even share of a down peer's limit for each of its groups of which no member is heard. Their leaders do likewise.
func (e *Engine) unseenBytes(p *peer, limit int64) int64 {
	if e.hears(p.id) {
		return 0
	}
	var groups, unseen int64
	for id, g := range e.Map.Groups {
		if placement.GroupID(id) != placement.Meta && g.Has(p.id) {
			if groups++; e.byGroup[id] == nil && !slices.ContainsFunc(g.Members, e.hears) {
				unseen++
			}
		}
	}
	return limit / max(groups, 1) * unseen
}

func (e *Engine) hears(id placement.NodeID) bool {
	return slices.ContainsFunc(e.neighbours, func(p *peer) bool { return p.id == id }) && e.policy.Health(id).Linked
}

func (e *Engine) chargeMembers(id placement.GroupID, bytes int64) {
	for _, node := range e.planned(id).Members {
		if int(node) < len(e.known) && e.known[node] != nil {
			e.known[node].heldBytes += bytes
		}
	}
}

// toldSizes is of the groups that this node lacks, by the peers that it still hears.
func (e *Engine) toldSizes() map[placement.GroupID]groupSize {
	sizes := map[placement.GroupID]groupSize{}
	for _, p := range e.neighbours {
		if !e.policy.Health(p.id).Linked {
			continue
		}
		for _, s := range p.told.sizes {
			best := sizes[s.group]
			lacked := int(s.group) < len(e.byGroup) && e.byGroup[s.group] == nil
			if better := s.leads && !best.leads || s.leads == best.leads && s.bytes > best.bytes; lacked && better {
				sizes[s.group] = s
			}
		}
	}
	return sizes
}

// takesNoMore reports whether a peer is near its bound, and has been given more than fits. Deletes end that too.
func (w *weighed) takesNoMore() bool { return w.told.short && tooMuch(w.heldBytes, w.told.limit) }

// noRoomAt returns the node that a group's move waits for, or 0.
func (e *Engine) noRoomAt(id placement.GroupID) placement.NodeID {
	g := e.planned(id)
	for _, p := range e.neighbours {
		if g.Moving() && id != placement.Meta && p.takesNoMore() && g.Has(p.id) && !slices.Contains(g.Former, p.id) {
			return p.id
		}
	}
	return 0
}

func tooMuch(bytes, limit int64) bool { return bytes-limit >= limit/excessParts }

// fullFor reports whether this node or another of the group's has no room for more.
func (e *Engine) fullFor(id placement.GroupID) bool {
	return e.full() || slices.ContainsFunc(e.overfull, e.planned(id).Has)
}
