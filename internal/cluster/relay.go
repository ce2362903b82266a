package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
)

// This file passes an operator's call on to a node that the operator cannot reach.

const (
	relayTimeout  = 30 * time.Second
	relayBytesMax = 64 << 20
)

// A Relay is the argument of "relay": a call for another node.
type Relay struct {
	Addressee
	Verb string          `json:"verb"`
	Arg  json.RawMessage `json:"arg"`
}

// Relayed is that node's answer. So an error of "relay" itself means that there was none.
type Relayed struct {
	Result json.RawMessage `json:"result,omitempty"`
	Error  string          `json:"error,omitempty"`
}

// AcceptRelayed lets other nodes pass these verbs on to this one. It must be called before Serve.
func (m *Member) AcceptRelayed(verbs map[string]Verb) { m.relayed = verbs }

func (m *Member) relay(ctx context.Context, call Relay) (answer Relayed, _ error) {
	if err := m.CheckAddressee(Addressee{Cluster: call.Cluster}); err != nil {
		return answer, err
	}
	if m.View().Map.Node(call.Node) == nil {
		return answer, fmt.Errorf("the cluster has no node %d", call.Node)
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	var line gossip.Line
	defer line.HangUp()
	err := line.Ask(ctx, m.dialer(call.Node, forRelay), call, &answer, relayBytesMax)
	return answer, err
}

func (m *Member) serveRelayed(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	var call Relay
	if gossip.ReadFrame(conn, &call, relayBytesMax) != nil {
		return
	}
	result, err := m.runRelayed(ctx, call)
	answer := Relayed{Result: result}
	if err != nil {
		answer.Error = err.Error()
	}
	_ = gossip.WriteFrame(conn, answer) // If it is lost, the operator's program asks again.
}

func (m *Member) runRelayed(ctx context.Context, call Relay) (json.RawMessage, error) {
	verb := m.relayed[call.Verb]
	if verb == nil {
		return nil, fmt.Errorf("%q cannot be passed on", call.Verb)
	}
	result, err := verb(ctx, call.Arg)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}
