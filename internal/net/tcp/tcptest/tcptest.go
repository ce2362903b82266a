// Package tcptest gives ports to tests that stop a server while its clients still dial it.
package tcptest

import (
	"net"
	"testing"
)

// Listen returns a listener on loopback, whose port the system gives to nobody else until the test ends, even once it is closed.
// Otherwise the test's clients could reach another test's server. One open connection is what holds the port.
func Listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	far, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { far.Close() })
	near, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	_ = near.(*net.TCPConn).SetLinger(0) // so that the port is free as soon as the test ends
	t.Cleanup(func() { near.Close() })
	return listener
}
