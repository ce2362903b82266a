// Package lean is a client for the load generator alone. It carries the booking load to Tappet, Redis
// or Valkey at the least cost, so that a few cores can offer more than a cluster can take.
//
// It has no goroutines or locks, and allocates next to nothing. It follows redirections, and leaves a silent node
// that has been replaced. But it never repeats a write that may have run, so those fail where the Go client's would not.
package lean

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	retryEvery = 10 * time.Millisecond // Calls that were turned away are sent again this often.
	askEvery   = 50 * time.Millisecond // While a node is silent, another is asked this often who leads.
)

// Options say how a line talks to its cluster.
type Options struct {
	Addrs  []string
	Access resp.Dialer
	// Connections is how many there are to each node, and at least one.
	Connections int
	// Tokens puts a token on each write, as Tappet's own client does.
	Tokens bool
	// WaitFor is how many replicas Redis must say have a write before it counts as answered.
	WaitFor int
}

// A Line is one goroutine's connections to every node. It is a load.Line.
type Line struct {
	options  Options
	leaders  [placement.Slots]uint16 // as places in nodes
	nodes    []*node
	busy     []*conn // These have calls, or have just had.
	in       []byte  // All connections read into this.
	hasDelEx bool    // the command with which Redis deletes on a condition

	turnedAway []*client.Call
	retryAt    time.Time
	askAt      time.Time
}

// Dial returns a line that is connected to every leader.
func Dial(ctx context.Context, options Options) (*Line, error) {
	if options.Access.TLS != nil {
		return nil, errors.New("the lean driver has no TLS: choose another")
	}
	l := &Line{options: options, in: make([]byte, readBytes)}
	var err error
	for _, addr := range options.Addrs {
		if err = l.discover(ctx, addr); err == nil {
			break
		}
	}
	for _, n := range l.nodes {
		for _, c := range slices.Concat(n.conns, n.waiting) {
			err = errors.Join(err, c.open())
		}
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// discover asks one node who leads each slot, and which commands it has.
func (l *Line) discover(ctx context.Context, addr string) error {
	conn, err := l.options.Access.Dial(ctx, addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Do(ctx, "DELIFEQ")
	l.hasDelEx = err != nil && strings.Contains(err.Error(), "unknown command")
	ranges, err := leadersAt(ctx, conn, addr)
	for _, r := range ranges {
		for slot, place := r.First, l.placeOf(r.Addr); slot <= r.Last; slot++ {
			l.leaders[slot] = place
		}
	}
	return err
}

// hasBeenReplaced asks another node who leads, unless it is too soon, and reports whether the silent one has lost all of its slots.
func (l *Line) hasBeenReplaced(silent *node, now time.Time) bool {
	silent.silentAt = now
	other := l.nodes[rand.N(len(l.nodes))]
	if now.Before(l.askAt) || now.Sub(other.silentAt) < askEvery {
		return false
	}
	l.askAt = now.Add(askEvery)
	ctx, cancel := context.WithDeadline(context.Background(), l.askAt)
	defer cancel()
	return l.discover(ctx, other.addr) == nil && !slices.Contains(l.leaders[:], l.placeOf(silent.addr))
}

// placeOf returns where in nodes an address is, and adds it if it is new.
func (l *Line) placeOf(addr string) uint16 {
	place := slices.IndexFunc(l.nodes, func(n *node) bool { return n.addr == addr })
	if place < 0 {
		place, l.nodes = len(l.nodes), append(l.nodes, newNode(l, addr))
	}
	return uint16(place)
}

func (l *Line) leaderOf(call *client.Call) *uint16 {
	return &l.leaders[placement.Slot([]byte(call.Keys[0]))]
}

// Go queues a read, or a write of one key.
func (l *Line) Go(call *client.Call) {
	call.Outcome, call.Err, call.Refused, call.Saw, call.Attempts = client.Done, nil, false, call.Saw[:0], 0
	l.attempt(call)
}

func (l *Line) attempt(call *client.Call) {
	call.Attempts++
	l.nodes[*l.leaderOf(call)].queue(call)
}

// Send sends all that is queued.
func (l *Line) Send() {
	for _, n := range l.nodes {
		n.queueGathered()
	}
	for _, c := range l.busy {
		c.send()
	}
}

// Receive ends the calls whose answers have come, and those whose time is up.
func (l *Line) Receive() {
	now := time.Now()
	for _, c := range l.busy {
		c.receive(now)
	}
	l.busy = slices.DeleteFunc(l.busy, func(c *conn) bool {
		c.busy = len(c.unended()) > 0
		return !c.busy
	})
	if len(l.turnedAway) == 0 || now.Before(l.retryAt) {
		return
	}
	calls := l.turnedAway
	l.turnedAway, l.retryAt = nil, now.Add(retryEvery)
	for _, call := range calls {
		if now.After(call.Deadline) {
			fail(call, client.NotDone, context.DeadlineExceeded)
		} else {
			l.attempt(call)
		}
	}
}

// refused acts on an error that a node gave a call.
func (l *Line) refused(call *client.Call, text string) {
	switch words := strings.Fields(text + " . . ."); words[0] {
	case "MOVED":
		*l.leaderOf(call) = l.placeOf(words[2])
		if call.Attempts == 1 {
			l.attempt(call)
			return
		}
		fallthrough
	case "TRYAGAIN", "TRYAGAIN:", "CLUSTERDOWN", "LOADING", "NOTDONE":
		l.turnedAway = append(l.turnedAway, call)
	default:
		fail(call, client.Unknown, resp.ServerError(text))
	}
}

// tryElsewhere is for a call that cannot have had any effect at a node that is out of reach. The next node will say who leads.
func (l *Line) tryElsewhere(call *client.Call, from *node) {
	if leader := l.leaderOf(call); l.nodes[*leader] == from {
		*leader = (*leader + 1) % uint16(len(l.nodes))
	}
	l.turnedAway = append(l.turnedAway, call)
}

func fail(call *client.Call, outcome client.Outcome, cause error) {
	kind := client.ErrUnknown
	if outcome == client.NotDone || call.Kind == client.Get {
		outcome, kind = client.NotDone, client.ErrNotDone
	}
	call.Outcome, call.Err = outcome, fmt.Errorf("%w: %w", kind, cause)
	call.Finished(call)
}

// Close closes the connections, once every call has ended.
func (l *Line) Close() {
	for _, n := range l.nodes {
		for _, c := range slices.Concat(n.conns, n.waiting) {
			c.drop(net.ErrClosed)
		}
	}
}
