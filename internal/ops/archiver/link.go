package archiver

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/archiving"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	pollTimeout   = time.Second
	idleTimeout   = 10 * time.Second
	frameBytesMax = 16 << 20
)

// A question goes from one node's archiver to another's.
type question struct {
	Poll    *archiving.Poll `json:"poll,omitempty"`
	Trial   *trial          `json:"trial,omitempty"`
	Errand  *errand         `json:"errand,omitempty"`
	Machine bool            `json:"machine,omitempty"`
	// For asks the receiver to pass it on, since the asker could not reach that node itself.
	For placement.NodeID `json:"for,omitempty"`
}

type answer struct {
	Report  *archiving.Report `json:"report,omitempty"`
	Error   string            `json:"error,omitempty"`
	From    string            `json:"from,omitempty"` // This is the address of the node that has answered a poll.
	Machine placement.Machine `json:"machine,omitzero"`
}

var errDown = errors.New("the node is down")

// A link leads to one node's archiver. It is for one goroutine at a time.
type link struct {
	*Archiver
	to   placement.NodeID
	via  placement.NodeID // It is 0 unless the last direct try has failed.
	line gossip.Line
}

// ask tries another way the next time, if it fails.
func (l *link) ask(ctx context.Context, q question, patience time.Duration) (answer, error) {
	a, err := l.exchange(ctx, q, patience)
	if err == nil && a.Error != "" {
		err = errors.New(a.Error)
	}
	if err == nil {
		return a, nil
	}
	l.line.HangUp()
	v := l.Member.View()
	others := slices.DeleteFunc(v.Map.Present(), func(n placement.Node) bool { return n.ID == l.to || n.ID == v.Self || v.Peer(n.ID).Down })
	if l.via != 0 || len(others) == 0 {
		l.via = 0
	} else {
		l.via = others[rand.IntN(len(others))].ID
	}
	return a, err
}

func (l *link) exchange(ctx context.Context, q question, patience time.Duration) (a answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	first := l.to
	switch v := l.Member.View(); {
	case l.to == v.Self:
		return l.respond(ctx, q), nil
	case v.Peer(l.to).Down:
		return a, errDown
	case l.via != 0:
		first, q.For = l.via, l.to
	}
	err = l.line.Ask(ctx, l.Member.ToArchiver(first), q, &a, frameBytesMax)
	return a, err
}

// Serve answers another node's link.
func (a *Archiver) Serve(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	onward := &link{Archiver: a}
	defer onward.line.HangUp()
	for {
		var q question
		_ = conn.SetDeadline(time.Now().Add(idleTimeout)) // If the connection is broken, the read says so.
		if gossip.ReadFrame(conn, &q, frameBytesMax) != nil {
			return
		}
		if q.Errand != nil {
			a.serveErrand(ctx, conn, q.Errand)
			return
		}
		onward.to, q.For = cmp.Or(q.For, a.Member.View().Self), 0 // One connection is always for the same node.
		reply, err := onward.exchange(ctx, q, trialTimeout)
		if err != nil || gossip.WriteFrame(conn, reply) != nil {
			return
		}
	}
}

func (a *Archiver) respond(ctx context.Context, q question) (reply answer) {
	if s := a.shipping.Load(); q.Poll != nil && s != nil {
		v := a.Member.View()
		reply.Report, reply.From = s.answer(ctx, q.Poll), addressOf(v, v.Self)
	} else if q.Machine {
		v := a.Member.View()
		reply.Machine = placement.Machine{Address: addressOf(v, v.Self), Cards: string(a.Hardware)}
	} else if q.Trial != nil {
		if err := a.siteFor(q.Trial).try(ctx, trialTimeout); err != nil {
			reply.Error = err.Error()
		}
	}
	return reply
}
