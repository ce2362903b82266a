package main

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// A network is a TCP proxy before each node's peer port. It can stall or delay each direction between two nodes.
// Stalled bytes arrive after the healing, as they do with real TCP, unless the connections are reset.
type network struct {
	nodes func() []*node
	links sync.Map // link to time.Duration
	conns sync.Map // net.Conn to nothing
}

type link struct{ from, to *node }

const stalled = time.Duration(-1)

func (w *network) set(from, to []*node, delay time.Duration) {
	for _, f := range from {
		for _, t := range to {
			w.links.Store(link{f, t}, delay)
		}
	}
}

func (w *network) split(a, b []*node) {
	w.set(a, b, stalled)
	w.set(b, a, stalled)
}

func (w *network) delay(l link) time.Duration {
	v, _ := w.links.Load(l)
	delay, _ := v.(time.Duration)
	return delay
}

func (w *network) heal() {
	for _, n := range w.nodes() {
		n.cutAt.Store(0)
	}
	w.links.Clear()
}

func (w *network) reset() {
	for conn := range w.conns.Range {
		conn.(net.Conn).Close()
	}
}

func (w *network) proxy(to *node, target string) {
	listener := must(net.Listen("tcp", to.peer))
	go func() {
		for {
			in := must(listener.Accept())
			go func() {
				defer in.Close()
				out, err := net.Dial("tcp", target)
				if err != nil {
					return
				}
				defer out.Close()
				from := w.dialer(in)
				if from == nil {
					return
				}
				w.conns.Store(in, nil)
				defer w.conns.Delete(in)
				go w.carry(link{to, from}, out, in)
				w.carry(link{from, to}, in, out)
			}()
		}
	}()
}

func (w *network) carry(l link, in, out net.Conn) {
	type chunk struct {
		bytes []byte
		due   time.Time
	}
	queue := make(chan chunk, 1024)
	go func() {
		defer close(queue)
		for buffer := make([]byte, 64<<10); ; {
			n, err := in.Read(buffer)
			if err != nil {
				return
			}
			queue <- chunk{bytes.Clone(buffer[:n]), time.Now().Add(w.delay(l))}
		}
	}()
	defer out.Close()
	for c := range queue {
		time.Sleep(time.Until(c.due))
		for w.delay(l) == stalled {
			time.Sleep(5 * time.Millisecond)
		}
		if _, err := out.Write(c.bytes); err != nil {
			in.Close()
		}
	}
}

// dialer asks the kernel which node holds the other end of a connection, so the proxy need not understand the bytes.
func (w *network) dialer(conn net.Conn) *node {
	hex := func(a net.Addr) string {
		ip := a.(*net.TCPAddr).IP.To4()
		return fmt.Sprintf("%02X%02X%02X%02X:%04X", ip[3], ip[2], ip[1], ip[0], a.(*net.TCPAddr).Port)
	}
	_, row, found := strings.Cut(string(must(os.ReadFile("/proc/net/tcp"))), hex(conn.RemoteAddr())+" "+hex(conn.LocalAddr()))
	if !found {
		return nil
	}
	row, _, _ = strings.Cut(row, "\n")
	socket := "socket:[" + strings.Fields(row)[6] + "]"
	for _, n := range w.nodes() {
		fds, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.pid.Load()))
		for _, fd := range fds {
			if name, _ := os.Readlink(fd); name == socket {
				return n
			}
		}
	}
	return nil
}
