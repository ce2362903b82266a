package lab

import (
	"context"
	"path/filepath"

	"github.com/harrowgate/tappet/internal/resp"
)

// A Proxy is one `tappet proxy`.
type Proxy struct {
	Process
	Addr string
}

// StartProxy returns a proxy for the cluster once it has met that. The caller must end it.
func (c *Cluster) StartProxy(ctx context.Context, flags ...string) (*Proxy, error) {
	addr, err := FreeAddr(0)
	if err != nil {
		return nil, err
	}
	argv := append([]string{c.config.Binary, "proxy", "--listen", addr}, flags...)
	if c.config.Secure {
		argv = append(argv, "--login", c.Credentials.LoginDir("admin"))
	}
	argv = c.config.Machines.On(len(c.Nodes), append(argv, c.URL(c.Nodes[0].Addr)))
	p := &Proxy{Process{Name: "proxy", Log: filepath.Join(c.Dir, "proxy.log"), Argv: argv}, addr}
	if err := p.Start(); err != nil {
		return nil, err
	}
	// It listens at once, but gives no answer, not even a refusal, for as long as it needs the first node.
	err = p.Await(ctx, func(ctx context.Context) error {
		conn, err := resp.Dialer{}.Dial(ctx, addr)
		if err != nil {
			return err
		}
		defer conn.Close()
		if reply, err := conn.Do(ctx, "PING"); reply.Kind != resp.Error {
			return err
		}
		return nil
	})
	if err != nil {
		p.Kill()
	}
	return p, err
}
