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

// QuietFor needs Linux.
func QuietFor(net.Conn) time.Duration { return 0 }

func hasGivenUp(net.Conn) bool { return false }

func ignore(net.Listener, []netip.Prefix) {}

func hastyWriter(syscall.RawConn) func([]byte) (sent int) { return nil }
