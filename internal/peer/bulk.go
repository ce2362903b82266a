package peer

import (
	"bufio"
	"context"
	"io"
	"net"

	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

const bulkLabel = "bulk"

// SendBulk sends a short head and a body of any size, and returns once the
// other node's handler has accepted them.
func (t *Transport) SendBulk(ctx context.Context, to placement.NodeID, head []byte, body io.WriterTo) error {
	conn, err := t.connect(ctx, to, forBulk)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	c := patient{conn}
	if _, err := c.Write(appendFrame(nil, head)); err != nil {
		return err
	}
	if err := wire.WriteChecked(c, bulkLabel, body); err != nil {
		return err
	}
	_, err = io.ReadFull(c, make([]byte, 1))
	return err
}

func (t *Transport) receiveBulk(from placement.NodeID, r *bufio.Reader, conn net.Conn) error {
	head, err := readFrame(r, nil)
	if err != nil {
		return err
	}
	if err := t.Handler.Bulk(from, head, wire.ReadChecked(r, bulkLabel)); err != nil {
		return err
	}
	_, err = patient{conn}.Write([]byte{1})
	return err
}
