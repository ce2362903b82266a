package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/tally"
	"github.com/harrowgate/tappet/internal/forward"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/tcp"
)

// newPlain returns the server of the node's plain address, which admits the same clients as its cluster address.
func (n *node) newPlain(config front.Config, ports *ports) (*forward.Server, error) {
	config.Plain = &front.Plain{
		Cluster: n.clusterID, Trouble: n.plainTrouble, Patience: n.config.Patience,
		Warn: n.member.Warn, Reach: n.member.Reach, AskForLull: n.member.AskForLull,
		Tallying: &front.Tallying{Book: tally.NewBook(rand.Uint64(), new(sync.Mutex)), Node: n.tallyingID, Ask: n.member.AskRivals},
	}
	config.Beside, config.Keys = n.server, nil
	s, err := forward.New(config, n.cpus.clientLoops(), forward.NewLogins(func() client.Options { return n.forwarding(ports) }))
	if err == nil {
		n.member.AcceptWarnings(s.HearWarnings)
		n.member.AcceptLulls(s.Lull)
		n.member.AcceptQuestions(s.Vouch)
	}
	return s, err
}

// clusterID is empty until the node belongs to a cluster and has read its disk.
func (n *node) clusterID() string {
	if n.loop.Load() == nil {
		return ""
	}
	return n.member.View().Map.Cluster
}

// tallyingID is front.Tallying.Node.
func (n *node) tallyingID() uint64 {
	if v := n.member.View(); v != nil && v.Map.Level.HasTallies() {
		return uint64(v.Self)
	}
	return 0
}

// plainTrouble sends load balancers elsewhere while this node knows of no group that could serve it.
func (n *node) plainTrouble() string {
	if !n.member.HasLooked() {
		return "CLUSTERDOWN this node is starting, or belongs to no cluster yet; try another node"
	}
	if n.member.View().CutOff() {
		return "CLUSTERDOWN this node is cut off from the majority; try another node"
	}
	return ""
}

// forwarding says how the forwarder reaches the leaders. It reaches this node where it listens,
// since an advertised address need not work from inside a container.
func (n *node) forwarding(ports *ports) client.Options {
	id := n.clusterID()
	if id == "" {
		return client.Options{} // With no address, dialing fails, and is tried again later.
	}
	options := client.Options{
		Password: clusterid.Password(id, ""),
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == ports.advertisedPlain {
				return nil, errors.New("a node's own plain address is no way round a leader")
			}
			if addr == ports.advertised.Client {
				addr = ports.client.Addr().String()
			}
			return tcp.Dial(ctx, addr)
		},
	}
	for _, peer := range n.member.View().Peers {
		if !peer.Down {
			options.Addrs = append(options.Addrs, peer.Client)
		}
	}
	if c := n.config.Credentials; c != nil {
		options.TLS = c.ToClientPorts()
	}
	return options
}
