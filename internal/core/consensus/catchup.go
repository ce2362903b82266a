package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// The library keeps up to inflightBytesMax in flight to each follower. That also bounds how fast the group commits, so with the same
// window a follower that is behind would gain nothing on a busy group. The library has no window for each follower, but it reads
// applied entries only to send them to one that is behind. So those are counted at a discount, which widens that follower's window alone.
const catchUpFactor = 8

// discount shortens the applied entries among those that the library has asked for. It uses nothing of their data but the length.
func (r *Replica) discount(entries []*pb.Entry) []*pb.Entry {
	for _, e := range entries {
		if e.GetIndex() > r.applied.Index {
			break
		}
		e.Data = e.Data[:len(e.Data)/catchUpFactor]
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
