package cluster

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestAStepIsNotSentOnAConnectionToAnotherNode(t *testing.T) {
	m, dialled := open(t, t.TempDir()), false
	m.view.Store(placement.NewView(foundWith(t, m.nonce), 1))
	m.config.Dial = func(context.Context, string) (net.Conn, error) {
		dialled = true
		return nil, errors.New("refused")
	}
	toOldLeader, frozen := net.Pipe()
	defer frozen.Close()
	c := courier{Member: m, ctx: t.Context(), conn: toOldLeader, connTo: 2}
	if c.exchange(3, sentStep{}); !dialled {
		t.Error("a step for node 3 waited for node 2")
	}
}
