package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/net/auditlog"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/node/loop"
	"github.com/harrowgate/tappet/internal/typed/address"
)

// Config is what `tappet serve` is told.
type Config struct {
	Dir, WitnessDir string
	Name, Zone      string
	Join            []string // peer addresses of any members

	Listen placement.Addrs // port 0 picks a free one
	// Advertise is how others reach each port. A host alone keeps the port
	// listened on. Default: AdvertiseHost, or else the host listened on, or
	// else, if that is all of them, this machine's name.
	Advertise     placement.Addrs
	AdvertiseHost string
	// Plain, if set, is where the node also listens as one standalone Redis. AdvertisePlain is as Advertise.
	Plain, AdvertisePlain string
	// Patience is the setting of that address, or 0. See package patience.
	Patience time.Duration
	// SubscriberSilence is that of front.Config, for both addresses.
	SubscriberSilence time.Duration

	// Credentials turn on TLS and AUTH. Without them a node listens only on
	// loopback, unless it is told that it may be Insecure.
	Credentials *security.Node
	Insecure    bool
	// Audit, if set, records logins, refusals and admins' actions.
	Audit *auditlog.Log

	// Misbehave, if set, gives the node faults that last until ctx ends. It is only for tests.
	Misbehave func(ctx context.Context) (Faults, error)

	Leases                      bool
	LogBytesMin, MemoryBytesMax int64 // 0 for the defaults
	Log                         *slog.Logger
}

// A world is the process's only way to its peers, its disk and its clocks.
type world struct {
	accept func(net.Conn) (net.Conn, error) // nil without TLS
	dial   dialFunc
	fs     wal.FS
	clock  loop.Clock
	gauge  loop.Gauge
}

func realWorld(files wal.FS) world {
	return world{nil, tcp.Dial, files, loop.RealClock, loop.RealGauge}
}

// Faults wrap each part of a node's world in one that may fail.
type Faults interface {
	Network(real dialFunc) dialFunc
	Disk(real wal.FS, dir string) wal.FS
	Clock(real loop.Clock) loop.Clock
	Gauge(real loop.Gauge) loop.Gauge
}

type dialFunc = func(ctx context.Context, addr string) (net.Conn, error)

// misbehave is for tests of the store under faults, and for nothing else.
func (w *world) misbehave(ctx context.Context, c *Config) error {
	in, err := c.Misbehave(ctx)
	if err == nil {
		w.dial, w.fs, w.clock = in.Network(w.dial), in.Disk(w.fs, c.Dir), in.Clock(w.clock)
		w.gauge = in.Gauge(w.gauge)
	}
	return err
}

// ports are a process's listeners, and the addresses that it gives out for them.
type ports struct {
	client, peer, http net.Listener
	advertised         placement.Addrs

	plain           net.Listener // nil unless it was asked for
	advertisedPlain string
}

func (c *Config) listen() (*ports, error) {
	p := new(ports)
	var errs [4]error
	p.client, p.advertised.Client, errs[0] = c.open("--listen", c.Listen.Client, c.Advertise.Client)
	p.peer, p.advertised.Peer, errs[1] = c.open("--peer", c.Listen.Peer, c.Advertise.Peer)
	p.http, p.advertised.HTTP, errs[2] = c.open("--http", c.Listen.HTTP, c.Advertise.HTTP)
	if c.Plain != "" {
		clientHost, _, _ := net.SplitHostPort(p.advertised.Client)
		p.plain, p.advertisedPlain, errs[3] = c.open("--plain", c.Plain, cmp.Or(c.AdvertisePlain, clientHost))
	}
	if err := errors.Join(errs[:]...); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (c *Config) open(flag, addr, advertise string) (_ net.Listener, advertised string, _ error) {
	resolved, err := tcp.ResolveOwn(addr)
	if err != nil {
		return nil, "", fmt.Errorf("%w; give %s a HOST:PORT of this machine", err, flag)
	}
	if err := c.checkExposure(flag, resolved); err != nil {
		return nil, "", err
	}
	listener, err := tcp.Listen(resolved)
	if err != nil {
		return nil, "", fmt.Errorf("%w; give %s a free HOST:PORT of this machine", err, flag)
	}
	given, err := address.Parse(advertise)
	if err != nil {
		return listener, "", err
	}
	listensAt, _, _ := net.SplitHostPort(addr)
	host, err := reachableHost(given.Host, c.AdvertiseHost, listensAt)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return listener, net.JoinHostPort(host, cmp.Or(given.Port, port)), err
}

// reachableHost returns the first choice that others could dial, or else this machine's name.
func reachableHost(choices ...string) (string, error) {
	for _, host := range choices {
		if host != "" && !net.ParseIP(host).IsUnspecified() {
			return host, nil
		}
	}
	host, err := os.Hostname()
	if err != nil {
		return "", fmt.Errorf("%w; say with --advertise how others reach this machine", err)
	}
	return host, nil
}

func (p *ports) close() {
	for _, l := range []net.Listener{p.client, p.peer, p.http, p.plain} {
		if l != nil {
			l.Close()
		}
	}
}
