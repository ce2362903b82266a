// Package hostile is clients that try to exhaust a node: each sends, as fast as it
// is let, what costs the node the most for the least. None of it fills the store.
package hostile

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// An Attack is one command, sent over and over.
type Attack struct {
	Name string
	// command may use the keys of the target's slot. Its "big" holds 1 MiB.
	command func(t Target) []string
	tokens  bool // each copy gets a new one
	deaf    bool // the replies are not read
	brief   bool // each connection is left after one batch,
	polite  bool // and not reset, so that it seems to wait for its replies
}

const (
	batchBytes = 64 << 10
	blankToken = "00000000-0000-7000-8000-000000000000"
)

// megabyte is made when it is first used, because every node has this package too.
var megabyte = sync.OnceValue(func() string { return strings.Repeat("v", 1<<20) })

func always(args ...string) func(Target) []string { return func(Target) []string { return args } }

func onBig(name string, args ...string) func(Target) []string {
	return func(t Target) []string { return append([]string{name, t.key("big")}, args...) }
}

// LargestReads needs no right to write.
var LargestReads = Attack{Name: "largest-reads", command: func(t Target) []string { return repeat("MGET", 15, t.key("big")) }}

// Crowding is the attacks that need many connections, at once or one after another.
var Crowding = []Attack{
	{Name: "wide-reads", command: wideRead},
	{Name: "unread-wide-reads", command: wideRead, deaf: true},
	{Name: "resets", command: wideRead, deaf: true, brief: true},
	{Name: "desertions", command: wideRead, deaf: true, brief: true, polite: true},
}

func wideRead(t Target) []string { return repeat("MGET", 200, t.key("copied")) }

// Attacks are the rest.
var Attacks = []Attack{
	{Name: "large-expiries", command: onBig("PEXPIRE", "9999999")},
	{Name: "large-retry-records", command: onBig("SET", "x", "NX", "GET", "ONCE", blankToken), tokens: true},
	{Name: "large-reads", command: onBig("GET")},
	{Name: "unread-replies", command: onBig("GET"), deaf: true},
	LargestReads,
	{Name: "widest-reads", command: func(t Target) []string { return repeat("MGET", 4000, t.key("none")) }},
	{Name: "large-writes", command: func(t Target) []string { return []string{"SET", t.key("big"), megabyte()} }},
	{Name: "largest-writes", command: func(t Target) []string { return repeat("MSET", 7, t.key("big"), megabyte()) }},
	{Name: "widest-writes", command: func(t Target) []string { return repeat("MSET", 2000, t.key("small"), "x") }},
	{Name: "widest-comparisons", command: func(t Target) []string {
		return slices.Concat([]string{"MDELIFEQ"}, repeat("4001", 4000, t.key("big")), []string{t.key("none"), megabyte()})
	}},
	{Name: "small-writes", command: func(t Target) []string { return []string{"INCR", t.key("n")} }},
	{Name: "medium-writes", command: func(t Target) []string { return []string{"SET", t.key("medium"), megabyte()[:2<<10]} }},
	{Name: "scans", command: always("SCAN", "0", "COUNT", "1000", "MATCH", "*"+strings.Repeat("?", 254)+"x")},
	{Name: "info", command: always("INFO")},
	{Name: "routes", command: always("CLUSTER", "SHARDS")},
	{Name: "nonsense", command: always("x")},
}

func repeat(first string, times int, words ...string) []string {
	return append([]string{first}, slices.Repeat(words, times)...)
}

// A Target is a node, and the hash tag of a slot that it leads.
type Target struct {
	Dialer    resp.Dialer
	Addr, Tag string
	From      net.IP // if set, the attacker comes from there, and without credentials
}

func (t Target) dial(ctx context.Context) (net.Conn, error) {
	if t.From != nil {
		return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: t.From}}).DialContext(ctx, "tcp", t.Addr)
	}
	conn, err := t.Dialer.Dial(ctx, t.Addr)
	if err != nil {
		return nil, err
	}
	return conn.Conn, nil
}

func (t Target) key(name string) string { return "{" + t.Tag + "}:hostile:" + name }

// Prepare writes the values that most attacks need: the largest, and the largest that a reply copies.
func (t Target) Prepare(ctx context.Context) error {
	conn, err := t.Dialer.Dial(ctx, t.Addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Do(ctx, "MSET", t.key("big"), megabyte(), t.key("copied"), megabyte()[:1<<10])
	return err
}

// Run attacks over so many connections until ctx ends, and returns how many bytes of commands it got out.
// A connection that the node drops is made again.
func (a Attack) Run(ctx context.Context, t Target, connections int) (sentBytes int64) {
	var sent atomic.Int64
	var all sync.WaitGroup
	command := resp.AppendCommand(nil, a.command(t)...)
	copies := max(1, batchBytes/len(command))
	if a.brief {
		connections = min(connections, 16) // at a time: these never wait for the node, so more would only swamp the machine
	}
	for range connections {
		all.Go(func() {
			batch := command
			if copies > 1 {
				batch = bytes.Repeat(command, copies)
			}
			for ctx.Err() == nil {
				conn, err := t.dial(ctx)
				if err != nil {
					return
				}
				if socket, ok := conn.(*net.TCPConn); ok && a.brief && !a.polite {
					socket.SetLinger(0)
				}
				stop := context.AfterFunc(ctx, func() { conn.Close() })
				if !a.deaf {
					all.Go(func() { _, _ = io.Copy(io.Discard, conn) }) // until it is closed
				}
				for n := 0; err == nil; sent.Add(int64(n)) {
					if a.tokens {
						renewTokens(batch, len(command))
					}
					if n, err = conn.Write(batch); a.brief {
						time.Sleep(2 * time.Millisecond) // for the node to begin
						err = io.EOF
					}
				}
				stop()
				conn.Close()
			}
		})
	}
	all.Wait()
	return sent.Load()
}

// renewTokens overwrites the last word of each command. It is cheap, so as not to slow the attacker's own process.
func renewTokens(batch []byte, commandBytes int) {
	now := time.Now().UnixMilli()
	prefix := fmt.Sprintf("%08x-%04x-7000-8000-", now>>16, now&0xffff)
	for command := range slices.Chunk(batch, commandBytes) {
		token := command[commandBytes-len(blankToken+"\r\n"):]
		var random [8]byte
		binary.BigEndian.PutUint64(random[:], rand.Uint64())
		hex.Encode(token[copy(token, prefix):], random[:6])
	}
}
