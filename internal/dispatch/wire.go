package dispatch

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Request is one command in RESP, built without allocating once it has grown.
type Request struct {
	words   int
	body    []byte
	tokenAt int // where in the body a write's token goes
	// For a resp.Batch, these say where its commands begin, and the time that follows them if there is one.
	commandsAt, elapsedAt int
	asReader              bool // See reader.go. A reset keeps it.

	seal resp.Seal // It goes with a number.
}

func (r *Request) Reset() { *r = Request{body: r.body[:0], asReader: r.asReader} }

func (r *Request) Word(words ...string) {
	for _, w := range words {
		r.words++
		r.body = resp.AppendBulk(r.body, w)
	}
}

func (r *Request) bytes(word []byte) {
	r.words++
	r.body = resp.AppendBulk(r.body, word)
}

func (r *Request) Number(n int64) {
	var digits [20]byte
	r.Word(string(strconv.AppendInt(digits[:0], n, 10)))
}

const tokenTextBytes = 36

func (r *Request) LeaveRoomForToken() {
	const blank = "00000000-0000-0000-0000-000000000000"
	r.Word(blank)
	r.tokenAt = len(r.body) - len(blank+"\r\n")
}

// setToken writes in place, where id.String would allocate.
func (r *Request) setToken(id uuid.UUID) {
	text := r.body[r.tokenAt:]
	for _, part := range [][]byte{id[:4], id[4:6], id[6:8], id[8:10], id[10:]} {
		text = text[hex.Encode(text, part)+len("-"):]
	}
}

// ErrTooLarge is the cause of a call whose command is larger than a node accepts.
var ErrTooLarge = errors.New("a command may have at most 131072 words and 8 MiB: send fewer keys at a time")

// fits reports whether a node would read the request with so many more words and bytes.
func (r *Request) fits(words, bytes int) bool {
	var header [24]byte
	words += r.words
	return words <= resp.ArgumentsMax && len(resp.AppendArray(header[:0], words))+len(r.body)+bytes <= resp.CommandBytesMax
}

// appendTo appends one attempt. A ticket marks it as its token's first, on the connection that has that ticket. A number other than 0 lets its reply pass others.
func (r *Request) appendTo(b []byte, ticket string, number int64) []byte {
	b = resp.AppendArray(b, r.words+2*int(wire.Bit(ticket != ""))+int(wire.Bit(number != 0)))
	if ticket != "" {
		b = resp.AppendBulk(resp.AppendBulk(b, "FIRST"), ticket)
	}
	if b = append(b, r.body...); number != 0 {
		word := strconv.AppendInt(append(make([]byte, 0, 64), resp.NumberKind), number, 10)
		if r.seal != "" {
			word = append(append(word, ' '), r.seal...)
		}
		b = resp.AppendBulk(b, word)
	}
	return b
}

// readNumber reads the line that says which attempt the next reply is for. It returns 0 if there is none.
func readNumber(from *bufio.Reader) (int64, error) {
	if kind, err := from.Peek(1); err != nil || kind[0] != resp.NumberKind {
		return 0, err
	}
	line, err := from.ReadSlice('\n')
	if err != nil {
		return 0, err
	}
	number, ok := resp.ParseInt(bytes.TrimSuffix(line[1:], []byte("\r\n")))
	if !ok || number <= 0 {
		return 0, notRESP(line)
	}
	return number, nil
}

// A Reply is one value of RESP2, or of the version in which batches are answered.
type Reply struct {
	kind   byte // its first on the wire
	null   bool
	number int64
	text   string
	items  []Reply
	flat   *typed.Values // See readFlat.
	outbox resp.Outbox   // It came just before the reply.
}

const (
	replyLengthMax = 1 << 29 // bytes of a string, or items of an array
	replyDepthMax  = 16
)

// read replaces r with the next reply, reusing its memory.
func (r *Reply) read(from *bufio.Reader, depth int) error {
	if depth > replyDepthMax {
		return errors.New("not a Tappet node: its answer is nested too deeply")
	}
	err := r.readHead(from)
	if err == nil {
		err = r.readText(from)
	}
	for i := int64(0); err == nil && i < r.children(); i++ {
		r.items = append(r.items, Reply{})
		err = r.items[i].read(from, depth+1)
	}
	return err
}

// readFlat is like read, but puts the whole reply into the given place, where a short item takes only a few bytes.
func (r *Reply) readFlat(from *bufio.Reader, flat *typed.Values) error {
	flat.Reset()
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
	*r = Reply{kind: '*', flat: flat}
	return nil
}

// readInto appends the item whose head has been read.
func (r *Reply) readInto(flat *typed.Values, from *bufio.Reader) error {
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
func (r *Reply) children() int64 {
	switch {
	case r.null || !hasItems(r.kind):
		return 0
	case r.kind == '%':
		return 2 * r.number
	}
	return r.number
}

// readHead reads a reply's first line.
func (r *Reply) readHead(from *bufio.Reader) error {
	line, err := from.ReadSlice('\n')
	if err != nil {
		return err
	}
	if len(line) < 3 {
		return notRESP(line)
	}
	clear(r.items) // or their strings would stay alive
	*r = Reply{kind: line[0], items: r.items[:0]}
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
func (r *Reply) readText(from *bufio.Reader) (err error) {
	if !r.null && (r.kind == '$' || r.kind == '!' || r.kind == '=' || r.kind == '?' || r.kind == resp.OutboxKind) {
		r.text, err = readString(from, int(r.number))
	}
	return err
}

// endsConnection reports whether these are a node's last words. They answer no attempt: a copy of the next may have run just before.
func (r *Reply) endsConnection() bool {
	return r.kind == '-' && (strings.HasPrefix(r.text, "NOAUTH") || strings.HasPrefix(r.text, resp.Closing))
}

// tellsOfAnElection picks out the errors of a group whose leader is changing, or that has stopped.
func tellsOfAnElection(text string) bool {
	refusal := typed.RefusalOf(text)
	return refusal == typed.Moved || refusal == typed.Unavailable || strings.HasPrefix(text, typed.Uncertain)
}

// refusal is for the answer to a question of the client's own.
func (r *Reply) refusal() error {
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

// Batch appends a resp.Batch.
func (r *Request) Batch(key string, mode resp.BatchMode, label string, commands []byte) {
	if r.asReader {
		mode |= resp.AsReader
	}
	r.Word("BATCH", key)
	word := strconv.AppendInt(make([]byte, 0, 160), int64(mode), 10)
	if label != "" {
		word = append(append(word, ' '), label...)
	}
	r.bytes(word)
	r.commandsAt = len(r.body)
	r.bytes(commands)
}

// dropLast removes the last word, which begins at the given place.
func (r *Request) dropLast(at int) { r.words, r.body = r.words-1, r.body[:at] }

func (r *Request) dropElapsed() {
	if r.elapsedAt > 0 {
		r.dropLast(r.elapsedAt)
		r.elapsedAt = 0
	}
}

func (r *Request) replaceCommands(commands []byte) {
	r.dropElapsed()
	r.dropLast(r.commandsAt)
	r.bytes(commands)
}

func (r *Request) setElapsed(d time.Duration) {
	r.dropElapsed()
	r.elapsedAt = len(r.body)
	r.Number(d.Microseconds())
}

// These are for a Payload. Kind is the reply's first byte on the wire.

func (r *Reply) Kind() byte     { return r.kind }
func (r *Reply) IsNull() bool   { return r.null }
func (r *Reply) Int() int64     { return r.number }
func (r *Reply) Text() string   { return r.text }
func (r *Reply) Items() []Reply { return r.items }
