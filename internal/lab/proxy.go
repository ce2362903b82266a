package lab

import (
	"context"
	"net"
	"path/filepath"
)

// A Proxy is one `tappet proxy`.
type Proxy struct {
	Process
	Addr string
}

// StartProxy returns a proxy for the cluster once it listens. The caller must end it.
func (c *Cluster) StartProxy(ctx context.Context, flags ...string) (*Proxy, error) {
	addr, err := FreeAddr(0)
	if err != nil {
		return nil, err
	}
	argv := append([]string{c.config.Binary, "proxy", "--listen", addr}, flags...)
	if c.config.Secure {
		argv = append(argv, "--login", c.Credentials.LoginDir("admin"))
	}
	argv = append(argv, c.URL(c.Nodes[0].Addr))
	p := &Proxy{Process{Name: "proxy", Log: filepath.Join(c.Dir, "proxy.log"), Argv: argv}, addr}
	if err := p.Start(); err != nil {
		return nil, err
	}
	err = p.Await(ctx, func(ctx context.Context) error {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	if err != nil {
		p.Kill()
	}
	return p, err
}
