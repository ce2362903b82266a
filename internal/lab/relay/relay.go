// Package relay stands between a TCP server and its callers, so that a test can watch or hold up what passes.
package relay

import (
	"io"
	"net"
)

// A Pump carries one direction of a connection, and returns when that should end.
type Pump func(to io.Writer, from io.Reader)

// Copy is the Pump that passes everything on at once.
func Copy(to io.Writer, from io.Reader) {
	_, _ = io.Copy(to, from) // either end may hang up
}

// Start listens on loopback, and connects each caller to the server at addr through the pumps that
// choose gives for it. Closing the listener leaves the connections that exist alone.
func Start(addr string, choose func(caller net.Addr) (requests, replies Pump)) (net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			requests, replies := choose(caller.RemoteAddr())
			go carry(caller, addr, requests, replies)
		}
	}()
	return listener, nil
}

// carry ends the whole connection when either pump returns.
func carry(caller net.Conn, addr string, requests, replies Pump) {
	defer caller.Close()
	server, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		requests(server, caller)
	}()
	replies(caller, server)
}
