package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// The library keeps up to inflightBytesMax in flight to each follower. That also bounds how fast the group commits, so with the same
// window a follower that is behind would gain nothing on a busy group. The library has no window for each follower, but it reads
// applied entries only to send them to one that is behind. So those are counted at a discount, which widens that follower's window alone.
//
// A far follower must take in, in each of its round trips, all that the others commit meanwhile. So the discount grows with the room on its link.
const catchUpFactor = 8

func (r *Replica) reviewDiscounts() {
	for i := range r.lead.followers {
		f := &r.lead.followers[i]
		f.discount = r.host.Health(f.id.Node()).RoomBytes / inflightBytesMax
	}
}

// showAcknowledgement applies the follower's discount to the entries that the library sends it in answer.
func (r *Replica) showAcknowledgement(m *Message) {
	if f := r.follower(m.From); f != nil {
		r.lead.discount = f.discount
	}
	r.show(m)
	r.lead.discount = 0
}

// discount shortens the applied entries among those that the library has asked for. It uses nothing of their data but the length.
func (r *Replica) discount(entries []*pb.Entry) []*pb.Entry {
	factor := catchUpFactor
	if r.lead != nil {
		factor = max(factor, r.lead.discount)
	}
	for _, e := range entries {
		if e.GetIndex() > r.applied.Index {
			break
		}
		e.Data = e.Data[:len(e.Data)/factor]
	}
	return entries
}

// sendDiscounted sends an append with its entries as the log has them. If those have been trimmed since, it is lost, as any message may be.
func (r *Replica) sendDiscounted(m Message) {
	if first := m.Index + 1; first > r.log.base.Index {
		m.Entries = r.log.slice(first, first+uint64(len(m.Entries)), noLimit)
		r.send(m)
	}
}
