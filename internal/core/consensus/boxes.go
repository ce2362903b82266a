package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// A box is room for an entry as the library wants it, which has a pointer for each field.
type box struct {
	pb.Entry
	term, index uint64
	kind        pb.EntryType
}

// boxes are room for the entries that the library is shown. It keeps none once all that it has ready is processed.
type boxes struct {
	all  []*pb.Entry // Each points into its box.
	used int
}

// boxesMax is enough for two runs. A start or a follower that catches up may need any number, and gets others.
const boxesMax = 2 * runEntriesMax

// pack returns n entries, which are valid until empty is called.
func (b *boxes) pack(first uint64, n int, at func(i int) entry) []*pb.Entry {
	if n == 0 {
		return nil
	}
	if b.used > 0 && b.used+n > boxesMax {
		return raftEntries(first, n, at)
	}
	if b.used+n > len(b.all) {
		b.grow(b.used + n)
	}
	entries := b.all[b.used : b.used+n : b.used+n]
	b.used += n
	for i, boxed := range entries {
		e := at(i)
		*boxed.Term, *boxed.Index, *boxed.Type, boxed.Data = e.term, first+uint64(i), e.kind, e.data
	}
	return entries
}

func (b *boxes) grow(n int) {
	room := make([]box, n-len(b.all))
	b.all = append(make([]*pb.Entry, 0, n), b.all...)
	for i := range room {
		box := &room[i]
		box.Term, box.Index, box.Type = &box.term, &box.index, &box.kind
		b.all = append(b.all, &box.Entry)
	}
}

func (b *boxes) empty() {
	for _, boxed := range b.all[:b.used] {
		boxed.Data = nil
	}
	b.used = 0
}

// raftEntries returns n entries that last.
func raftEntries(first uint64, n int, at func(i int) entry) []*pb.Entry {
	return new(boxes).pack(first, n, at)
}
