package gossip

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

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
	body, _ := json.Marshal(r) // plain data
	return sealed{r.Node, r.Seq, body}
}

func (s sealed) open() (*news.Report, error) {
	r := &news.Report{Node: s.node, Seq: s.seq}
	return r, json.Unmarshal(s.body, r)
}

func (m *message) write(w io.Writer) error {
	size := len(m.encodedMap) + 2*binary.MaxVarintLen64
	for _, s := range m.reports {
		size += len(s.body) + 2*binary.MaxVarintLen64
	}
	b := wire.AppendBytes(wire.AppendUints(make([]byte, 0, size), m.version), m.encodedMap)
	for _, s := range m.reports {
		b = wire.AppendBytes(wire.AppendUints(b, uint64(s.node), s.seq), s.body)
	}
	return writeBytes(w, b)
}

func readMessage(r io.Reader) (*message, error) {
	b, err := readBytes(r, messageBytesMax)
	if err != nil {
		return nil, err
	}
	d := wire.NewDecoder(b)
	m := &message{version: d.Uint(), encodedMap: d.Bytes()}
	for d.More() {
		m.reports = append(m.reports, sealed{placement.NodeID(d.Uint()), d.Uint(), d.Bytes()})
	}
	return m, d.Err()
}

// WriteFrame sends v as its length and its JSON.
func WriteFrame(w io.Writer, v any) error {
	body, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return writeBytes(w, body)
}

// ReadFrame is the inverse of WriteFrame. It reads no further than the frame.
func ReadFrame(r io.Reader, v any, bytesMax uint32) error {
	body, err := readBytes(r, bytesMax)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, v)
}

func writeBytes(w io.Writer, body []byte) error {
	_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

func readBytes(r io.Reader, bytesMax uint32) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > bytesMax {
		return nil, fmt.Errorf("a message of %d bytes: the other end is not a Tappet peer port, or only one end uses TLS", size)
	}
	body := make([]byte, size)
	_, err := io.ReadFull(r, body)
	return body, err
}
