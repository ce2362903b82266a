package main

import (
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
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
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.listeners = append(n.listeners, listener)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go n.carry(conn, sourceOf(server), addr)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) carry(in net.Conn, server, addr string) {
	defer in.Close()
	out, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	defer out.Close()
	caller, _, _ := net.SplitHostPort(in.RemoteAddr().String())
	cut := func() bool {
		off := n.cutOff.Load()
		return off != nil && caller != "127.0.0.1" && (*off == caller || *off == server)
	}
	var ways sync.WaitGroup
	for _, way := range [][2]net.Conn{{in, out}, {out, in}} {
		ways.Go(func() {
			_, _ = io.Copy(stalling{way[0], cut}, way[1]) // either end may hang up
			way[0].Close()
		})
	}
	ways.Wait()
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
