package client

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/google/uuid"

	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/wire"
)

// A request is one command in RESP, built without allocating once it has grown.
type request struct {
	words   int
	body    []byte
	tokenAt int // where in the body a write's token goes
	// For a resp.Batch, these say where its commands begin, and the time that follows them if there is one.
	commandsAt, elapsedAt int
	asReader              bool // See reader.go. A reset keeps it.
}

func (r *request) reset() { *r = request{body: r.body[:0], asReader: r.asReader} }

func (r *request) word(words ...string) {
	for _, w := range words {
		r.words++
		r.body = resp.AppendBulk(r.body, w)
	}
}

func (r *request) bytes(word []byte) {
	r.words++
	r.body = resp.AppendBulk(r.body, word)
}

func (r *request) number(n int64) {
	var digits [20]byte
	r.word(string(strconv.AppendInt(digits[:0], n, 10)))
}

const tokenTextBytes = 36

func (r *request) leaveRoomForToken() {
	const blank = "00000000-0000-0000-0000-000000000000"
	r.word(blank)
	r.tokenAt = len(r.body) - len(blank+"\r\n")
}

// setToken writes in place, where id.String would allocate.
func (r *request) setToken(id uuid.UUID) {
	text := r.body[r.tokenAt:]
	for _, part := range [][]byte{id[:4], id[4:6], id[6:8], id[8:10], id[10:]} {
		text = text[hex.Encode(text, part)+len("-"):]
	}
}

// ErrTooLarge is the cause of a call whose command is larger than a node accepts.
var ErrTooLarge = errors.New("a command may have at most 131072 words and 8 MiB: send fewer keys at a time")

// fits reports whether a node would read the request with so many more words and bytes.
func (r *request) fits(words, bytes int) bool {
	var header [24]byte
	words += r.words
	return words <= resp.ArgumentsMax && len(resp.AppendArray(header[:0], words))+len(r.body)+bytes <= resp.CommandBytesMax
}

// appendFirstTo marks the write as its token's first attempt, on the connection that has the ticket.
func (r *request) appendFirstTo(b []byte, ticket string) []byte {
	return append(resp.AppendBulk(resp.AppendBulk(resp.AppendArray(b, 2+r.words), "FIRST"), ticket), r.body...)
}

func (r *request) appendTo(b []byte) []byte { return append(resp.AppendArray(b, r.words), r.body...) }

// A reply is one value of RESP2, or of the version in which batches are answered.
type reply struct {
	kind   byte // its first on the wire
	null   bool
	number int64
	text   string
	items  []reply
	flat   *typed.Values // See readFlat.
	outbox resp.Outbox   // It came just before the reply.
}

const (
	replyLengthMax = 1 << 29 // bytes of a string, or items of an array
	replyDepthMax  = 16
)

// read replaces r with the next reply, reusing its memory.
func (r *reply) read(from *bufio.Reader, depth int) error {
	if depth > replyDepthMax {
		return errors.New("not a Tappet node: its answer is nested too deeply")
	}
	err := r.readHead(from)
	if err == nil {
		err = r.readText(from)
	}
	for i := int64(0); err == nil && i < r.children(); i++ {
		r.items = append(r.items, reply{})
		err = r.items[i].read(from, depth+1)
	}
	return err
}

// readFlat is like read, but puts the whole reply into r.flat, where a short item takes only a few bytes.
func (r *reply) readFlat(from *bufio.Reader) error {
	flat := new(typed.Values)
	for due := int64(1); due > 0; due-- {
		if text, ok := takeBulk(from); ok {
			resp.MakeRoom(flat, len(text))
			flat.Bulk(text)
			continue
		}
		if err := r.readHead(from); err != nil {
			return err
		}
		if err := r.readInto(flat, from); err != nil {
			return err
		}
		due += r.children()
	}
	*r = reply{kind: '*', flat: flat}
	return nil
}

// readInto appends the item whose head has been read.
func (r *reply) readInto(flat *typed.Values, from *bufio.Reader) error {
	if r.kind != '$' || r.null {
		err := r.readText(from)
		resp.MakeRoom(flat, len(r.text))
		r.appendTo(flat)
		return err
	}
	length := int(r.number)
	resp.MakeRoom(flat, length)
	n, err := io.ReadFull(from, flat.BlankBulk(length))
	if err == nil {
		_, err = from.Discard(length - n + len("\r\n"))
	}
	return err
}

// beginsLongString reports whether the buffer begins with the head of a string of 100,000 bytes or more.
func beginsLongString(from *bufio.Reader) bool {
	buffered, _ := from.Peek(from.Buffered())
	return bytes.IndexByte(buffered, '\r') >= len("$100000") && buffered[0] == '$'
}

// takeBulk takes the next item if it is a string that lies whole in the buffer. Its bytes are valid until the next read.
func takeBulk(from *bufio.Reader) (text []byte, ok bool) {
	buffered, _ := from.Peek(from.Buffered())
	start := bytes.IndexByte(buffered, '\n') + 1
	if start < len("$0\r\n") || buffered[0] != '$' {
		return nil, false
	}
	length, ok := resp.ParseInt(buffered[1 : start-2])
	if !ok || length < 0 || length > int64(len(buffered)-start-2) {
		return nil, false
	}
	_, _ = from.Discard(start + int(length) + 2) // cannot fail: they are in the buffer
	return buffered[start:][:length], true
}

func hasItems(kind byte) bool { return kind == '*' || kind == '~' || kind == '%' }

// children returns how many items follow the reply's head, not counting their own.
func (r *reply) children() int64 {
	switch {
	case r.null || !hasItems(r.kind):
		return 0
	case r.kind == '%':
		return 2 * r.number
	}
	return r.number
}

// readHead reads a reply's first line.
func (r *reply) readHead(from *bufio.Reader) error {
	line, err := from.ReadSlice('\n')
	if err != nil {
		return err
	}
	if len(line) < 3 {
		return notRESP(line)
	}
	clear(r.items) // or their strings would stay alive
	*r = reply{kind: line[0], items: r.items[:0]}
	rest := line[1 : len(line)-2]
	switch r.kind {
	case '+', '-', ',', '(':
		r.text = "OK" // The commonest needs no memory.
		if string(rest) != r.text {
			r.text = string(rest)
		}
		return nil
	case '_':
		r.null = true
		return nil
	case '#':
		r.number = int64(wire.Bit(string(rest) == "t"))
		return nil
	}
	if r.number, err = strconv.ParseInt(string(rest), 10, 64); err != nil {
		return notRESP(line)
	}
	switch {
	case r.kind == ':':
	case strings.IndexByte("$!=?&*~%", r.kind) < 0 || r.number > replyLengthMax:
		return notRESP(line)
	case r.number < 0:
		r.null = true
	}
	return nil
}

// readText reads the string that follows that line, if one does.
func (r *reply) readText(from *bufio.Reader) (err error) {
	if !r.null && (r.kind == '$' || r.kind == '!' || r.kind == '=' || r.kind == '?' || r.kind == resp.OutboxKind) {
		r.text, err = readString(from, int(r.number))
	}
	return err
}

// endsConnection reports whether these are a node's last words. They answer no attempt: a copy of the next may have run just before.
func (r *reply) endsConnection() bool {
	return r.kind == '-' && (strings.HasPrefix(r.text, "NOAUTH") || strings.HasPrefix(r.text, resp.Closing))
}

// tellsOfAnElection picks out the errors of a group whose leader is changing, or that has stopped.
func tellsOfAnElection(text string) bool {
	refusal := typed.RefusalOf(text)
	return refusal == typed.Moved || refusal == typed.Unavailable || strings.HasPrefix(text, typed.Uncertain)
}

// refusal is for the answer to a question of the client's own.
func (r *reply) refusal() error {
	switch code, _, _ := strings.Cut(r.text, " "); code {
	case "NOAUTH", "NOPERM", "WRONGPASS":
		return fmt.Errorf("%w: %s", ErrDenied, r.text)
	case "READONLY":
		return fmt.Errorf("%w: %s", errNotNamed, r.text)
	}
	return errors.New(r.text)
}

func readString(from *bufio.Reader, length int) (string, error) {
	var text strings.Builder
	text.Grow(min(length, 1<<20))
	for text.Len() < length {
		part, err := from.Peek(min(length-text.Len(), from.Size()))
		if err != nil {
			return "", err
		}
		text.Write(part)
		_, _ = from.Discard(len(part)) // cannot fail: they are in the buffer
	}
	_, err := from.Discard(len("\r\n"))
	return text.String(), err
}

func notRESP(line []byte) error { return fmt.Errorf("not a Tappet node: it answered %.40q", line) }
