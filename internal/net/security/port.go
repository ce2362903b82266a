package security

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
)

// A Port puts TLS on the connections that a node accepts.
type Port struct {
	config func() *tls.Config
	advice string // for a caller that does not speak TLS, in the protocol that it does
}

const adviceForClients = "-ERR this port requires TLS\r\n"

// OpenPort returns a port for clients, from a PEM file with a certificate and its key.
func OpenPort(file string) (*Port, error) {
	identity, err := ReadIdentity(file)
	if err != nil {
		return nil, err
	}
	config := configForClients(identity)
	return &Port{func() *tls.Config { return config }, adviceForClients}, nil
}

func configForClients(identity tls.Certificate) *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{identity}, MinVersion: tls.VersionTLS12,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true, // a record is a system call
	}
}

// Secure shakes hands. A nil Port has no TLS, and returns conn as it is.
func (p *Port) Secure(conn net.Conn) (net.Conn, error) {
	if p == nil {
		return conn, nil
	}
	secure := tls.Server(conn, p.config())
	err := secure.Handshake()
	if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
		io.WriteString(conn, p.advice)
	}
	return Conn{secure, endHandshake(secure)}, err
}

// A Conn is TLS, at either end.
type Conn struct {
	*tls.Conn
	helloBytes int // see endHandshake
}

// Close leaves out TLS's farewell, which can wait 5 s for a caller that has
// hung. All our protocols are framed, so a message cut short is noticed anyway.
func (c Conn) Close() error { return c.NetConn().Close() }
