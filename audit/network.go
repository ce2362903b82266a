package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A network is a TCP proxy before each node's peer port. It can stall, delay or narrow each direction between two nodes.
// Stalled bytes arrive after the healing, as they do with real TCP, unless the connections are reset.
type network struct {
	nodes func() []*node
	links sync.Map // link to time.Duration
	conns sync.Map // net.Conn to nothing
	pipes sync.Map // link to *pipe, if it is narrow
	mtus  sync.Map // *node to the most bytes that it can send at once

	looking sync.Mutex
	owners  map[string]*node // of every open file, at the last look
}

type link struct{ from, to *node }

// A pipe is shared by all connections of a link.
type pipe struct {
	sync.Mutex
	bytesPerSecond int
	freeAt         time.Time
}

const stalled = time.Duration(-1)

func (w *network) set(from, to []*node, delay time.Duration) {
	for _, f := range from {
		for _, t := range to {
			w.links.Store(link{f, t}, delay)
		}
	}
}

func (w *network) narrow(from, to []*node, bytesPerSecond int) {
	for _, f := range from {
		for _, t := range to {
			w.pipes.Store(link{f, t}, &pipe{bytesPerSecond: bytesPerSecond})
		}
	}
}

// read takes bytes from a connection no faster than its link carries them, so that the queue is the sender's.
func (w *network) read(l link, in net.Conn, buffer []byte) (int, error) {
	v, narrow := w.pipes.Load(l)
	if !narrow {
		return in.Read(buffer)
	}
	_ = in.(*net.TCPConn).SetReadBuffer(len(buffer))
	n, err := in.Read(buffer[:4<<10])
	p := v.(*pipe)
	p.Lock()
	if earliest := time.Now().Add(-10 * time.Millisecond); p.freeAt.Before(earliest) { // so oversleeping costs nothing
		p.freeAt = earliest
	}
	p.freeAt = p.freeAt.Add(time.Duration(n) * time.Second / time.Duration(p.bytesPerSecond))
	crossed := p.freeAt
	p.Unlock()
	time.Sleep(time.Until(crossed))
	return n, err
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
	w.pipes.Clear()
	w.mtus.Clear()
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
			n, err := w.read(l, in, buffer)
			if err != nil {
				return
			}
			if most, ok := w.mtus.Load(l.from); ok && n > most.(int) { // nothing passes a packet that is lost for good
				_, _ = io.Copy(io.Discard, in)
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
	socket := fmt.Sprintf("socket:[%d]", inodeOf(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)))
	w.looking.Lock() // One look serves all the connections that have come meanwhile. Beside a crowd, one each would take the whole machine.
	defer w.looking.Unlock()
	if n := w.owners[socket]; n != nil || socket == "socket:[0]" {
		return n
	}
	w.owners = map[string]*node{}
	for _, n := range w.nodes() {
		fds, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.pid.Load()))
		for _, fd := range fds {
			name, _ := os.Readlink(fd)
			w.owners[name] = n
		}
	}
	return w.owners[socket]
}

// inodeOf looks one socket up by sock_diag(7), and returns 0 if it has gone. Reading /proc/net/tcp would take seconds
// on a busy machine, and the nodes would be blamed for the wait.
func inodeOf(local, remote *net.TCPAddr) uint32 {
	const requestBytes, inodeAt = 72, 84
	request := make([]byte, requestBytes)
	binary.NativeEndian.PutUint32(request, requestBytes)
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	request[16], request[17] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(request[24:], uint16(local.Port))
	binary.BigEndian.PutUint16(request[26:], uint16(remote.Port))
	copy(request[28:], local.IP.To4())
	copy(request[44:], remote.IP.To4())
	binary.NativeEndian.PutUint64(request[64:], math.MaxUint64) // no cookie

	kernel := os.NewFile(uintptr(must(unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG))), "sock_diag")
	defer kernel.Close()
	must(kernel.Write(request))
	reply := make([]byte, 1024)
	must(kernel.Read(reply))
	if binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return binary.NativeEndian.Uint32(reply[inodeAt:])
}
