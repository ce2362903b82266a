package dispatch

import (
	"bufio"
	"bytes"
	"cmp"
	"sync/atomic"

	"github.com/harrowgate/tappet/internal/resp"
)

// carriedSeal has the highest mark of any batch's reply. Each later batch takes that along, so
// no cut of the archive has a write without those that were answered before it. See C6 of spec/marks.md.
type carriedSeal struct{ latest atomic.Pointer[resp.Seal] }

func (c *carriedSeal) get() resp.Seal {
	if s := c.latest.Load(); s != nil {
		return *s
	}
	return ""
}

// read takes the line that may follow a reply's number.
func (c *carriedSeal) read(from *bufio.Reader) error {
	if kind, err := from.Peek(1); err != nil || kind[0] != resp.SealPrefix[0] {
		return err
	}
	line, err := from.ReadSlice('\n')
	if err != nil {
		return err
	}
	text, isSeal := bytes.CutPrefix(bytes.TrimSuffix(line, []byte("\r\n")), []byte(resp.SealPrefix))
	if !isSeal {
		return notRESP(line)
	}
	for seal := resp.Seal(text); ; {
		if old := c.latest.Load(); !seal.Replaces(*cmp.Or(old, new(resp.Seal))) || c.latest.CompareAndSwap(old, &seal) {
			return nil
		}
	}
}
