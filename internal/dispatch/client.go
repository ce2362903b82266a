// Package dispatch takes calls to the leaders of their slots, and brings back the answers. It has the routes, connections, tokens
// and timers that package client, the forwarder and the importer share. Package retry makes its decisions.
//
// A call carries either a [Payload], which is one of package client's commands, or a [resp.Batch].
package dispatch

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
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/typed/address"
)

// Options are those of package client, which describes them. Either type converts to the other.
type Options struct {
	Addrs                   []string
	Username, Password      string
	TLS                     *tls.Config
	Dial                    func(ctx context.Context, addr string) (net.Conn, error)
	ConnsPerNode            int
	Timeout, AttemptTimeout time.Duration
	ClusterTime             bool
	PendingMax              int
	Recorder                *history.Recorder
}

// An Owner is the kind of program that a Client is part of. It limits where calls may go, so that none goes in a circle. See journal/plain-address.md.
type Owner uint8

const (
	Application Owner = iota
	Proxy             // It refuses to connect to another proxy.
	Node              // It uses a plain address only to get round a leader that it cannot reach.
)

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
	owner   Owner
	cluster string // set before any link is made
	routes  routes
	role    knownRole
	seal    carriedSeal
	budget  retryBudget
	endings endings
	files   atomic.Pointer[Files]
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
	_        cpu.CacheLinePad

	mu      sync.Mutex
	links   []*link // only ever appended to
	resting []*Call // backing off before another attempt
}

// Dial returns a client once some node has told it who leads what. It keeps
// trying until ctx ends or Options.Timeout has passed.
func Dial(ctx context.Context, options Options, owner Owner) (*Client, error) {
	if len(options.Addrs) == 0 {
		return nil, errors.New("client: Options.Addrs needs the address of at least one node")
	}
	if err := options.readURLs(); err != nil {
		return nil, fmt.Errorf("client: Options.Addrs: %w", err)
	}
	looksUpHosts := options.Dial == nil
	options.setDefaults()
	c := &Client{options: options, owner: owner, busy: make(chan struct{}, 1), reading: make(chan struct{}, readingMax), patrolDone: make(chan struct{})}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.routes.init(c)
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

// Await is Go, and waits for the result. It returns within some milliseconds of ctx's end.
func (c *Client) Await(ctx context.Context, call *Call) Result {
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

// readURLs leaves only bare addresses in Addrs, and moves the rest of each URL into the login.
func (o *Options) readURLs() (err error) {
	login := security.Client{TLS: o.TLS, Username: o.Username, Password: o.Password}
	var all []string
	for i, addr := range o.Addrs {
		addrs := []string{addr}
		switch {
		case security.IsURL(addr):
			addrs, err = login.UseURLs(addr)
		case o.Dial == nil: // the program's own dialer may take any kind of address
			addrs[0], err = address.HostPort(addr)
		}
		all = append(all, addrs...)
		if err != nil {
			return fmt.Errorf("address %d: %w", i+1, err)
		}
	}
	o.Addrs, o.TLS, o.Username, o.Password = all, login.TLS, login.Username, login.Password
	return nil
}
