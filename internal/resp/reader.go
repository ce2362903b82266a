package resp

import (
	"bufio"
	"errors"
	"io"
	"strings"
)

// A Kind is the type of a reply, named by its first byte on the wire.
type Kind byte

const (
	Status Kind = '+'
	Error  Kind = '-'
	Int    Kind = ':'
	Bulk   Kind = '$' // also RESP3's verbatim text
	Array  Kind = '*'
	Push   Kind = '>' // a message, or the confirmation of a subscription, in RESP3
	Map    Kind = '%'
	Null   Kind = '_' // also RESP2's null string and null array
)

// A Value is one reply.
type Value struct {
	Kind  Kind
	Text  string  // of a Status, Error or Bulk
	Int   int64   // of an Int
	Items []Value // of an Array; of a Map, its keys and values alternately
}

const (
	replyBulkBytesMax = 64 << 20
	replyDepthMax     = 16

	errReply ProtocolError = "the reply is not RESP; is this a client port, and does it want TLS?"
)

// A Reader reads replies, in either version.
type Reader struct {
	// StringBytesMax, if it is set, cuts longer strings to that length, however long they are.
	StringBytesMax int

	in *bufio.Reader
}

// NewReader returns a Reader that buffers r.
func NewReader(r io.Reader) *Reader { return &Reader{in: bufio.NewReaderSize(r, 16<<10)} }

// Read returns the next reply. An error reply is a Value, not an error.
func (r *Reader) Read() (Value, error) { return r.read(0) }

func (r *Reader) read(depth int) (Value, error) {
	line, err := r.in.ReadSlice('\n')
	if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
		return Value{}, err
	}
	if err != nil || len(line) < 3 || line[len(line)-2] != '\r' || depth > replyDepthMax {
		return Value{}, errReply
	}
	kind, line := Kind(line[0]), line[1:len(line)-2]
	switch kind {
	case Status, Error:
		return Value{Kind: kind, Text: string(line)}, nil
	case Null:
		return Value{Kind: Null}, nil
	}

	n, ok := ParseInt(line)
	switch {
	case ok && kind == Int:
		return Value{Kind: Int, Int: n}, nil
	case ok && n == -1 && (kind == Bulk || kind == Array):
		return Value{Kind: Null}, nil
	case ok && kind == Bulk && r.StringBytesMax > 0 && n > int64(r.StringBytesMax):
		return r.readCutBulk(n)
	case !ok || n < 0 || n > replyBulkBytesMax:
		return Value{}, errReply
	case kind == Bulk:
		return r.readBulk(int(n), 0)
	case kind == '=' && n >= 4:
		return r.readBulk(int(n), len("txt:"))
	case kind == Map:
		n *= 2
	case kind != Array && kind != Push:
		return Value{}, errReply
	}
	v := Value{Kind: kind, Items: make([]Value, 0, min(n, 64))}
	for range n {
		item, err := r.read(depth + 1)
		if err != nil {
			return Value{}, err
		}
		v.Items = append(v.Items, item)
	}
	return v, nil
}

func (r *Reader) readBulk(size, skip int) (Value, error) {
	if size+2 > r.in.Size() {
		return r.readLongBulk(size, skip)
	}
	b, err := r.in.Peek(size + 2)
	r.in.Discard(len(b))
	if err != nil {
		return Value{}, err
	}
	if string(b[size:]) != "\r\n" {
		return Value{}, errReply
	}
	return Value{Kind: Bulk, Text: string(b[skip:size])}, nil
}

func (r *Reader) readCutBulk(size int64) (Value, error) {
	kept := make([]byte, r.StringBytesMax)
	if _, err := io.ReadFull(r.in, kept); err != nil {
		return Value{}, err
	}
	if _, err := r.in.Discard(int(size) - len(kept)); err != nil {
		return Value{}, err
	}
	_, err := r.readBulk(0, 0)
	return Value{Kind: Bulk, Text: string(kept)}, err
}

// readLongBulk claims only a megabyte on the sender's word. Beyond that, its memory grows with what arrives.
func (r *Reader) readLongBulk(size, skip int) (Value, error) {
	var all strings.Builder
	all.Grow(min(size+2, 1<<20))
	for all.Len() < size+2 {
		b, err := r.in.Peek(min(size+2-all.Len(), r.in.Size()))
		if err == io.EOF {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return Value{}, err
		}
		all.Write(b)
		r.in.Discard(len(b))
	}
	text, ended := strings.CutSuffix(all.String(), "\r\n")
	if !ended {
		return Value{}, errReply
	}
	return Value{Kind: Bulk, Text: text[skip:]}, nil
}
