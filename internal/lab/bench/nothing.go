package bench

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/resp"
)

// Nothing is five listeners in this process that answer Tappet's client at once and keep nothing.
// What a run against it reports is the cost of the generator, the client and the loopback network.
// It lasts until ctx ends.
func Nothing(ctx context.Context, valueBytes int) (*Target, error) {
	const nodes = 5
	target := &Target{Connect: Driver(resp.Dialer{}), Usage: func(context.Context) map[string]lab.Usage { return nil }}
	v := &void{slots: resp.AppendArray(nil, nodes), value: resp.AppendBulk(nil, bytes.Repeat([]byte("0"), valueBytes))}
	var listeners []net.Listener
	for i := range int64(nodes) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		listeners = append(listeners, listener)
		target.Addrs = append(target.Addrs, listener.Addr().String())
		v.slots = resp.AppendInt(resp.AppendArray(v.slots, 3), i*placement.Slots/nodes)
		v.slots = resp.AppendInt(v.slots, (i+1)*placement.Slots/nodes-1)
		v.slots = resp.AppendBulk(resp.AppendArray(v.slots, 2), "127.0.0.1")
		v.slots = resp.AppendInt(v.slots, int64(listener.Addr().(*net.TCPAddr).Port))
	}
	for _, listener := range listeners {
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go v.serve(conn)
			}
		}()
	}
	return target, nil
}

const nodeIDDigits = 40

// void holds the replies, ready made.
type void struct{ slots, value []byte }

func (v *void) serve(conn net.Conn) {
	defer conn.Close()
	var in, out []byte
	var args [][]byte
	for {
		in = slices.Grow(in, 4096)
		n, err := conn.Read(in[len(in):cap(in)])
		if err != nil {
			return
		}
		in = in[:len(in)+n]
		rest := in
		for out = out[:0]; ; rest = rest[n:] {
			if args, n, err = resp.ParseCommand(rest, args); err != nil {
				return
			} else if n == 0 {
				break
			}
			out = v.answer(out, args)
		}
		in = append(in[:0], rest...)
		if _, err := conn.Write(out); err != nil {
			return
		}
	}
}

func (v *void) answer(out []byte, args [][]byte) []byte {
	if len(args) == 0 {
		return out
	}
	switch string(args[0]) {
	case "CLUSTER":
		if string(args[len(args)-1]) == "MYID" {
			return resp.AppendBulk(out, strings.Repeat("0", nodeIDDigits))
		}
		return append(out, v.slots...)
	case "MGET":
		out = resp.AppendArray(out, len(args)-1)
		fallthrough
	case "GET":
		for range args[1:] {
			out = append(out, v.value...)
		}
		return out
	}
	if slices.ContainsFunc(args, func(word []byte) bool { return string(word) == "SET" }) { // It may be inside ONCE.
		return append(out, "+OK\r\n"...)
	}
	return resp.AppendInt(out, 1)
}
