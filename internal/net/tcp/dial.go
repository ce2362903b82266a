package tcp

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"
)

// headStart is how long one of a host's addresses is tried before the next is tried beside it, as in RFC 8305.
const headStart = 250 * time.Millisecond

// Dial connects to a HOST:PORT. It is how nodes, commands and the Go client open every connection.
// A lookup goes on after ctx has ended, so a caller with a short limit only has to try again.
func Dial(ctx context.Context, addr string) (net.Conn, error) { return Hosts.dial(ctx, addr) }

func (t *HostTable) dial(ctx context.Context, addr string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || !isName(host) {
		return connect(ctx, addr)
	}
	ips, err := t.Resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	conn, err := connectToAny(ctx, ips, port)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", addr, err)
	}
	return conn, nil
}

func connect(ctx context.Context, addr string) (net.Conn, error) {
	return (&net.Dialer{Control: hasten}).DialContext(ctx, "tcp", addr)
}

// connectToAny returns the first connection that opens, or else the first error.
func connectToAny(ctx context.Context, ips []netip.Addr, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	opened, failed, done := make(chan net.Conn), make(chan error, len(ips)), make(chan struct{})
	defer close(done)
	try := func(ip netip.Addr) {
		conn, err := connect(ctx, net.JoinHostPort(ip.String(), port))
		if err != nil {
			failed <- err
			return
		}
		select {
		case opened <- conn:
		case <-done:
			conn.Close()
		}
	}

	var failure error
	for untried, failures := ips, 0; failures < len(ips); {
		var impatient <-chan time.Time
		if len(untried) > 0 {
			go try(untried[0])
			untried, impatient = untried[1:], time.After(headStart)
		}
		select {
		case conn := <-opened:
			return conn, nil
		case err := <-failed:
			failure, failures = cmp.Or(failure, err), failures+1
		case <-impatient:
		}
	}
	return nil, failure
}
