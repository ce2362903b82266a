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
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/dispatch"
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

	// ConnsPerNode is how many connections the writes to one node are spread over. Reads have as many of their own.
	// Each is opened when first needed. The default is 1. While a node holds
	// a request up, its other groups get a connection each, up to 64. Calls across slots have their own.
	ConnsPerNode int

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
	// PendingMax bounds the calls in progress; further ones end with ErrNotDone. The default is 1,048,576.
	PendingMax int

	// Recorder, if set, is given every Get, Set, Del, Incr and Expire that is sent. Several clients may share one.
	// It has the count of a Del only if that found all of its keys, or none.
	// A history has no place for Other, Transaction and Eval, which may write. After one of those, it is incomplete, and the Recorder says so.
	// That lets the checker judge the run; there is no gain to measure. It is off because the history
	// grows with every call. Set it in tests and rehearsals. See journal/checker-live.md.
	Recorder *history.Recorder
}

// A call's error wraps one of these if the client itself ended the call.
var (
	ErrClosed     = dispatch.ErrClosed
	ErrOverloaded = dispatch.ErrOverloaded
	// ErrTooLarge is the cause of a call whose command is larger than a node accepts.
	ErrTooLarge = dispatch.ErrTooLarge
	// ErrDenied marks a failure to log in that trying again will not fix.
	ErrDenied = dispatch.ErrDenied
)

// A Client talks to one cluster for all its life: the one that its URL names, or else the one
// that Options.Addrs belonged to when it was dialled. It is safe for any number of goroutines.
type Client dispatch.Client

func (c *Client) core() *dispatch.Client { return (*dispatch.Client)(c) }

// Dial returns a client once some node has told it who leads what. It keeps
// trying until ctx ends or Options.Timeout has passed.
func Dial(ctx context.Context, options Options) (*Client, error) {
	c, err := dispatch.Dial(ctx, dispatch.Options(options), dispatch.Application)
	return (*Client)(c), err
}

// Close ends every call in progress, as not done or unknown, and returns once they have ended.
// Later calls end with [ErrNotDone].
func (c *Client) Close() { c.core().Close() }

// Addrs returns the addresses of the client's seeds, and of the nodes that it has learned of.
func (c *Client) Addrs() []string { return c.core().Addrs() }

// Do carries out a command. It returns within some milliseconds of ctx's end.
func (c *Client) Do(ctx context.Context, command Command) Result {
	call := &Call{Command: command}
	c.core().Await(ctx, call.depart())
	call.settle()
	return call.Result
}

// Go starts a call and returns at once. Calls that overlap may take effect in
// any order; see [Session].
func (c *Client) Go(call *Call) { c.core().Go(call.depart()) }

// GoAll is [Client.Go] for each of the calls, and does not keep the slice. It costs less, since the calls for one node leave in one write.
func (c *Client) GoAll(calls []*Call) {
	all := make([]*dispatch.Call, len(calls))
	for i, call := range calls {
		all[i] = call.depart()
	}
	c.core().GoAll(all)
}

// A Session starts calls without waiting, yet in order: a call is not sent until
// the session's earlier calls on any of its keys have ended. So no retry
// overtakes or trails a later call. Calls on different keys run side by side.
//
// A write that ended as unknown is not sent again, but an attempt already made
// may still take effect after later calls. Conditions guard against that.
type Session dispatch.Session

// Session returns a new session. It needs no closing.
func (c *Client) Session() *Session { return (*Session)(c.core().Session()) }

// Go starts a call, as [Client.Go] does. Its deadline runs while it waits its turn,
// though it ends no sooner than the calls ahead of it.
func (s *Session) Go(call *Call) { (*dispatch.Session)(s).Go(call.depart()) }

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
