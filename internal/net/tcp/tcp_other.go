//go:build !linux

package tcp

import (
	"net"
	"net/netip"
	"syscall"
	"time"
)

func hasten(string, string, syscall.RawConn) error { return nil }

// EndWhenSilent needs Linux.
func EndWhenSilent(net.Conn, time.Duration) {}

func ignore(net.Listener, []netip.Prefix) {}

// EndFirst needs Linux.
func EndFirst(net.Conn) (release func()) { return func() {} }

// An EndWatch needs Linux. Elsewhere only a connection's reader sees its end.
type EndWatch struct{}

func NewEndWatch() (*EndWatch, error) { return new(EndWatch), nil }
func (*EndWatch) Watch(net.Conn)      {}
func (*EndWatch) SeesEnd() bool       { return false }
