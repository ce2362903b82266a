// Package tcp opens connections that recover quickly from a lost packet, and rations those that come in.
package tcp

import (
	"context"
	"net"
)

// Dial connects to a host:port.
func Dial(ctx context.Context, addr string) (net.Conn, error) {
	return (&net.Dialer{Control: hasten}).DialContext(ctx, "tcp", addr)
}

// Listen accepts connections at the address.
func Listen(addr *net.TCPAddr) (net.Listener, error) {
	config := net.ListenConfig{Control: hasten}
	config.SetMultipathTCP(false) // which has no such option
	return config.Listen(context.Background(), "tcp", addr.String())
}
