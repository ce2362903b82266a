package front

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"

	"github.com/dchest/siphash"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// A forwarder carries the archive's marks from one node's replies to another's requests. A mark that was never issued would end
// every cut up to it, so nodes sign them, with a key that belongs to one history. See C6 of spec/marks.md.

// A sealing is what a loop keeps for that.
type sealing struct {
	signer, history string // The key is made of these.
	key             [sha256.Size]byte

	// Nearly all batches have the mark of the one before.
	mark placement.Mark
	seal resp.Seal
}

// sealOf returns "" unless the archive is on.
func (l *loop) sealOf(mark placement.Mark) resp.Seal {
	member := l.server.member.Load()
	if member == nil {
		return ""
	}
	m, s := member.view().Map, &l.sealing
	if !m.IssuesMarks() || !m.Level.CarriesMarks() || m.Archive.Signer == "" {
		return ""
	}
	if s.signer != m.Archive.Signer || s.history != m.Archive.History {
		*s = sealing{signer: m.Archive.Signer, history: m.Archive.History}
		s.key = sha256.Sum256([]byte("marks " + s.signer + " " + s.history))
	}
	if s.mark != mark {
		order := binary.BigEndian
		signature := siphash.Hash(order.Uint64(s.key[:]), order.Uint64(s.key[8:]), order.AppendUint64(nil, uint64(mark)))
		s.mark, s.seal = mark, resp.NewSeal(order.Uint32(s.key[16:]), uint64(mark), signature)
	}
	return s.seal
}

// takeSeal passes over one that this history has not signed. The reply then has one that it has.
func (k *call) takeSeal(seal []byte) {
	var parts [4 + 8 + 8]byte
	if len(seal) != hex.EncodedLen(len(parts)) {
		return
	}
	if _, err := hex.Decode(parts[:], seal); err != nil {
		return
	}
	if mark := placement.Mark(binary.BigEndian.Uint64(parts[4:])); subtle.ConstantTimeCompare([]byte(k.conn.loop.sealOf(mark)), seal) == 1 {
		k.Mark, k.carried = mark, mark
	}
}

// appendSeal follows a reply's number, if the forwarder may not know its mark yet.
func (k *call) appendSeal(b []byte) []byte {
	if k.Mark > k.carried {
		if seal := k.conn.loop.sealOf(k.Mark); seal != "" {
			return append(append(append(b, resp.SealPrefix...), seal...), "\r\n"...)
		}
	}
	return b
}
