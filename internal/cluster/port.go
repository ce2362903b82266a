package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/net/lobby"
)

// Every connection to the peer port opens with a hello and its answer. So one
// port, and one TLS configuration, serve all that nodes say to each other, and
// nothing gets past it from another cluster or meant for another node.
const (
	helloTimeout   = 5 * time.Second
	helloBytesMax  = 16 << 10
	answerBytesMax = 16 << 20
)

type purpose string

const (
	forRaft     purpose = "raft"
	forGossip   purpose = "gossip"
	forChange   purpose = "change"  // one request and its answer
	forHandoff  purpose = "handoff" // steps for the taker of some slots, each with its answer
	forRelay    purpose = "relay"   // one call of an operator, and its answer
	forArchive  purpose = "archive" // questions for the archiver, each with its answer
	forSites    purpose = "sites"   // questions for the site's agent, from this site or the other
	forRollCall purpose = "roll"    // only the hello and its answer
	forWarnings purpose = "warnings"
	forRivals   purpose = "rivals" // questions for the plain address, each frame with its answer
	forLull     purpose = "lull"   // only the hello and its answer
)

type hello struct {
	Levels    format.Range      `json:"levels"` // that the caller's build speaks
	Purpose   purpose           `json:"purpose"`
	Cluster   string            `json:"cluster,omitempty"` // none from a node that asks to join
	Tip       tip               `json:"tip,omitzero"`
	History   history           `json:"history,omitzero"`
	From      placement.NodeID  `json:"from,omitempty"`
	FromNonce string            `json:"from_nonce,omitempty"` // as its map has it
	FromAddr  string            `json:"from_addr"`
	To        placement.NodeID  `json:"to,omitempty"` // 0: any member
	ToName    string            `json:"to_name,omitempty"`
	Change    controller.Change `json:"change,omitzero"`

	Waiting []placement.NodeID `json:"waiting,omitempty"` // See muster.go.

	// See twin.go.
	Keep       placement.NodeID `json:"keep,omitempty"` // the number that an empty directory would keep
	Caller     twin             `json:"caller,omitzero"`
	Challenger twin             `json:"challenger,omitzero"`
}

type answer struct {
	Error   string           `json:"error,omitempty"`
	Refused bool             `json:"refused,omitempty"` // the error is a refusal
	Lost    bool             `json:"lost,omitempty"`    // the caller has been given up
	Levels  format.Range     `json:"levels"`            // as in a hello
	Node    placement.NodeID `json:"node,omitempty"`
	Addr    string           `json:"addr,omitempty"` // the one that the node advertises
	Map     []byte           `json:"map,omitempty"`  // after a change
	Tip     tip              `json:"tip,omitzero"`   // for a caller with the same cluster id

	CallsRoll bool               `json:"calls_roll,omitempty"` // the node has yet to learn whether it was given up
	Waiting   []placement.NodeID `json:"waiting,omitempty"`    // as in a hello

	Nonce    string `json:"nonce,omitempty"` // of the process, after a change
	MayKeep  bool   `json:"may_keep,omitempty"`
	GivesWay bool   `json:"gives_way,omitempty"`
}

var (
	errNoCluster  = errors.New("the node belongs to no cluster yet: found one with 'tappet init', or start it with --join")
	errNoPlain    = errors.New("the node has no plain address")
	errStarting   = errors.New("the node is still reading its disk")
	errOtherBuild = errors.New("the two builds cannot serve in one cluster; run one version of Tappet on all nodes")
)

// Serve answers the peer port until ctx ends.
func (m *Member) Serve(ctx context.Context) error {
	return m.config.Lobby.Serve(ctx, lobby.Port{
		Listener: m.config.Listener, Greet: func(guest *lobby.Guest) { m.greet(ctx, guest) }, Patience: helloTimeout,
	})
}

func (m *Member) greet(ctx context.Context, guest *lobby.Guest) {
	var h hello
	conn := net.Conn(guest)
	err := within(ctx, guest, func(ctx context.Context) (err error) {
		if m.config.Secure != nil {
			if conn, err = m.config.Secure(guest); err != nil {
				return err
			}
		}
		if err := gossip.ReadFrame(conn, &h, helloBytesMax); err != nil {
			return err
		}
		var a answer
		if err = m.screen(&h); err == nil {
			guest.Admit()
			a, err = m.consider(ctx, &h)
		}
		if err != nil {
			a.Error, a.Refused, a.Lost = err.Error(), errors.As(err, new(controller.Refusal)), errors.Is(err, errLost)
		}
		a.Levels, a.CallsRoll = format.Spoken, !closed(m.rollCalled)
		if v := m.View(); v != nil && v.Map.Cluster == h.Cluster {
			a.Tip = tipOf(v.Map)
		}
		return errors.Join(err, gossip.WriteFrame(conn, a))
	})
	switch {
	case err != nil:
		m.config.Log.Debug("turned a peer away", "from", guest.RemoteAddr(), "reason", err)
		guest.Close()
	case h.Purpose == forRaft:
		m.streams.deliver(ctx, conn)
	case h.Purpose == forHandoff:
		m.serveSteps(ctx, conn)
	case h.Purpose == forRelay:
		m.serveRelayed(ctx, conn)
	case h.Purpose == forArchive && m.archiver != nil:
		m.archiver.Serve(ctx, conn)
	case h.Purpose == forSites && m.siteAgent != nil:
		m.siteAgent.Serve(ctx, conn)
	case h.Purpose == forRivals:
		m.serveRival(ctx, conn)
	case h.Purpose == forLull && m.lull != nil:
		m.lull()
		conn.Close()
	case h.Purpose == forWarnings:
		m.serveWarnings(ctx, conn, h.From)
	case h.Purpose == forGossip:
		m.gossip.Serve(ctx, conn, h.From)
	default:
		conn.Close()
	}
}

// screen turns away whoever has no business with this cluster.
func (m *Member) screen(h *hello) error {
	if err := m.screenBuild(h); err != nil {
		return err
	}
	if !closed(m.admitted) {
		m.called(h)
		return errNoCluster
	}
	ours := m.admission.Map.Cluster
	newcomer := h.Cluster == "" && h.Purpose == forChange && h.Change.OnlyJoins() && h.Challenger == twin{}
	if h.Cluster != ours && !newcomer {
		m.strangers.Do(func() {
			m.config.Log.Warn("turned away a node of another cluster", "from", h.FromAddr, "its", h.Cluster, "ours", ours)
		})
		return fmt.Errorf("the node belongs to another cluster, %s", ours)
	}
	if h.Cluster == ours {
		return m.screenBranch(h)
	}
	return nil
}

// screenBuild turns away a node that does not speak the cluster's format level.
func (m *Member) screenBuild(h *hello) error {
	needed := format.Spoken
	if v := m.View(); v != nil {
		needed = format.Range{Oldest: v.Map.Level, Newest: v.Map.Level}
	}
	if _, ok := needed.Shared(h.Levels); ok {
		return nil
	}
	m.otherBuilds.Do(func() {
		m.config.Log.Warn("turned away a node that speaks another peer protocol; run one version of Tappet on all nodes",
			"from", h.FromAddr, "its", h.Levels, "ours", needed)
	})
	return fmt.Errorf("%w: the node needs %v, and its caller speaks %v", errOtherBuild, needed, h.Levels)
}

// screenBranch turns away a node of another branch of the cluster; see tip.go and lost.go.
func (m *Member) screenBranch(h *hello) error {
	if leftBehind(m.View().Map, h) { // This comes first, since a recovery makes branches too.
		return errLost
	}
	err := cmp.Or(m.checkTip(h.Tip), m.checkTip(tip{h.From, h.FromNonce})) // the second, or it would pass for a twin
	if m.View().Map.IsLost(h.From) {                                       // Its recovery is the later, so this node ends when it calls that one.
		err = cmp.Or(err, errOtherBranch)
	}
	if err != nil {
		m.strangers.Do(func() { m.config.Log.Warn("turned away a node of another cluster", "from", h.FromAddr, "reason", err) })
	}
	return err
}

func (m *Member) consider(ctx context.Context, h *hello) (answer, error) {
	switch self := m.admission.Self; {
	case h.To != 0 && h.To != self || h.From == self && h.Purpose != forChange: // a seed may be its own address, spelt otherwise
		if bearer := m.View().Map.Named(m.config.Name); bearer != nil && bearer.ID == h.To && h.From != self {
			offer(m.caller, h.FromAddr)
		}
		return answer{}, fmt.Errorf("the node at this address is now %s", m.config.Name)
	case h.Purpose == forRollCall:
		if u := m.muster.Load(); u != nil {
			u.hear(h.Waiting)
		}
		return answer{Waiting: m.waiting()}, nil
	case h.Purpose == forRivals && m.vouching.vouch == nil:
		return answer{}, errNoPlain
	case h.Keep != 0:
		return answer{MayKeep: m.lookout().mayKeepNumber(h.Keep)}, nil
	case h.Purpose == forChange:
		changed, err := m.request(ctx, h.Change, h.To == 0)
		if err != nil {
			m.applicants.note(h.Change)
			return answer{}, err
		}
		return answer{Addr: m.config.Addrs.Peer, Nonce: m.nonce, GivesWay: h.Challenger != twin{} && m.givesWay(h.Challenger), Map: changed.Encode()}, nil
	case !closed(m.running):
		return answer{}, errStarting
	default:
		return answer{Node: self}, m.checkForTwin(ctx, h)
	}
}

// dial connects to a peer port and says hello. The caller closes the connection.
func (m *Member) dial(ctx context.Context, addr string, h hello) (net.Conn, answer, error) {
	h.Levels, h.FromAddr = format.Spoken, m.config.Addrs.Peer
	abroad := h.Cluster != "" && h.Cluster != m.View().Map.Cluster // Nothing that two clusters know of their nodes is comparable.
	if v := m.View(); v != nil && !abroad {
		h.Cluster, h.From, h.Tip = v.Map.Cluster, v.Self, tipOf(v.Map)
		h.FromNonce, h.History = v.Map.Node(v.Self).Nonce, historyOf(v.Map)
		if h.Purpose == forRaft || h.Purpose == forGossip {
			h.Caller = m.asTwin()
		}
		if to := v.Map.Node(h.To); to != nil {
			h.ToName = to.Name
		}
	}
	// A short wait, or the end of a split would go unnoticed while TCP backs off.
	connecting, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	conn, err := m.config.Dial(connecting, addr)
	if err != nil {
		return nil, answer{}, err
	}
	var a answer
	err = within(ctx, conn, func(context.Context) error {
		if err := gossip.WriteFrame(conn, h); err != nil {
			return err
		}
		return gossip.ReadFrame(conn, &a, answerBytesMax)
	})
	if a.Lost && !abroad {
		m.noteGivenUp()
		err = errLost
	} else if h.Cluster != "" && !abroad && m.checkTip(a.Tip) != nil { // then its refusal is void too
		a, err = answer{}, errOtherBranch
	} else if a.Refused {
		err = controller.Refuse(a.Error)
	} else if a.Error != "" {
		err = errors.New(a.Error)
	}
	if err != nil {
		conn.Close()
		return nil, a, err
	}
	if h.From != 0 && !a.CallsRoll {
		m.welcomed.Store(true)
		m.endRollCall()
	}
	return conn, a, nil
}

// within runs the opening of a connection, which is closed if that takes too long.
func within(ctx context.Context, conn net.Conn, open func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	spare := context.AfterFunc(ctx, func() { conn.Close() })
	err := open(ctx)
	if !spare() {
		return fmt.Errorf("no answer from %s: %w", conn.RemoteAddr(), ctx.Err())
	}
	return err
}

// dialer returns the way to a member, at whichever address it has by then.
func (m *Member) dialer(to placement.NodeID, p purpose) gossip.Dial {
	return func(ctx context.Context) (net.Conn, error) {
		conn, _, err := m.dial(ctx, m.View().Peer(to).Peer, hello{Purpose: p, To: to})
		return conn, err
	}
}

// ask has another node carry out a change, and returns a map that has it.
func (m *Member) ask(ctx context.Context, addr string, to placement.NodeID, c controller.Change) (*placement.Map, error) {
	conn, a, err := m.dial(ctx, addr, hello{Purpose: forChange, To: to, Change: c})
	if err != nil {
		return nil, err
	}
	conn.Close()
	return placement.Decode(a.Map)
}

func (m *Member) dialGossip(ctx context.Context, addr string, want placement.NodeID) (net.Conn, placement.NodeID, error) {
	conn, a, err := m.dial(ctx, addr, hello{Purpose: forGossip, To: want})
	if a.Refused {
		offer(m.dismissed, err)
	}
	return conn, a.Node, err
}

// DialStream connects the store to another node's, wherever that now listens.
func (m *Member) DialStream(ctx context.Context, to placement.NodeID) (net.Conn, error) {
	addr := m.View().Peer(to).Peer
	if addr == "" {
		return nil, fmt.Errorf("node %d has no known address", to)
	}
	conn, a, err := m.dial(ctx, addr, hello{Purpose: forRaft, To: to})
	// A peer that is only starting is no trouble, and nor is a dial that this node calls off as it stops.
	if a.Error != errStarting.Error() && a.Error != errNoCluster.Error() && !errors.Is(ctx.Err(), context.Canceled) {
		m.outages.note(m.config.Log, to, addr, err)
	}
	return conn, err
}

// Streams is where the connections made by other nodes' DialStream arrive.
func (m *Member) Streams() net.Listener { return m.streams }

type streams struct {
	addr  net.Addr
	conns chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func newStreams(addr net.Addr) *streams {
	s := &streams{addr: addr, conns: make(chan net.Conn)}
	s.open, s.close = context.WithCancel(context.Background())
	return s
}

func (s *streams) deliver(ctx context.Context, conn net.Conn) {
	select {
	case s.conns <- conn:
		return
	case <-s.open.Done():
	case <-ctx.Done():
	}
	conn.Close()
}

func (s *streams) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.open.Done():
		return nil, net.ErrClosed
	}
}

func (s *streams) Close() error   { s.close(); return nil }
func (s *streams) Addr() net.Addr { return s.addr }
