package node

import (
	"context"
	"fmt"
	"net"

	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/security"
)

// checkExposure refuses to open a port beyond loopback that anyone could use.
func (c *Config) checkExposure(flag string, addr *net.TCPAddr) error {
	if addr.IP.IsLoopback() || c.Credentials != nil || c.Insecure {
		return nil
	}
	return fmt.Errorf("%s %s can be reached from other machines, and nothing would keep strangers out; "+
		"give --credentials (see 'tappet credentials new'), or --insecure to run without", flag, addr)
}

// secure puts mutual TLS under all that nodes say to each other, gossip included.
func (w world) secure(credentials *security.Node) world {
	dial := w.dial
	port := credentials.PeerPort()
	w.accept = func(conn net.Conn) (net.Conn, error) { return port.Secure(poll.Wrap(conn)) }
	w.dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return credentials.ToPeer(poll.Wrap(conn)), nil
	}
	return w
}
