package daemon

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/harrowgate/tappet/internal/monitor"
)

// serveHTTP answers the monitoring port, which changes nothing, until ctx ends.
func (d *daemon) serveHTTP(ctx context.Context, listener net.Listener) error {
	watcher := monitor.New(d.sample, d.ready, d.member.OKToStop)
	go watcher.Run(ctx, d.server.Stats, d.member.Load)

	s := &http.Server{Handler: watcher, ReadHeaderTimeout: 5 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute}
	context.AfterFunc(ctx, func() { s.Close() })
	if err := s.Serve(d.guardHTTP(s, listener)); ctx.Err() == nil {
		return err
	}
	return nil
}

func (d *daemon) sample() monitor.Sample {
	s := monitor.Sample{Unready: d.ready(), Clients: d.server.Stats(), MemoryBytesMax: d.config.MemoryBytesMax}
	if n := d.node.Load(); n != nil {
		s.Self, s.Cluster, s.Node = d.member.View().Self, *d.member.Overview(), *n.Status()
	}
	return s
}
