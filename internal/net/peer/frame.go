package peer

import (
	"encoding/binary"
	"fmt"

	"github.com/harrowgate/tappet/internal/wire"
)

const (
	frameHeaderBytes = 8 // length and checksum
	frameBytesMax    = 64 << 20
)

func appendFrame(b, frame []byte) []byte {
	le := binary.LittleEndian
	return append(le.AppendUint32(le.AppendUint32(b, uint32(len(frame))), wire.Checksum(0, frame)), frame...)
}

// cutFrame returns the frame with which b begins and its size in b, or 0 if it has not all arrived.
func cutFrame(b []byte) (frame []byte, size int, err error) {
	if len(b) < frameHeaderBytes {
		return nil, 0, nil
	}
	length, sum := binary.LittleEndian.Uint32(b), binary.LittleEndian.Uint32(b[4:])
	if length > frameBytesMax {
		return nil, 0, fmt.Errorf("%w: a frame of %d bytes", wire.ErrMalformed, length)
	}
	if size = frameHeaderBytes + int(length); len(b) < size {
		return nil, 0, nil
	}
	if frame = b[frameHeaderBytes:size:size]; wire.Checksum(0, frame) != sum {
		return nil, 0, fmt.Errorf("%w: a frame with a wrong checksum", wire.ErrMalformed)
	}
	return frame, size, nil
}
