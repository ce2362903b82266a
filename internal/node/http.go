package node

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/auditlog"
	"github.com/harrowgate/tappet/internal/net/lobby"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/ops/monitor"
)

const httpPatience, httpIdleMax = 10 * time.Second, 2 * time.Minute

// serveHTTP answers the monitoring port, which changes nothing, until ctx ends.
// Given credentials, a port beyond loopback takes TLS, and a password for all but the health checks.
func (n *node) serveHTTP(ctx context.Context, listener net.Listener) error {
	c := n.config.Credentials
	guarded := c != nil && !listener.Addr().(*net.TCPAddr).IP.IsLoopback()
	watcher := monitor.New(n.sample, n.ready, n.member.OKToStop)
	watcher.HidesTags = c != nil && !guarded
	go watcher.Run(ctx, n.server.Stats, n.member.Load)

	site := site{handler: watcher, log: n.config.Log, admins: c, audit: n.audit}
	watcher.HandleFunc("GET "+profilesPath, site.profiles)
	if guarded {
		mux := http.NewServeMux()
		mux.Handle("/healthz", watcher)
		mux.Handle("/readyz", watcher)
		mux.Handle("/ok-to-stop", watcher)
		mux.Handle("/", c.RequireUser(watcher))
		site.handler, site.tls, site.credentials = mux, c.HTTPPort(), c
	}
	return n.lobby.Serve(ctx, lobby.Port{Listener: listener, Greet: func(guest *lobby.Guest) { site.greet(ctx, guest) }, Patience: httpPatience})
}

// ServeProxyHTTP answers a proxy's monitoring port until ctx ends, with the same care for strangers as a node's.
func ServeProxyHTTP(ctx context.Context, listener net.Listener, server *front.Server, log *slog.Logger) error {
	site := site{handler: monitor.ForProxy(server), log: log}
	return lobby.New(log).Serve(ctx, lobby.Port{Listener: listener, Greet: func(guest *lobby.Guest) { site.greet(ctx, guest) }, Patience: httpPatience})
}

func (n *node) sample() monitor.Sample {
	s := monitor.Sample{Unready: n.ready(), Clients: n.server.Stats(), MemoryBytesMax: n.dataBytesMax()}
	s.Unreachable, s.Usage = n.unreachablePeers(), n.server.Usage()
	if c := n.config.Credentials; c != nil {
		s.CertificateEnds = c.Expires()
	}
	if n.plain != nil {
		s.Plain = n.plain.Stats()
		s.Clients.Dropped += s.Plain.Dropped
		s.Clients.LoginsFailed += s.Plain.LoginsFailed
		s.Clients.Undelivered += s.Plain.Undelivered
	}
	if l := n.loop.Load(); l != nil {
		s.Self, s.Cluster, s.Node = n.member.View().Self, *n.member.Overview(), *l.Status()
		s.HotTags, s.Scrub, s.Phases = n.member.HotTags, l.ScrubReport(), n.phases()
	}
	return s
}

// A site serves HTTP from within the lobby. An http.Server cannot: it reads on a
// second goroutine while a handler runs, which would end the turn that pays for the handler.
type site struct {
	handler     http.Handler
	log         *slog.Logger
	audit       *auditlog.Log
	tls         *security.Port // these may be nil
	credentials *security.Node
	admins      *security.Node // is set even on loopback
}

// greet answers one request of a stranger's, and any number of a user's.
func (s site) greet(ctx context.Context, guest *lobby.Guest) {
	defer func() {
		if why := recover(); why != nil { // looking at a node must not stop it
			s.log.Error("cannot answer an HTTP request", "reason", why, "stack", string(debug.Stack()))
		}
	}()
	conn, err := s.tls.Secure(guest)
	if err != nil {
		return
	}
	for requests := bufio.NewReader(conn); ; {
		request, err := http.ReadRequest(requests)
		if err != nil {
			io.WriteString(conn, "HTTP/1.0 400 Bad Request\r\n\r\n")
			return
		}
		s.record(request, guest.RemoteAddr())
		known := s.credentials != nil && s.credentials.IsUser(request) || s.mayProfile(request)
		if known {
			guest.Recognize()
			guest.SetDeadline(time.Now().Add(httpIdleMax))
		}
		last := !known || request.Close || request.ContentLength != 0
		w := response{header: http.Header{"Content-Type": {"text/plain; charset=utf-8"}}}
		s.handler.ServeHTTP(&w, request.WithContext(ctx)) // A profile must end when the node does.
		guest.Hold(w.Cap())
		if w.send(conn, request, last) != nil || last {
			return
		}
		if _, err := requests.Peek(1); err != nil {
			return
		}
	}
}

// record notes a request's login, if the port asks for one, and any profile.
func (s site) record(r *http.Request, from net.Addr) {
	e := auditlog.Event{User: security.Login{}.Name(), Address: from.String(), Command: "http"}
	if name, _, given := r.BasicAuth(); given && s.admins != nil {
		e.User = s.admins.Users().KnownName(name, auditlog.UnknownUser)
		switch rights := s.admins.RightsIn(r); {
		case rights.Role == security.Nobody:
			e.Kind, e.Reason, e.Context, e.Object = auditlog.LoginFailed, "auth", "toplevel", "auth"
		case strings.HasPrefix(r.URL.Path, profilesPath) && !s.mayProfile(r), s.credentials != nil && !rights.SeesStatus():
			e.Kind, e.Reason, e.Context, e.Object = auditlog.Refused, "command", "toplevel", "http"
		default:
			e.Kind = auditlog.Login
		}
		s.audit.Record(e)
	}
	if s.mayProfile(r) {
		s.audit.Record(auditlog.Event{Kind: auditlog.Admin, User: e.User, Address: e.Address, Command: "http|profile", Routine: true})
	}
}

// A response is made whole before any of it is sent, so no handler ever waits for a client.
type response struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *response) Header() http.Header    { return r.header }
func (r *response) WriteHeader(status int) { r.status = status }

func (r *response) send(conn net.Conn, to *http.Request, last bool) error {
	out := bufio.NewWriter(conn)
	err := (&http.Response{
		StatusCode: cmp.Or(r.status, http.StatusOK), ProtoMajor: 1, ProtoMinor: 1, Request: to,
		Header: r.header, Body: io.NopCloser(r), ContentLength: int64(r.Len()), Close: last,
	}).Write(out)
	return cmp.Or(err, out.Flush())
}
