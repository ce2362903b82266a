package group

import (
	"encoding/binary"
	"iter"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// An Excerpt is a copy of some committed entries, for a reader outside the group.
type Excerpt struct {
	After   uint64 // They follow this index.
	Last    consensus.Position
	Entries []byte // Each is behind its length. There may be none.
	More    bool   // Later ones have been applied too.
}

// Tail returns about so many bytes of the applied entries after an index. If those are gone, it begins with the oldest that the replica has,
// and the reader needs a frozen state to bridge the hole. Readers come for entries, so a request pays nothing for them. See Replica.KeepTail.
func (g *Group) Tail(after uint64, bytesMax int) (e Excerpt) {
	entries, count, bytes := g.replica.Tail(after), 0, 0
	for at, entry := range entries.All() {
		if e.More = bytes >= bytesMax; e.More {
			break
		}
		e.Last, count, bytes = at, count+1, bytes+len(entry)+binary.MaxVarintLen32
	}
	e.After, e.Entries = e.Last.Index-uint64(count), make([]byte, 0, bytes)
	for at, entry := range entries.All() {
		if at.Index > e.Last.Index {
			break
		}
		e.Entries = wire.AppendBytes(e.Entries, entry)
	}
	return e
}

// Effects yields those of all its entries.
func (e Excerpt) Effects() iter.Seq[kv.Effect] {
	return func(yield func(kv.Effect) bool) {
		for d := wire.NewDecoder(e.Entries); d.More(); {
			for effect := range kv.Effects(d.Bytes()) {
				if !yield(effect) {
					return
				}
			}
		}
	}
}
