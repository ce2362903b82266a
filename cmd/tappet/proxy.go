package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/forward"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/auditlog"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/node"
	"github.com/harrowgate/tappet/internal/typed"
)

func init() {
	var port proxyPort
	var httpAddr string
	var patience, subscriberSilence time.Duration
	var auditFile string
	cmd := &cobra.Command{
		Use:   "proxy URL...",
		Short: "Show a cluster as one standalone Redis, on the application's machine",
		Long: `Serves a plain address until it is interrupted. Any Redis client can use it with its default settings.
The proxy gives each write a token and rides out a node's failure, so the client seldom has a reason to resend.
A write that it does resend can run twice, as when the proxy is killed, unless it has the client's own token.

It keeps no data. Clients use the cluster's URL with the proxy's address in it: they name the
cluster and log in as they would at a node, and each request is sent on under its own user.`,
		Example: "  tappet proxy --listen 127.0.0.1:6379 redis://app:tappet-ID@a1:7001 a2:7001 a3:7001",
		Args:    needs(1, -1),
		RunE: func(cmd *cobra.Command, args []string) error {
			addrs, err := readAddresses(args)
			if err != nil {
				return err
			}
			listener, secure, err := port.open("--listen")
			if err != nil {
				return exitError{2, err}
			}
			log, flush := node.NewLog(os.Stderr, slog.LevelInfo)
			defer flush()
			outliveHangups(log)
			audit, err := auditlog.Open(auditFile, log)
			if err != nil {
				return exitError{2, err}
			}
			defer audit.Close()
			node.TendProxyHeap(cmd.Context())
			cluster := client.Options{Addrs: addrs, TLS: login.TLS, Username: login.Username, Password: login.Password}
			proxy := forward.Proxy{Cluster: cluster, TLS: secure, Patience: patience, SubscriberSilence: subscriberSilence, Log: log, Audit: audit}
			cores := runtime.GOMAXPROCS(0)
			proxy.Loops = forward.ProxyLoopsFor(cores)
			runtime.GOMAXPROCS(max(cores, proxy.Loops+2)) // A busy loop keeps its processor while it dozes, and the links to the leaders need some.
			if httpAddr != "" {
				if proxy.Started, err = watchProxy(cmd.Context(), httpAddr, log); err != nil {
					return exitError{2, fmt.Errorf("%w; give --http a free HOST:PORT of this machine", err)}
				}
			}
			return proxy.Serve(cmd.Context(), listener)
		},
	}
	flags := cmd.Flags()
	flags.Var(hostPort(&port.addr, "127.0.0.1:6379"), "listen", "address for clients")
	addPatience(cmd, &patience, "unlimited in numbered databases and for BullMQ, or else 1.7s")
	// This sends subscribers to another proxy when theirs is cut off from a group. It is off because a group that has only stopped looks the
	// same, and Celery can lose tasks when it reconnects. Give it if a balancer offers clients several proxies. See journal/subscriptions.md.
	addSubscriberSilence(cmd, &subscriberSilence, 0)
	// TLS is off because the proxy belongs on loopback, where it protects nothing. Give it if other machines connect. See journal/plain-address.md.
	flags.StringVar(&port.certificate, "certificate", "", "PEM file with a certificate and its key; clients must then use TLS")
	// This saves making a certificate. It is off because passwords and data would cross the network in the clear. Turn it on
	// only on a closed network. See journal/plain-address.md.
	flags.BoolVar(&port.insecure, "insecure", false, "listen beyond loopback without both TLS and a cluster that has users")
	// An audit log costs a line for each login, refusal and admin's action. It is off because it needs a file that someone rotates.
	// Turn it on where such a record is required. See journal/least-privilege.md.
	flags.StringVar(&auditFile, "audit-log", "", "file to which logins, refusals, flushes and admins' actions are appended, as lines of JSON")
	// This costs requests nothing. It is off because a machine may have several proxies, which cannot share a port.
	// Turn it on wherever something scrapes or probes the proxy. See journal/watching-the-proxy.md.
	flags.Var(hostPort(&httpAddr, ""), "http", "address for /metrics and /healthz, which take no password")
	root.AddCommand(cmd)
}

// watchProxy listens at once, and returns what begins to answer there.
func watchProxy(ctx context.Context, hostPort string, log *slog.Logger) (start func(*front.Server), _ error) {
	addr, err := net.ResolveTCPAddr("tcp", hostPort)
	if err != nil {
		return nil, err
	}
	listener, err := tcp.Listen(addr)
	return func(server *front.Server) {
		go func() {
			if err := node.ServeProxyHTTP(ctx, listener, server, log); err != nil {
				log.Error("stopped answering at --http", "reason", err)
			}
		}()
	}, err
}

// addPatience adds a flag that is unset because no one value suits all clients. Give it if all that connect are of one kind. See journal/forwarder-patience.md.
func addPatience(cmd *cobra.Command, to *time.Duration, byDefault string) {
	usage := "`time` without progress after which a forwarded request gets an error, unless its login has its own: 200ms to 25s, or unlimited (default: " + byDefault + ")"
	cmd.Flags().Func("patience", usage, func(text string) (err error) {
		*to, err = security.ParsePatience(text)
		return err
	})
}

func addSubscriberSilence(cmd *cobra.Command, to *time.Duration, byDefault time.Duration) {
	*to = byDefault
	usage := fmt.Sprintf("`time` for which a channel's group may be out of reach before its subscribers are closed: at least 3s, or 0 for ever (default: %v)", byDefault)
	cmd.Flags().Func("subscriber-silence", usage, func(text string) (err error) {
		if *to, err = time.ParseDuration(typed.Trim(text)); err != nil || *to != 0 && *to < 3*time.Second {
			return errors.New("give a time of at least 3s, which outlasts a failover, or 0 to keep subscribers for ever")
		}
		return nil
	})
}

// A proxyPort is what the flags say about the proxy's own address.
type proxyPort struct {
	addr, certificate string
	insecure          bool
}

func (p proxyPort) open(flag string) (_ net.Listener, secure *security.Port, _ error) {
	addr, err := net.ResolveTCPAddr("tcp", p.addr)
	if err != nil {
		return nil, nil, fmt.Errorf("%w; give %s a HOST:PORT of this machine", err, flag)
	}
	if guarded := p.certificate != "" && login.TLS != nil; !addr.IP.IsLoopback() && !guarded && !p.insecure {
		return nil, nil, fmt.Errorf("%s %s can be reached from other machines, so it needs --insecure, "+
			"or else 'tappet proxy' with --certificate and a --login to a cluster that has credentials", flag, addr)
	}
	if p.certificate != "" {
		if secure, err = security.OpenPort(p.certificate); err != nil {
			return nil, nil, err
		}
	}
	listener, err := tcp.Listen(addr)
	if err != nil {
		return nil, nil, fmt.Errorf("%w; give %s a free HOST:PORT of this machine", err, flag)
	}
	return listener, secure, nil
}
