package daemon

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"
)

// serveHTTP answers the monitoring port, which changes nothing, until ctx ends.
func (d *daemon) serveHTTP(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := d.ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})

	s := &http.Server{Handler: mux, ReadHeaderTimeout: 5 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute}
	context.AfterFunc(ctx, func() { s.Close() })
	if err := s.Serve(d.guardHTTP(s, listener)); ctx.Err() == nil {
		return err
	}
	return nil
}
