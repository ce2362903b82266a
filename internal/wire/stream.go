package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// A checked stream is a run of chunks, each behind its length and the running
// checksum of all so far, and ends with an empty one. Its reader passes on no
// byte that it has not verified.
const (
	chunkHeaderBytes = 8
	chunkBytesMax    = 256 << 10
)

// ErrDamaged reports a checked stream that is cut short or fails its checksum.
var ErrDamaged = errors.New("damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum continues a CRC-32C from sum.
func Checksum(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

// WriteChecked writes the source to w as a checked stream. Only a reader that
// gives the same label can verify it.
func WriteChecked(w io.Writer, label string, source io.WriterTo) error {
	return WriteCheckedIn(nil, w, label, source)
}

// WriteCheckedIn builds the chunks in a buffer, for as long as they fit. The largest has a little over 256 KiB.
func WriteCheckedIn(buffer []byte, w io.Writer, label string, source io.WriterTo) error {
	c := &checkedWriter{w: w, sum: Checksum(0, []byte(label)), chunk: append(buffer[:0], make([]byte, chunkHeaderBytes)...)}
	if _, err := source.WriteTo(c); err != nil {
		return err
	}
	if len(c.chunk) > chunkHeaderBytes {
		if err := c.flush(); err != nil {
			return err
		}
	}
	return c.flush()
}

type checkedWriter struct {
	w     io.Writer
	sum   uint32
	chunk []byte
}

func (c *checkedWriter) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		part := p[n:min(len(p), n+chunkHeaderBytes+chunkBytesMax-len(c.chunk))]
		if len(c.chunk)+len(part) > chunkBytesMax/8 { // To grow step by step would make five times the garbage.
			c.chunk = slices.Grow(c.chunk, chunkHeaderBytes+chunkBytesMax-len(c.chunk))
		}
		c.chunk, n = append(c.chunk, part...), n+len(part)
		if len(c.chunk) == chunkHeaderBytes+chunkBytesMax {
			err = c.flush()
		}
	}
	return n, err
}

func (c *checkedWriter) flush() error {
	binary.LittleEndian.PutUint32(c.chunk, uint32(len(c.chunk)-chunkHeaderBytes))
	c.sum = Checksum(Checksum(c.sum, c.chunk[:4]), c.chunk[chunkHeaderBytes:])
	binary.LittleEndian.PutUint32(c.chunk[4:], c.sum)
	_, err := c.w.Write(c.chunk)
	c.chunk = c.chunk[:chunkHeaderBytes]
	return err
}

// ReadChecked returns a reader of what WriteChecked wrote. It reads no further
// in r than the stream's end.
func ReadChecked(r io.Reader, label string) io.Reader {
	return &checkedReader{r: r, sum: Checksum(0, []byte(label))}
}

type checkedReader struct {
	r           io.Reader
	sum         uint32
	chunk, left []byte
	err         error
}

func (c *checkedReader) Read(p []byte) (int, error) {
	if len(c.left) == 0 && c.err == nil {
		c.err = c.next()
	}
	if c.err != nil {
		return 0, c.err
	}
	n := copy(p, c.left)
	c.left = c.left[n:]
	return n, nil
}

func (c *checkedReader) next() error {
	var header [chunkHeaderBytes]byte
	if err := c.fill(header[:]); err != nil {
		return err
	}
	size := int(binary.LittleEndian.Uint32(header[:]))
	if size < 0 || size > chunkBytesMax {
		return fmt.Errorf("%w: a chunk of %d bytes", ErrDamaged, size)
	}
	c.chunk = slices.Grow(c.chunk[:0], size)[:size]
	if err := c.fill(c.chunk); err != nil {
		return err
	}
	if c.sum = Checksum(Checksum(c.sum, header[:4]), c.chunk); c.sum != binary.LittleEndian.Uint32(header[4:]) {
		return fmt.Errorf("%w: wrong checksum", ErrDamaged)
	}
	if c.left = c.chunk; size == 0 {
		return io.EOF
	}
	return nil
}

func (c *checkedReader) fill(p []byte) error {
	_, err := io.ReadFull(c.r, p)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return fmt.Errorf("%w: cut short", ErrDamaged)
	}
	return err
}
