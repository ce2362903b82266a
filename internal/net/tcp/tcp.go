// Package tcp opens connections that recover quickly from a lost packet, even while name servers fail, and rations those that come in.
package tcp

import (
	"context"
	"net"
	"net/netip"
	"slices"
)

// ResolveOwn turns a HOST:PORT into an address to listen at. Like the standard library, it prefers IPv4.
func ResolveOwn(addr string) (*net.TCPAddr, error) {
	host, port, _ := net.SplitHostPort(addr) // ResolveTCPAddr says what is wrong with it
	ips, err := Hosts.Resolve(context.Background(), host)
	if err != nil {
		return nil, err
	}
	if len(ips) > 0 {
		addr = net.JoinHostPort(ips[max(0, slices.IndexFunc(ips, netip.Addr.Is4))].String(), port)
	}
	return net.ResolveTCPAddr("tcp", addr)
}

// Listen accepts connections at the address.
func Listen(addr *net.TCPAddr) (net.Listener, error) {
	config := net.ListenConfig{Control: hasten}
	config.SetMultipathTCP(false) // which has no such option
	return config.Listen(context.Background(), "tcp", addr.String())
}
