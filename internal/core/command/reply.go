package command

import (
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Reply is a batch's result. No later write changes its bytes. Reusing one avoids allocation.
type Reply struct {
	reply.Values
	Err      Error      // If this is not OK, the rest is empty. A command may set it to undo and fail its whole batch.
	Frozen   *kv.Frozen // This is the reply to Freeze, or what a Shipment's Export reads. The caller must end it.
	Shipment *Shipment  // A giver adds this to its verdict on a Step.
	Letter   *Letter    // This is the answer to the batch's Letter, if it needs one.
	Messages []Message  // The caller is to send these, if the batch turns out to be done.
	Origin   kv.Token   // The ids of their relays are derived from this. The leader sets it.
	Lookups  Lookups
	// NeedsNoCommit is for a batch that has been put off. Its address then asks its rivals while the entry commits.
	NeedsNoCommit bool
	// RESP3 is set by the caller. A few commands then nest pairs that they otherwise list one after another.
	RESP3 bool
}

// Lookups counts the keys that commands which only read have found, and those that they have not.
type Lookups struct{ Hits, Misses uint32 }

// Reset empties r, and keeps its Budget and its RESP3.
func (r *Reply) Reset() {
	r.Values.Reset()
	r.EndFrozen()
	r.Err, r.Shipment, r.Letter, r.Messages, r.Lookups, r.NeedsNoCommit = OK, nil, nil, nil, Lookups{}, false
}

// EndFrozen is for a reply whose frozen state, if it has one, will not be read.
func (r *Reply) EndFrozen() {
	if r.Frozen != nil {
		r.Frozen.End()
		r.Frozen = nil
	}
}

func (r *Reply) refuse(why Error) {
	r.Reset()
	r.Err = why
}

// Value appends a stored string, or a null if it is not present. A large one is not copied.
func (r *Reply) Value(v kv.Value, present bool) {
	switch {
	case !present:
		r.Null()
	case v.Large != nil:
		r.Share(v.Bytes())
	default:
		r.Bulk(v.Small)
	}
}

// Flag appends the integer 1 or 0.
func (r *Reply) Flag(set bool) { r.Int(int64(wire.Bit(set))) }

// Count appends an integer.
func (r *Reply) Count(n int) { r.Int(int64(n)) }

// Bulks appends an array of strings.
func (r *Reply) Bulks(all [][]byte) {
	r.Array(len(all))
	for _, b := range all {
		r.Bulk(b)
	}
}
