package wal

import (
	"encoding/binary"

	"github.com/harrowgate/tappet/internal/wire"
)

// A frame is what one sync makes durable. It has whole blocks to itself, so a torn
// write cannot reach back into the frame before, and a bad block costs one frame.
//
//	0  checksum of the rest of the header, salted with the log's id and the segment's number
//	4  checksum of the data
//	8  the previous frame's first four bytes
//	12 length of the data, its low 32 bits
//	16 batch, in 48 bits
//	22 length of the data, its high 16 bits
//	24 how many segments before this one the log still needs
//	28 data, padded to the next block
//
// The salt makes strangers of the frames left in a reused file, and of a
// client's value that imitates one.
const (
	headerBytes = 28
	batchBits   = 48 // centuries of turns
)

// A Mark identifies one frame and, through the chain of checksums, all before it.
type Mark struct {
	Batch uint64
	Sum   uint32
}

type frame struct {
	Mark
	previous uint32
	reach    uint32
	data     []byte
}

func (c *Config) frameBytes(dataBytes int) int {
	return (headerBytes + dataBytes + c.BlockBytes - 1) / c.BlockBytes * c.BlockBytes
}

func salt(id string, segment uint64) uint32 {
	return wire.Checksum(0, binary.LittleEndian.AppendUint64([]byte(id), segment))
}

// encode fills in f.Sum and appends the frame to b, without its padding.
func (f *frame) encode(b []byte, salt uint32) []byte {
	le := binary.LittleEndian
	start := len(b)
	b = le.AppendUint32(le.AppendUint32(b, 0), wire.Checksum(0, f.data))
	b = le.AppendUint32(le.AppendUint32(b, f.previous), uint32(len(f.data)))
	b = le.AppendUint32(le.AppendUint64(b, f.Batch|uint64(len(f.data))>>32<<batchBits), f.reach)
	f.Sum = wire.Checksum(salt, b[start+4:])
	le.PutUint32(b[start:], f.Sum)
	return append(b, f.data...)
}

// extent is the length of the frame that b begins with, or of a header if it begins with none.
func extent(b []byte, salt uint32) (bytes int, ok bool) {
	le := binary.LittleEndian
	if len(b) < headerBytes || le.Uint32(b) != wire.Checksum(salt, b[4:headerBytes]) {
		return headerBytes, false
	}
	return headerBytes + int(uint64(le.Uint16(b[22:]))<<32|uint64(le.Uint32(b[12:]))), true
}

// decodeFrame reports whether b begins with a whole, intact frame.
func decodeFrame(b []byte, salt uint32) (f frame, ok bool) {
	le := binary.LittleEndian
	size, ok := extent(b, salt)
	if !ok || size > len(b) {
		return f, false
	}
	f = frame{Mark{le.Uint64(b[16:]) % (1 << batchBits), le.Uint32(b)}, le.Uint32(b[8:]), le.Uint32(b[24:]), b[headerBytes:size]}
	return f, f.Batch != 0 && le.Uint32(b[4:]) == wire.Checksum(0, f.data)
}
