package command

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// The reply of a write that removes data may be the only copy of that. If it is too long for the token's retry record,
// it is kept in pieces. Each piece is an ordinary record, whose token is derived from the batch's and has the same time.
// So the pieces are logged, moved and forgotten together with the record itself.

// longReplyBytesMax has room for the largest item of any type.
const longReplyBytesMax = 4 << 20

func pieceToken(token kv.Token, n uint32) kv.Token {
	const timeBytes = 6
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(token[:], n))
	copy(token[timeBytes:], sum[:])
	return token
}

// rememberInPieces is for a reply that did not fit in the given record.
func rememberInPieces(d *kv.Draft, record kv.Record, r *Reply) {
	stored, _, fits := r.Store(nil, nil, longReplyBytesMax)
	if !fits {
		return
	}
	var n uint32
	for piece := range slices.Chunk(stored, kv.RecordBytesMax) {
		d.Remember(kv.Record{Token: pieceToken(record.Token, n), Slot: record.Slot, Expiry: record.Expiry, Reply: kv.Value{Small: piece}})
		n++
	}
}

// withPieces returns a token's record with the pieces of its reply, if it has any.
func withPieces(d *kv.Draft, token kv.Token, record kv.Value) kv.Value {
	if len(record.Small) != len(fingerprint{}) {
		return record
	}
	record.Small = slices.Clone(record.Small)
	for n := uint32(0); ; n++ {
		piece, more := d.Recall(pieceToken(token, n))
		if !more {
			return record
		}
		record.Small = append(record.Small, piece.Small...)
	}
}
