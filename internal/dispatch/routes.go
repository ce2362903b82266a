package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	// A node stays in doubt this long after it last gave cause.
	doubtLasts = 250 * time.Millisecond

	// For this long after a wrong guess, each redirection in that group is taken to be about one slot.
	guessLasts = time.Second
	// If the node that was asked for routes is silent this long, another is asked too.
	askPatience = 50 * time.Millisecond

	// The pause after an answer. A large cluster's is long, so it is asked for less often.
	askPauseMin      = 20 * time.Millisecond
	askPausePerRange = 20 * time.Microsecond
)

// A node is one server, as far as the client knows it.
type node struct {
	client      *Client
	addr        string
	links       []atomic.Pointer[link] // made when first needed; those for writes, as many for reads, and the last for the client's own questions
	lanes       lanes
	readLanes   lanes
	doubtedAt   atomic.Pointer[time.Time]
	asking      atomic.Bool
	detour      detour
	vigil       vigil
	longReplies chan struct{} // see intake
	isPlain     atomic.Bool   // it has been found to be a plain address
	isWayRound  atomic.Bool   // it was given as some node's plain address
	failed      atomic.Bool   // as a way round some leader
	mu          sync.Mutex    // for making links and lanes
}

// No held command may delay routes or a probe, and the routes of a large cluster are long. So each has a link of its own.
const ownLinks = 2

func (n *node) routesLink() *link { return n.link(len(n.links) - 1) }
func (n *node) probeLink() *link  { return n.link(len(n.links) - 2) }

// linksOfAKind is how many links a node has for writes, and how many for reads.
func (o *Options) linksOfAKind() int { return o.ConnsPerNode + 1 }

// linkFor gives calls across slots one link more. Their replies take twice as long, and would hold up all those behind them.
func (n *node) linkFor(call *Call, now time.Time) *link {
	i := n.client.options.ConnsPerNode
	if !call.state.Spans {
		i = int(uint(cmp.Or(call.Caller, int(call.slot))) % uint(i))
	}
	if call.Command != nil && call.Command.OnlyReads() {
		i += n.client.options.linksOfAKind()
	}
	usual := n.link(i)
	return cmp.Or(usual.laneFor(call, now), usual)
}

func (n *node) link(i int) *link {
	if l := n.links[i].Load(); l != nil {
		return l
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.links[i].Load() == nil {
		n.links[i].Store(n.newLink(n.lanesOf(i), false))
	}
	return n.links[i].Load()
}

func (n *node) newLink(s *lanes, isLane bool) *link {
	c, l := n.client, &link{node: n, lanes: s, isLane: isLane, wake: make(chan struct{}, 1)}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.links = append(c.links, l)
	return l
}

func (n *node) inDoubt(now time.Time) bool {
	at := n.doubtedAt.Load()
	return at != nil && now.Sub(*at) < doubtLasts
}

// routes is the client's guess at who leads each slot. A wrong guess costs
// time, never a right answer.
//
// While any node is in doubt, the others are asked who leads. Only the slots of
// nodes in doubt are then changed, so that one node's stale view cannot take
// traffic away from a leader that is serving it.
type routes struct {
	knownTime atomic.Pointer[toldTime] // the last time that a node gave and did not guess, until a token is refused

	client     *Client
	leaders    [placement.Slots]atomic.Pointer[node]
	firsts     [placement.Slots]atomic.Uint32 // of each slot's group
	discovered atomic.Bool                    // until then, only discover asks
	doubted    atomic.Bool                    // some node has given cause since the last question

	mu       sync.Mutex
	byAddr   map[string]*node
	nodes    []*node // worth asking: the seeds, the standbys, and the leaders in use or in the latest answer
	standbys []*node // see leadersEnough
	nextAsk  time.Time
	guesses  map[uint16]guess // by the first slot of a group
}

// A guess is the latest time that a redirection was taken to be about all of a group's slots.
type guess struct {
	at     time.Time
	from   *node
	undoes bool // It took the guess before it back, so the slots are probably being divided between two groups.
}

func (r *routes) init(c *Client) {
	r.client, r.byAddr, r.guesses = c, map[string]*node{}, map[uint16]guess{}
	for _, addr := range c.options.Addrs {
		r.nodes = append(r.nodes, r.node(addr))
	}
}

func (r *routes) leader(slot uint16) *node { return r.leaders[slot].Load() }

// group names a slot's group, by its first slot.
func (r *routes) group(slot uint16) uint16 { return uint16(r.firsts[slot].Load()) }

// node needs r.mu.
func (r *routes) node(addr string) *node {
	n := r.byAddr[addr]
	if n == nil {
		n = &node{longReplies: make(chan struct{}, longRepliesMax), client: r.client, addr: addr, links: make([]atomic.Pointer[link], 2*r.client.options.linksOfAKind()+ownLinks)}
		n.lanes.byGroup, n.readLanes.byGroup = map[uint16]*link{}, map[uint16]*link{}
		r.byAddr[addr] = n
	}
	return n
}

func (r *routes) doubt(n *node) {
	now := time.Now()
	n.doubtedAt.Store(&now)
	r.doubted.Store(true)
}

// moved follows a redirection, whose detail is "slot host:port". As a rule, the rest of the group's slots have moved too.
// It casts no doubt on the sender, or a stale answer would undo its other routes, and each redirection would lead to more.
func (r *routes) moved(from *node, slot uint16, detail string) {
	r.doubted.Store(true) // there may be new nodes to learn of
	_, addr, _ := strings.Cut(detail, " ")
	colon := strings.LastIndexByte(addr, ':')
	if colon < 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.leader(slot) != from {
		return
	}
	to := r.node(from.neighbour(addr[:colon], addr[colon+1:]))
	r.leaders[slot].Store(to)
	last := r.guesses[r.group(slot)]
	recent := time.Since(last.at) < guessLasts
	if to == from || recent && last.undoes {
		return
	}
	r.guesses[r.group(slot)] = guess{time.Now(), from, recent && last.from == to}
	for s := r.group(slot); s < placement.Slots && r.group(s) == r.group(slot); s++ {
		r.leaders[s].Store(to)
	}
}

// neighbour returns the address that n means by a host and port. No host means n's own.
func (n *node) neighbour(host, port string) string {
	if host == "" {
		host, _, _ = net.SplitHostPort(n.addr)
	}
	return net.JoinHostPort(strings.Trim(host, "[]"), port)
}

// discover asks the seeds until one has named a leader for every slot.
func (r *routes) discover(ctx context.Context) error {
	answers := make(chan error, len(r.client.options.Addrs))
	var informant atomic.Pointer[node]
	pace := time.NewTicker(askPatience)
	defer pace.Stop()
	last := errors.New("no node answered")
	for {
		r.ask(time.Now(), func(from *node, err error) {
			if err == nil {
				informant.Store(from)
			}
			select {
			case answers <- err:
			default:
			}
		})
		select {
		case last = <-answers:
			if last == nil {
				r.discovered.Store(true)
				r.findStandbys(ctx, informant.Load())
				return nil
			}
			<-pace.C
		case <-pace.C:
		case <-ctx.Done():
			return fmt.Errorf("%w, after: %v", ctx.Err(), last)
		}
	}
}

// refresh asks for routes if there is reason to, and it is not too soon.
func (r *routes) refresh(now time.Time) {
	r.mu.Lock()
	due := !now.Before(r.nextAsk) && !r.client.closed.Load()
	r.mu.Unlock()
	if due && r.discovered.Load() && r.doubted.Swap(false) {
		r.ask(now, func(*node, error) {})
	}
}

// ask puts the question to a random node, if possible one that is not in doubt.
func (r *routes) ask(now time.Time, then func(*node, error)) {
	r.mu.Lock()
	var n *node
	for _, i := range rand.Perm(len(r.nodes)) {
		if other := r.nodes[i]; !other.asking.Load() && (n == nil || n.inDoubt(now)) {
			n = other
		}
	}
	r.nextAsk = now.Add(askPatience)
	r.mu.Unlock()
	if n == nil || n.asking.Swap(true) {
		return
	}
	n.routesLink().ask(now, func(answer *Reply, err error) {
		if err == nil {
			err = r.learn(n, now, answer)
		}
		n.asking.Store(false)
		then(n, err)
	}, "CLUSTER", "SLOTS", "ANYWAY")
}

// learn takes in a node's answer to CLUSTER SLOTS, which was asked at the given time.
func (r *routes) learn(from *node, askedAt time.Time, answer *Reply) error {
	if from.isPlain.Load() { // It has every slot.
		r.assign(from, 0, placement.Slots-1, askedAt)
		return nil
	}
	if answer.kind == '-' {
		return answer.refusal()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.nextAsk = time.Now().Add(max(askPauseMin, time.Duration(len(answer.items))*askPausePerRange))

	named := map[*node]bool{}
	for _, n := range r.standbys {
		named[n] = true
	}
	for _, item := range answer.items {
		if len(item.items) < 3 || len(item.items[2].items) < 2 {
			continue
		}
		host, port := item.items[2].items[0].text, item.items[2].items[1].number
		leader := r.node(from.neighbour(host, strconv.FormatInt(port, 10)))
		named[leader] = true
		r.assign(leader, max(item.items[0].number, 0), min(item.items[1].number, placement.Slots-1), askedAt)
	}
	// One answer may be stale, so the nodes in use stay worth asking too.
	for slot := range r.leaders {
		leader := r.leaders[slot].Load()
		if leader == nil {
			return fmt.Errorf("%s knows no leader for slot %d: has `tappet init` been run?", from.addr, slot)
		}
		named[leader] = true
	}
	r.nodes = slices.AppendSeq(r.nodes[:len(r.client.options.Addrs)], maps.Keys(named))
	return nil
}

// assign gives a node a range of slots, but for those whose leader was serving them when the question was asked.
func (r *routes) assign(leader *node, first, last int64, askedAt time.Time) {
	for slot := first; slot <= last; slot++ {
		r.firsts[slot].Store(uint32(first))
		if old := r.leaders[slot].Load(); old != leader && (old == nil || old.inDoubt(askedAt)) {
			r.leaders[slot].Store(leader)
		}
	}
}
