// Package client is the Go client of Tappet.
//
// It sends each command to the node that leads the command's keys, pipelines
// the calls of all goroutines over shared connections, and retries until the
// deadline. Every write carries a token, so however often it is sent it takes
// effect once or not at all. A call ends in one of three ways:
//
//	n, err := c.Incr(ctx, "{train:12}:next")
//	switch {
//	case err == nil: // done, once
//	case errors.Is(err, client.ErrNotDone): // certainly had no effect
//	case errors.Is(err, client.ErrUnknown): // may have taken effect, or may yet
//	}
//
// A write is never sent again once its call has ended. [Client.Go] starts a call
// without waiting for it, and a [Session] keeps such calls in order.
//
// [Client.Send] sends any command on a key, such as those on hashes, sets, sorted sets and lists.
//
// To hold and sell seats, use [github.com/harrowgate/tappet/client/booking].
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/net/tcp"
)

// Options configure a Client. Only Addrs is needed.
type Options struct {
	// Addrs are some of the nodes, and the rest are discovered. Give the URL that `tappet init` printed, which names
	// the cluster, and then more URLs or bare HOST:PORTs. Only dev clusters, and those from before 1.0, need no name.
	// They may instead be plain addresses, or a load balancer in front of those.
	Addrs []string

	// A login and TLS keep strangers out, for about 2 µs of a node's CPU an operation. They are off as
	// there is nothing to default to. Set them if the nodes have credentials. See journal/security.md.
	// They take the place of a URL's user and secret, and the URL still names the cluster.
	Username, Password string
	TLS                *tls.Config

	// Dial opens a connection to a node, before TLS. The default is TCP, and goes by
	// a host's last addresses while the name servers are slow or fail.
	Dial func(ctx context.Context, addr string) (net.Conn, error)

	// ConnsPerNode is how many connections calls to one node are spread over.
	// Each is opened when first needed. The default is 1. While a node holds
	// a request up, its other groups get a connection each, up to 64. Calls across slots have their own.
	ConnsPerNode int
	// ConnsApart is for Tappet's own forwarder. It sets this many of those connections apart: their calls never share one with other calls.
	ConnsApart int

	// Timeout bounds a call that has no deadline of its own, not counting the timeout of a command that blocks. The default is 10 s.
	Timeout time.Duration

	// AttemptTimeout is how long a connection may owe a reply before it is
	// replaced. The default, 3 s, outlasts a node's own deadline. Failover does
	// not wait for it.
	AttemptTimeout time.Duration

	// ClusterTime dates tokens by the nodes' clocks, so that writes work however wrong this machine's is. It costs four
	// questions a second on each busy connection. It is off because a client's own clock is what shows that all the
	// nodes' are wrong together. Turn it on where this machine's time cannot be trusted. See journal/plain-address.md.
	ClusterTime bool
	// NoProxy refuses to connect to `tappet proxy`. The proxy itself sets it, so that no request goes in a circle.
	NoProxy bool

	// Direct keeps the client from using a plain address, except to get round a leader that it cannot reach. It gains nothing
	// for an application. A node's own forwarder sets it, so that no request goes in a circle. See journal/plain-address.md.
	Direct bool

	// PendingMax bounds the calls in progress; further ones end with ErrNotDone. The default is 1,048,576.
	PendingMax int

	// Recorder, if set, is given every Get, Set, Del, Incr and Expire that is sent. Several clients may share one.
	// A history has no place for Other, Transaction and Eval, which may write. After one of those, it is incomplete, and the Recorder says so.
	// That lets the checker judge the run; there is no gain to measure. It is off because the history
	// grows with every call. Set it in tests and rehearsals. See journal/checker-live.md.
	Recorder *history.Recorder
}

func (o *Options) setDefaults() {
	o.ConnsPerNode = max(o.ConnsPerNode, 1)
	o.Timeout = cmp.Or(o.Timeout, 10*time.Second)
	o.AttemptTimeout = cmp.Or(o.AttemptTimeout, 3*time.Second)
	o.PendingMax = cmp.Or(o.PendingMax, 1<<20)
	if o.Dial == nil {
		o.Dial = tcp.Dial
	}
}

// A call's error wraps one of these if the client itself ended the call.
var (
	ErrClosed     = errors.New("the client is closed")
	ErrOverloaded = errors.New("too much load: slow down")
)

// A Client talks to one cluster for all its life: the one that its URL names, or else the one
// that Options.Addrs belonged to when it was dialled. It is safe for any number of goroutines.
type Client struct {
	options Options
	cluster string // set before any link is made
	routes  routes
	role    knownRole
	budget  retryBudget
	endings endings
	refused atomic.Int64  // calls, ever, that an overloaded link did not take
	busy    chan struct{} // wakes the patrol when pending leaves zero
	reading chan struct{} // see readingMax

	outboxBytes   atomic.Int64 // see outboxBytesMax
	confirmations confirmations

	busyLinks  atomic.Int64 // those that had work when the patrol last came by
	caughtUpAt time.Time    // the patrol's own: see unmet

	ctx        context.Context // ends with Close
	stop       context.CancelFunc
	closed     atomic.Bool
	patrolDone chan struct{}

	// Every call changes these, so they share no cache line with what every call reads.
	_        cpu.CacheLinePad
	pending  atomic.Int64 // calls begun and not yet ended, with the client's own questions
	admitted atomic.Int64 // the callers' calls that have no result yet
	wave     wave
	_        cpu.CacheLinePad

	mu      sync.Mutex
	links   []*link // only ever appended to
	resting []*Call // backing off before another attempt
}

// Dial returns a client once some node has told it who leads what. It keeps
// trying until ctx ends or Options.Timeout has passed.
func Dial(ctx context.Context, options Options) (*Client, error) {
	if len(options.Addrs) == 0 {
		return nil, errors.New("client: Options.Addrs needs the address of at least one node")
	}
	if err := options.readURLs(); err != nil {
		return nil, fmt.Errorf("client: Options.Addrs: %w", err)
	}
	looksUpHosts := options.Dial == nil
	options.setDefaults()
	c := &Client{options: options, busy: make(chan struct{}, 1), reading: make(chan struct{}, readingMax), patrolDone: make(chan struct{})}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.routes.init(c)
	c.wave.places = map[*link]int{}
	go c.patrol()

	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	err := c.findCluster(ctx)
	if err == nil {
		err = c.routes.discover(ctx)
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("client: no cluster at %v: %w", options.Addrs, err)
	}
	go c.followNodes(looksUpHosts)
	return c, nil
}

// Close ends every call in progress, as not done or unknown, and returns once they have ended.
// Later calls end with [ErrNotDone].
func (c *Client) Close() {
	c.closed.Store(true)
	c.stop()
	<-c.patrolDone
}

// Do carries out a command. It returns within some milliseconds of ctx's end.
func (c *Client) Do(ctx context.Context, command Command) Result {
	return c.await(ctx, &Call{Command: command})
}

func (c *Client) await(ctx context.Context, call *Call) Result {
	done := make(chan struct{})
	call.Finished, call.ctx = func(*Call) { close(done) }, ctx
	call.Deadline, _ = ctx.Deadline()
	c.Go(call)
	<-done
	return call.Result
}

// Go starts a call and returns at once. Calls that overlap may take effect in
// any order; see [Session].
func (c *Client) Go(call *Call) {
	now := time.Now()
	if c.begin(call, now) {
		c.start(call, now)
	}
}

// Get reads a key.
func (c *Client) Get(ctx context.Context, key string) (value string, found bool, err error) {
	saw, err := c.GetAll(ctx, key)
	if err != nil {
		return "", false, err
	}
	return saw[0].Data, saw[0].Found, nil
}

// GetAll reads several keys at one instant.
func (c *Client) GetAll(ctx context.Context, keys ...string) ([]Value, error) {
	r := c.Do(ctx, Command{Kind: Get, Keys: keys})
	return r.Saw, r.Err
}

// Set writes a key, to last for ttl, or for ever if that is 0.
func (c *Client) Set(ctx context.Context, key, value string, ttl time.Duration) error {
	return c.Do(ctx, Command{Kind: Set, Keys: []string{key}, Values: []string{value}, TTL: ttl}).Err
}

// Del removes keys and returns how many there were.
func (c *Client) Del(ctx context.Context, keys ...string) (int64, error) {
	r := c.Do(ctx, Command{Kind: Del, Keys: keys})
	return r.N, r.Err
}

// Incr adds one to a counter and returns the sum.
func (c *Client) Incr(ctx context.Context, key string) (int64, error) {
	r := c.Do(ctx, Command{Kind: Incr, Keys: []string{key}})
	return r.N, r.Err
}
