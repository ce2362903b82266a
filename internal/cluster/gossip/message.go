package gossip

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

const messageBytesMax = 32 << 20

// A message holds whatever the other end lacks; with nothing, it is a heartbeat.
type message struct {
	version    uint64 // of the sender's map
	encodedMap []byte
	reports    []sealed
}

// sealed is a report as it travels. It reaches a node over several links and leaves
// over the rest, so only its author encodes it, and only its first copy is opened. In a digest it has no body.
type sealed struct {
	node placement.NodeID
	seq  uint64
	body []byte
}

func seal(r *news.Report) sealed {
	body := *r
	body.Node, body.Seq = 0, 0
	return sealed{r.Node, r.Seq, appendValue(nil, reflect.ValueOf(body))}
}

func (s sealed) open() (*news.Report, error) {
	r, d := new(news.Report), wire.NewDecoder(s.body)
	decodeValue(&d, reflect.ValueOf(r).Elem())
	r.Node, r.Seq = s.node, s.seq
	return r, d.Err()
}

// partBytes is the size at which a message is cut, and goes on as another. Each end of each link has a buffer as large as the longest.
const partBytes = 16 << 10

// write uses the buffer, and returns it for the next.
func (m *message) write(w io.Writer, b []byte) ([]byte, error) {
	for encodedMap, reports := m.encodedMap, m.reports; ; encodedMap = nil {
		b = wire.AppendBytes(wire.AppendUints(append(b[:0], 0, 0, 0, 0), m.version), encodedMap)
		for end := len(b) + partBytes; len(reports) > 0 && len(b) < end; reports = reports[1:] {
			s := reports[0]
			b = wire.AppendBytes(wire.AppendUints(b, uint64(s.node), s.seq), s.body)
		}
		binary.BigEndian.PutUint32(b, uint32(len(b)-4))
		if _, err := w.Write(b); err != nil || len(reports) == 0 {
			return wire.Reusable(b), err
		}
	}
}

// read replaces the message with the next. That lies in the buffer, which it returns for the one after.
func (m *message) read(r io.Reader, buffer []byte) ([]byte, error) {
	b, err := ReadBytes(r, messageBytesMax, buffer)
	if err != nil {
		return nil, err
	}
	d := wire.NewDecoder(b)
	*m = message{d.Uint(), d.Bytes(), m.reports[:0]}
	for d.More() {
		m.reports = append(m.reports, sealed{placement.NodeID(d.Uint()), d.Uint(), d.Bytes()})
	}
	return wire.Reusable(b), d.Err()
}

// WriteFrame sends v as its length and its JSON.
func WriteFrame(w io.Writer, v any) error {
	body, err := json.Marshal(v)
	if err != nil {
		return err
	}
	_, err = w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

// ReadFrame is the inverse of WriteFrame. It reads no further than the frame.
func ReadFrame(r io.Reader, v any, bytesMax uint32) error {
	body, err := ReadBytes(r, bytesMax, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, v)
}

// ReadBytes is ReadFrame for a body that is not JSON. It uses the buffer again.
func ReadBytes(r io.Reader, bytesMax uint32, buffer []byte) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > bytesMax {
		return nil, fmt.Errorf("a message of %d bytes: the other end is not a Tappet peer port, or only one end uses TLS", size)
	}
	body := slices.Grow(buffer[:0], int(size))[:size]
	_, err := io.ReadFull(r, body)
	return body, err
}
