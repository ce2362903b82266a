package daemon

import (
	"context"
	"fmt"
	"net"
	"net/http"

	"github.com/harrowgate/tappet/internal/poll"
	"github.com/harrowgate/tappet/internal/security"
)

// httpConnectionsMax keeps the monitoring port from using up the process's files.
const httpConnectionsMax = 256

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
	w.peers = credentials.PeerPort().Listener(poll.Listener(w.peers))
	w.dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return credentials.ToPeer(poll.Wrap(conn)), nil
	}
	return w
}

// guardHTTP bounds the monitoring port's connections. Given credentials, a port
// beyond loopback also takes TLS, and a password for all but the health checks.
func (d *daemon) guardHTTP(s *http.Server, listener net.Listener) net.Listener {
	lobby := &security.Lobby{Max: httpConnectionsMax}
	s.MaxHeaderBytes = 16 << 10
	s.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			lobby.Leave(conn)
		} else {
			lobby.Enter(conn)
		}
	}
	credentials := d.config.Credentials
	if credentials == nil || listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return listener
	}
	mux := http.NewServeMux()
	mux.Handle("/healthz", s.Handler)
	mux.Handle("/readyz", s.Handler)
	mux.Handle("/ok-to-stop", s.Handler)
	mux.Handle("/", credentials.RequireUser(s.Handler))
	s.Handler = mux
	return credentials.HTTPPort().Listener(listener)
}
