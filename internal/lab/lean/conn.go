package lean

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/base/prefetch"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	dialTimeout = time.Second
	redialPause = 100 * time.Millisecond
	silenceMax  = 150 * time.Millisecond // After this, the other nodes are asked who leads, as the Go client does.
	readBytes   = 128 << 10
	callsAhead  = 4 // A call has left the cache by the time of its reply, so it is fetched this far ahead.
)

var (
	errUnasked  = errors.New("a reply came that no request had asked for")
	errReplaced = errors.New("the node fell silent, and others now lead its slots")
)

// A conn is one pipelined connection. It is opened again when it is next needed.
type conn struct {
	node     *node
	waits    bool         // Its calls end only with the answer to the WAIT that follows them.
	socket   *poll.Socket // It is nil while the connection is closed.
	redialAt time.Time
	busy     bool      // It is in the line's list.
	heardAt  time.Time // It last had a reply, or was owed none.
	tokens   tokens
	loaded   *client.Script // Its source has been sent since the connection was opened.

	out, in  []byte
	digits   [20]byte       // for a number in a command
	calls    []*client.Call // in the order sent
	answered int            // So many of those have had their replies.
}

func (c *conn) open() error {
	c.redialAt = time.Now().Add(redialPause)
	options := &c.node.line.options
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	opened, err := options.Access.Dial(ctx, c.node.addr)
	if err != nil {
		return err
	}
	defer opened.Close() // The socket has a descriptor of its own.
	if options.Tokens {
		ticket, err := opened.Do(ctx, "CLIENT", "TICKET")
		if err != nil {
			return err
		}
		c.tokens = tokens{ticket: ticket.Text}
	}
	socket := poll.Wrap(opened.Conn)
	if err := socket.Detach(); err != nil {
		return err
	}
	c.socket, c.loaded = socket, nil
	return nil
}

func (c *conn) queue(call *client.Call) {
	line := c.node.line
	if c.socket == nil && (time.Now().Before(c.redialAt) || c.open() != nil) {
		line.tryElsewhere(call, c.node)
		return
	}
	if !c.busy {
		c.busy, c.heardAt, line.busy = true, time.Now(), append(line.busy, c)
	}
	c.out, c.calls = c.appendCommand(c.out, &call.Command), append(c.calls, call)
}

func (c *conn) send() {
	if c.socket == nil {
		return
	}
	_, err := c.socket.Drain()
	if err == nil && len(c.out) > 0 {
		_, err = c.socket.Write(c.out)
	}
	c.out = c.out[:0]
	if err != nil {
		c.drop(err)
	}
}

// unended returns the calls that are still this connection's.
func (c *conn) unended() []*client.Call {
	if c.waits {
		return c.calls
	}
	return c.calls[c.answered:]
}

func (c *conn) receive(now time.Time) {
	owed := len(c.unended())
	if owed == 0 {
		return
	}
	err := c.read()
	if len(c.unended()) != owed {
		c.heardAt = now
	}
	if err == nil && now.Sub(c.heardAt) > silenceMax && c.node.line.hasBeenReplaced(c.node, now) {
		err, c.redialAt = errReplaced, now.Add(dialTimeout)
	}
	if left := c.unended(); err == nil && len(left) > 0 && now.After(left[0].Deadline) {
		err = context.DeadlineExceeded
	}
	if err != nil {
		c.drop(err)
	} else if !c.waits && 2*c.answered >= len(c.calls) {
		c.calls, c.answered = slices.Delete(c.calls, 0, c.answered), 0
	}
}

// read takes in the replies that the kernel has.
func (c *conn) read() error {
	rest := c.node.line.in
	c.socket.Allow(readBytes)
	n, err := c.socket.Read(rest)
	if err == syscall.EAGAIN {
		return nil
	}
	if rest = rest[:n]; len(c.in) > 0 {
		c.in = append(c.in, rest...)
		rest = c.in
	}
	for err == nil {
		r, size := parseReply(rest)
		if size == 0 {
			break
		}
		rest, err = rest[size:], c.take(r)
	}
	c.in = append(c.in[:0], rest...)
	return err
}

// take gives a reply to the call whose turn it is.
func (c *conn) take(r reply) error {
	if c.answered == len(c.calls) {
		return c.endWait(r)
	}
	call := c.calls[c.answered]
	prefetch.Value(c.calls[min(c.answered+callsAhead, len(c.calls)-1)])
	switch {
	case r.kind == '-' && c.waits:
		c.calls = slices.Delete(c.calls, c.answered, c.answered+1)
		c.node.line.refused(call, string(r.text))
		if len(c.calls) == 0 {
			return errUnasked // Nothing is left to wait for, so begin afresh.
		}
	case r.kind == '-':
		c.answered++
		c.node.line.refused(call, string(r.text))
	case !r.fits(call):
		err := fmt.Errorf("the reply %q %w", r.kind, resp.ErrMisfit)
		c.calls = slices.Delete(c.calls, c.answered, c.answered+1)
		fail(call, client.Unknown, err)
		return err
	default:
		c.answered++
		r.fill(call)
		if !c.waits {
			call.Finished(call)
		}
	}
	return nil
}

// endWait takes the answer to WAIT, which has no time limit, and so comes only once the replicas have the writes.
func (c *conn) endWait(r reply) error {
	if !c.waits || r.kind != ':' {
		return errUnasked
	}
	for _, call := range c.calls {
		call.Finished(call)
	}
	c.calls, c.answered = c.calls[:0], 0
	return nil
}

// drop closes the connection. Its reads are tried again, and its writes end with an unknown outcome.
func (c *conn) drop(cause error) {
	if c.socket != nil {
		c.socket.Release()
	}
	lost := c.unended()
	c.socket, c.out, c.in, c.calls, c.answered = nil, nil, nil, nil, 0
	for _, call := range lost {
		if call.Kind == client.Get {
			c.node.line.tryElsewhere(call, c.node)
		} else {
			fail(call, client.Unknown, cause)
		}
	}
}
