package resp

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/net/tcp"
)

// A Dialer opens connections to client ports. The zero Dialer uses neither TLS
// nor a password.
type Dialer struct {
	TLS                *tls.Config
	Username, Password string
}

// A Conn sends one node one command at a time, which is all that tools and
// tests need. Programs use package client.
type Conn struct {
	net.Conn
	Replies *Reader
}

// Closing begins the error that a node sends, after the replies that it owes, to a client that has kept it waiting.
const Closing = "ERR closing a connection"

// ErrMisfit ends the error for a reply of the wrong type or length.
var ErrMisfit = errors.New("does not fit the command")

// A ServerError is an error reply.
type ServerError string

func (e ServerError) Error() string { return string(e) }

// Dial connects to addr and, given a password, authenticates.
func (d Dialer) Dial(ctx context.Context, addr string) (*Conn, error) {
	socket, err := tcp.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return d.Open(ctx, socket, addr)
}

// Open is Dial for a socket that is connected already. It closes that if it fails.
func (d Dialer) Open(ctx context.Context, socket net.Conn, addr string) (_ *Conn, err error) {
	if d.TLS != nil {
		if socket, err = Secure(ctx, socket, d.TLS, addr); err != nil {
			return nil, err
		}
	}
	c := &Conn{socket, NewReader(socket)}
	if d.Password != "" {
		if err := c.logIn(ctx, cmp.Or(d.Username, DefaultUser), d.Password); err != nil {
			c.Close()
			return nil, fmt.Errorf("%s: %w", addr, err)
		}
	}
	return c, nil
}

// DefaultUser is who a client is if it gives only a password.
const DefaultUser = "default"

func (c *Conn) logIn(ctx context.Context, user, password string) error {
	said, err := c.Do(ctx, "AUTH", user, password)
	if user == DefaultUser && strings.HasPrefix(said.Text, "ERR wrong number of arguments") { // Redis 5 has no users.
		_, err = c.Do(ctx, "AUTH", password)
	}
	return err
}

// Secure begins TLS on a connection to addr, and closes it if that fails.
func Secure(ctx context.Context, socket net.Conn, config *tls.Config, addr string) (net.Conn, error) {
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	secure := tls.Client(socket, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return secure, nil
}

// Do sends a command and returns its reply. After any error but a ServerError,
// and once ctx has ended during a call, c is of no further use.
func (c *Conn) Do(ctx context.Context, args ...string) (Value, error) {
	defer context.AfterFunc(ctx, func() { c.SetDeadline(time.Unix(1, 0)) })()
	if _, err := c.Write(AppendCommand(nil, args...)); err != nil {
		return Value{}, err
	}
	v, err := c.Replies.Read()
	if v.Kind == Error {
		return v, ServerError(v.Text)
	}
	return v, err
}
