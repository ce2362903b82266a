//go:build !linux

package tcp

import (
	"net"
	"net/netip"
	"syscall"
)

func hasten(string, string, syscall.RawConn) error { return nil }

func ignore(net.Listener, []netip.Prefix) {}
