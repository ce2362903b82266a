package bench

import (
	"bytes"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/harrowgate/tappet/internal/resp"
)

var errSpareReply = fmt.Errorf("a reply that no request had asked for %w", resp.ErrMisfit)

// A countedConn ends before a reply that is one too many. At such a reply rueidis panics, on a goroutine of its own.
type countedConn struct {
	net.Conn
	requests, replies values
	owed              atomic.Int64
	ended             bool
	hadSpare          *atomic.Bool
}

func (c *countedConn) Write(b []byte) (int, error) {
	c.requests.pass(b, func(resp.Kind) bool {
		c.owed.Add(1)
		return true
	})
	return c.Conn.Write(b)
}

func (c *countedConn) Read(b []byte) (int, error) {
	if c.ended {
		return 0, errSpareReply
	}
	n, err := c.Conn.Read(b)
	if due := c.replies.pass(b[:n], func(kind resp.Kind) bool { return kind == resp.Push || c.owed.Add(-1) >= 0 }); due < n {
		c.ended = true
		c.hadSpare.Store(true)
		return due, errSpareReply
	}
	return n, err
}

// values finds where each value of RESP begins, in a stream that comes in pieces.
type values struct {
	header []byte // It is the start of a line that has not ended.
	items  int64  // So many are left of the present value.
	skip   int64  // So many bytes are left of a string.
}

// pass returns how many bytes come before the first value that is not admitted.
func (v *values) pass(b []byte, admits func(resp.Kind) bool) (n int) {
	const headerBytesMax = 32 // A longer line has no length in it.
	for n < len(b) {
		if v.skip > 0 {
			skipped := min(v.skip, int64(len(b)-n))
			n, v.skip = n+int(skipped), v.skip-skipped
			continue
		}
		if v.items == 0 {
			if !admits(resp.Kind(b[n])) {
				return n
			}
			v.items = 1
		}
		end := bytes.IndexByte(b[n:], '\n') + 1
		isWhole := end > 0
		if !isWhole {
			end = len(b) - n
		}
		v.header = append(v.header, b[n:n+min(end, headerBytesMax-len(v.header))]...)
		if n += end; isWhole {
			v.endLine()
		}
	}
	return n
}

func (v *values) endLine() {
	v.items--
	if length, ok := resp.ParseInt(bytes.TrimSpace(v.header[1:])); ok && length >= 0 {
		switch v.header[0] {
		case '$', '=', '!':
			v.skip = length + 2
		case '*', '~', '>':
			v.items += length
		case '%':
			v.items += 2 * length
		case '|': // Attributes come before their value.
			v.items += 2*length + 1
		}
	}
	v.header = v.header[:0]
}
