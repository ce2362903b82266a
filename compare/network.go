package main

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/lab/relay"
)

// A network relays connections to servers that cannot cut themselves off. Each server connects
// from a loopback address of its own, which tells it from the others and from clients.
type network struct {
	cutOff    atomic.Pointer[string] // a server's source address
	listeners []net.Listener
}

func sourceOf(server int) string { return fmt.Sprint("127.0.1.", 1+server) }

// relay returns an address that leads to one of a server's.
func (n *network) relay(server int, addr string) (string, error) {
	listener, err := relay.Start(addr, func(from net.Addr) (requests, replies relay.Pump) {
		caller, _, _ := net.SplitHostPort(from.String())
		cut := func() bool {
			off := n.cutOff.Load()
			return off != nil && caller != "127.0.0.1" && (*off == caller || *off == sourceOf(server))
		}
		pump := func(to io.Writer, from io.Reader) { relay.Copy(stalling{to, cut}, from) }
		return pump, pump
	})
	if err != nil {
		return "", err
	}
	n.listeners = append(n.listeners, listener)
	return listener.Addr().String(), nil
}

// stalling holds data up while a link is cut, and delivers it afterwards, as TCP would.
type stalling struct {
	io.Writer
	cut func() bool
}

func (s stalling) Write(p []byte) (int, error) {
	for s.cut() {
		time.Sleep(10 * time.Millisecond)
	}
	return s.Writer.Write(p)
}

func (n *network) close() {
	n.cutOff.Store(nil)
	for _, listener := range n.listeners {
		listener.Close()
	}
}
