package gossip

import (
	"context"
	"net"
)

// A Dial connects to one node.
type Dial func(context.Context) (net.Conn, error)

// A Line carries questions to another node, one at a time, and brings back the answers.
// The zero Line is ready to use. It dials when it is first needed, and again after a failure.
type Line struct{ conn net.Conn }

// Ask sends the question as a frame, and reads the next frame into the answer. It gives up once ctx has ended.
func (l *Line) Ask(ctx context.Context, dial Dial, question, answer any, bytesMax uint32) error {
	if l.conn == nil {
		conn, err := dial(ctx)
		if err != nil {
			return err
		}
		l.conn = conn
	}
	conn := l.conn
	spare := context.AfterFunc(ctx, func() { conn.Close() })
	err := WriteFrame(conn, question)
	if err == nil {
		err = ReadFrame(conn, answer, bytesMax)
	}
	if !spare() || err != nil {
		l.HangUp()
	}
	return err
}

// HangUp closes the connection, if there is one.
func (l *Line) HangUp() {
	if l.conn != nil {
		l.conn.Close()
		l.conn = nil
	}
}
