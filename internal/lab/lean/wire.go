package lean

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"time"
	"unsafe"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/resp"
)

// appendCommand words a command on one key.
func (c *conn) appendCommand(out []byte, command *client.Command) []byte {
	key, line := command.Keys[0], c.node.line
	if command.Kind == client.Get {
		return resp.AppendBulk(append(out, "*2\r\n$3\r\nGET\r\n"...), key)
	}
	words := make([]string, 0, 16)
	if line.options.Tokens {
		words = append(words, "FIRST", c.tokens.ticket, "ONCE", key, c.tokens.next())
	}
	switch {
	case command.Kind == client.Eval && c.loaded != command.Script:
		words, c.loaded = append(words, command.Script.Words(command.Keys, command.Args...)...), command.Script
	case command.Kind == client.Eval:
		words = append(append(words, "EVALSHA", command.Script.SHA(), "1", key), command.Args...)
	case command.Kind == client.Del && line.hasDelEx:
		words = append(words, "DELEX", key, "IFEQ", command.Expect)
	case command.Kind == client.Del:
		words = append(words, "DELIFEQ", key, command.Expect)
	case command.If == client.IfAbsent:
		words = append(words, "SET", key, command.Values[0], "NX")
	default:
		words = append(words, "SET", key, command.Values[0], "IFEQ", command.Expect)
	}
	if command.TTL > 0 {
		words = append(words, "PX", borrow(strconv.AppendInt(c.digits[:0], command.TTL.Milliseconds(), 10)))
	}
	return resp.AppendCommand(out, words...)
}

// borrow returns a string that is valid for as long as the bytes stay as they are.
func borrow(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// tokens makes the rising UUIDv7s that a connection's ticket asks for.
type tokens struct {
	ticket string
	last   uint64 // Unix milliseconds, and then 12 bits that count
	text   []byte
}

// next returns a token that is valid until the next call.
func (t *tokens) next() string {
	t.last = max(t.last+1, uint64(time.Now().UnixMilli())<<12)
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], t.last>>12<<16|0x7000|t.last&0xfff)
	binary.BigEndian.PutUint64(id[8:], 1<<63|rand.Uint64()>>2)
	t.text = hex.AppendEncode(t.text[:0], id[:4])
	for _, part := range [...][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		t.text = hex.AppendEncode(append(t.text, '-'), part)
	}
	return borrow(t.text)
}

// A reply is a RESP2 value that is no array. Its text points into the connection's buffer.
type reply struct {
	kind byte // its first on the wire
	null bool
	text []byte
}

// parseReply returns the first reply and its size, which is 0 if it has not all come.
func parseReply(in []byte) (r reply, size int) {
	const lineEnd = len("\r\n")
	size = bytes.IndexByte(in, '\n') + 1
	if size <= lineEnd {
		return r, 0
	}
	r = reply{kind: in[0], text: in[1 : size-lineEnd]}
	if r.kind != '$' {
		return r, size
	}
	length, _ := resp.ParseInt(r.text)
	if length < 0 {
		return reply{kind: r.kind, null: true}, size
	}
	if length > int64(len(in)-size-lineEnd) {
		return r, 0
	}
	r.text = in[size:][:length]
	return r, size + len(r.text) + lineEnd
}

// fits reports whether a reply that is no error has a type that its command can give.
func (r reply) fits(call *client.Call) bool {
	switch call.Kind {
	case client.Get:
		return r.kind == '$'
	case client.Set:
		return r.null || r.kind == '+' && string(r.text) == "OK"
	}
	return r.kind == ':'
}

// fill puts a reply that is no error into its call.
func (r reply) fill(call *client.Call) {
	if call.Kind == client.Get {
		call.Saw = append(call.Saw, client.Value{Data: borrow(r.text), Found: !r.null})
	} else {
		call.Refused = r.null || string(r.text) == "0"
		call.Reply.Int, _ = resp.ParseInt(r.text)
	}
}
