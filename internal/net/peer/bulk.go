package peer

import (
	"bytes"
	"context"
	"io"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

const (
	headBytesMax = 64 << 10
	// A sender that gives up tries again, while its last body may still be in memory, waiting for a hung disk.
	bulksMax = 16 // being received from one sender at once
	// So many of those places are the sender's own, so that a sick one holds up no other. The rest are shared.
	ownBulks = 2
)

// SendBulk sends a short head and a body of any size, and returns once the
// other node has accepted them. It may be called from any goroutine.
func (t *Transport) SendBulk(to placement.NodeID, head []byte, body io.WriterTo) error {
	conn, err := t.connect(to, forBulk)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(t.ctx, func() { conn.Close() })()
	known, _ := t.baselines.LoadOrStore(to, new(baseline))
	c := &window{conn: patient{conn}, baseline: known.(*baseline)}
	if err := wire.WriteChecked(c, "head", bytes.NewReader(head)); err != nil {
		return err
	}
	if err := wire.WriteChecked(c, "body", body); err != nil {
		return err
	}
	return c.awaitAcceptance()
}

func (t *Transport) receiveBulk(from placement.NodeID, conn patient) error {
	ctx, cancel := context.WithTimeout(t.ctx, idleTimeout)
	defer cancel()
	known, _ := t.ownBulks.LoadOrStore(from, make(chan struct{}, ownBulks))
	own := known.(chan struct{})
	select {
	case own <- struct{}{}:
		defer func() { <-own }()
	case t.bulks <- struct{}{}:
		defer func() { <-t.bulks }()
	case <-ctx.Done():
		return ctx.Err()
	}
	c := &acknowledger{conn: conn}
	head, err := io.ReadAll(io.LimitReader(wire.ReadChecked(c, "head"), headBytesMax))
	if err != nil {
		return err
	}
	if err := t.Bulk(from, head, wire.ReadChecked(c, "body")); err != nil {
		return err
	}
	_, err = conn.Write([]byte{bulkAccepted})
	return err
}
