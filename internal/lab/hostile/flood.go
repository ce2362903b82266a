package hostile

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Flood is an attack that needs no password.
type Flood struct {
	Name        string
	Port        Port
	connections int
	text        string
	inside      bool // TLS, if the port has it
	repeated    bool
	deaf        bool
	brief       bool // it resets each connection at once
}

// A Port is one of a node's three.
type Port int

const (
	ClientPort Port = iota
	PeerPort
	HTTPPort
)

// These shake hands, and leave.
var (
	Handshakes     = Flood{Name: "handshakes", Port: ClientPort, connections: 1000, inside: true, repeated: true, text: "QUIT\r\n"}
	PeerHandshakes = Flood{Name: "peer-handshakes", Port: PeerPort, connections: 2000, inside: true, text: "\x00\x00\x00\x02{}"}
)

// Floods are all that there are.
var Floods = []Flood{
	Handshakes,
	PeerHandshakes,
	{Name: "half-hellos", Port: ClientPort, connections: 8000, text: halfHello(64000)},
	{Name: "blank-lines", Port: ClientPort, connections: 1000, inside: true, repeated: true, text: "\n"},
	{Name: "guesses", Port: ClientPort, connections: 64, inside: true, repeated: true, text: "AUTH a b\r\n"},
	{Name: "resets", Port: ClientPort, connections: 16, brief: true},
	{Name: "silence", Port: PeerPort, connections: 4000},
	{Name: "short-half-hellos", Port: PeerPort, connections: 2000, text: halfHello(30000)},
	{Name: "readiness", Port: HTTPPort, connections: 16, repeated: true, text: get("/readyz")},
	{Name: "metrics", Port: HTTPPort, connections: 256, repeated: true, text: get("/metrics")},
	{Name: "unread-metrics", Port: HTTPPort, connections: 4, repeated: true, deaf: true, text: get("/metrics")},
	{Name: "endless-headers", Port: HTTPPort, connections: 2000, text: "GET / HTTP/1.1\r\n" + shortHeaders(4000)},
}

func get(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: x\r\n\r\n" }

// halfHello is so many bytes of a TLS handshake message that is announced as longer.
func halfHello(size int) string {
	var records []byte
	for part := range slices.Chunk(append([]byte{1, 0, 0xff, 0}, make([]byte, size)...), 16000) {
		records = append(append(records, 22, 3, 1, byte(len(part)>>8), byte(len(part))), part...)
	}
	return string(records)
}

func shortHeaders(count int) string {
	var headers strings.Builder
	for i := range count {
		fmt.Fprintf(&headers, "%x:\n", i)
	}
	return headers.String()
}

// Run floods a node on loopback until ctx ends, from an address that honest clients do not use.
// A connection that the node drops is made again. It is an error if none could be made.
func (f Flood) Run(ctx context.Context, node placement.Addrs, secure bool) error {
	var made atomic.Int64
	var refusal atomic.Pointer[error]
	var all sync.WaitGroup
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 66)}}
	addr := []string{ClientPort: node.Client, PeerPort: node.Peer, HTTPPort: node.HTTP}[f.Port]
	batch := []byte(f.text)
	if f.repeated {
		batch = bytes.Repeat(batch, batchBytes/len(batch))
	}
	for range f.connections {
		all.Go(func() {
			for ctx.Err() == nil {
				conn, err := dialer.DialContext(ctx, "tcp", addr)
				if err != nil {
					refusal.CompareAndSwap(nil, &err)
					pause.For(ctx, 20*time.Millisecond)
					continue
				}
				made.Add(1)
				conn.(*net.TCPConn).SetLinger(0) // or the ports run out
				stop := context.AfterFunc(ctx, func() { conn.Close() })
				if f.inside && secure {
					f.send(tls.Client(conn, &tls.Config{InsecureSkipVerify: true}), batch)
				} else {
					f.send(conn, batch)
				}
				stop()
				conn.Close()
			}
		})
	}
	all.Wait()
	if made.Load() > 0 {
		return nil
	}
	return fmt.Errorf("the flood made no connection: %w", *cmp.Or(refusal.Load(), new(ctx.Err())))
}

// send returns once the connection is to be closed.
func (f Flood) send(conn net.Conn, batch []byte) {
	if f.brief {
		return
	}
	_, err := conn.Write(batch)
	if !f.repeated {
		_, _ = io.Copy(io.Discard, conn)
		return
	}
	if !f.deaf {
		go io.Copy(io.Discard, conn)
	}
	for err == nil {
		_, err = conn.Write(batch)
	}
}
