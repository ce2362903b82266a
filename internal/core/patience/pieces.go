package patience

import (
	"hash/crc32"
	"time"
)

// A client may send one pipeline in pieces, and the forwarder may answer each before the next has come. It then takes each for a volley.
// Separate calls look just the same, so a connection remembers its last volleys, and only the copy can show where the pipeline began:
// its client sends the next piece without waiting for a reply, which a client that makes separate calls never does.

const (
	// piecesMax is how many of its earlier volleys a connection remembers.
	piecesMax = 32
	// headBytes mostly include the length of the next command's value, and so tell a short input from the start of a longer one.
	headBytes = 64
)

// A piece is an earlier volley that had a write. It has checksums in place of bytes, since every busy connection keeps piecesMax of them.
type piece struct {
	first    uint64
	requests uint32 // from that write on
	// These describe the input behind that write: its first headBytes, the rest of the volley, and that with the next input.
	lengths [3]uint16
	sums    [3]uint32
	digest  Digest
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// extend returns the checksum of some bytes and more. A lone write has none behind it, and is spared the call.
func extend(sum uint32, more []byte) uint32 {
	if len(more) == 0 {
		return sum
	}
	return crc32.Update(sum, castagnoli, more)
}

// pieceOf describes a volley that the given input has just ended.
func pieceOf(v *volley, next []byte) piece {
	own := v.following
	next = next[:min(len(next), followingBytesMax-len(own))]
	p := piece{first: v.first, requests: uint32(v.requests), digest: v.digest}
	all := len(own) + len(next)
	for i, n := range [...]int{min(headBytes, all), len(own), all} {
		ofOwn := min(n, len(own))
		p.lengths[i], p.sums[i] = uint16(n), extend(extend(0, own[:ofOwn]), next[:n-ofOwn])
	}
	return p
}

// isLong reports whether the volley went on beyond the bytes that are known.
func (p *piece) isLong() bool { return p.lengths[1] == followingBytesMax }

// A fit says whether some input is what came behind a piece.
type fit uint8

const (
	differs fit = iota
	mayFit      // Too little of it has come.
	fits
)

func (p *piece) fit(following []byte) fit {
	result := fits
	for i, n := range p.lengths {
		if int(n) > len(following) {
			result = mayFit
		} else if extend(0, following[:n]) != p.sums[i] {
			return differs
		}
	}
	return result
}

// pieces is a ring, which grows as it is needed.
type pieces struct {
	all    []piece
	oldest int
}

func (ps *pieces) add(p piece) {
	if len(ps.all) < piecesMax {
		ps.all = append(ps.all, p)
		return
	}
	ps.all[ps.oldest], ps.oldest = p, (ps.oldest+1)%piecesMax
}

// beginVolley is for input that has come while the connection was owed nothing.
func (c *Conn) beginVolley(now time.Duration, e *Event) {
	if v := &c.volley; now-c.inputAt > ResendWithin && !e.Missed { // Otherwise the pause was the forwarder's own.
		c.pieces = pieces{all: c.pieces.all[:0]}
	} else if v.first != 0 {
		c.pieces.add(pieceOf(v, e.Bytes))
	}
	c.open.endVolley(now, crossingTime) // Its last request may have been one that the rule is not told of.
	c.delivery.isAwaited = c.delivery.isAwaited && c.open.book != nil
	c.delivery.isCut = false
	c.volley = volley{following: c.volley.following[:0]}
	c.forgetAnswered(c.answered)
}

// The start of a volley is a piece too, if its client has had those replies and has then left. Only a client that resends whole pipelines sends it again.

// copyNeeds returns how much input comes behind the first write in any such copy, or 0 if that write may be resent by itself.
func (c *Conn) copyNeeds() int {
	switch known := len(c.volley.following); {
	case !c.ended:
		return 0
	case len(c.writes) == 0:
		return known
	default:
		return min(known, c.writes[0].offset)
	}
}

// readWrites returns how many writes of the latest lot belong to such a start.
func (c *Conn) readWrites() int {
	if !c.ended {
		return 0
	}
	return c.open.answered - c.answered
}
