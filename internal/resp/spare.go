package resp

import (
	"math/bits"
	"sync"
	"weak"

	"github.com/harrowgate/tappet/internal/core/reply"
)

// A forwarder reads a long reply whole, even if it must then refuse it. On many cores, new buffers for those would pile up faster than
// the collector frees them. So they are used again. The spare ones are held weakly, and are thus never more than garbage.

const (
	spareBytesMin   = 64 << 10
	spareBuffersMax = 64 // of each size
)

var spare struct {
	sync.Mutex
	bySize [bits.UintSize][]weak.Pointer[[]byte] // Those at place i have at least 1<<i bytes.
}

// MakeRoom prepares a batch's reply for an item with a string of so many bytes. Its earlier items must not have been read yet.
func MakeRoom(values *reply.Values, bytes int) {
	if need := values.Outgrows(bytes); need >= spareBytesMin {
		keepSpare(values.MoveTo(takeSpare(need)))
	}
}

// DropReply empties the batch's reply. Another may then overwrite its items.
func (b *Batch) DropReply() {
	if b.Reply.HeldBytes() >= spareBytesMin {
		b.Reply.Cut(reply.Mark{})
		keepSpare(b.Reply.MoveTo(nil))
	}
	b.Reply.Reset()
}

func takeSpare(bytes int) []byte {
	size := bits.Len(uint(bytes - 1))
	var buffer *[]byte
	spare.Lock()
	for list := &spare.bySize[size]; buffer == nil && len(*list) > 0; *list = (*list)[:len(*list)-1] {
		buffer = (*list)[len(*list)-1].Value()
	}
	spare.Unlock()
	if buffer == nil {
		return make([]byte, 0, 1<<size)
	}
	return *buffer
}

func keepSpare(buffer []byte) {
	if cap(buffer) >= spareBytesMin {
		size := bits.Len(uint(cap(buffer))) - 1
		spare.Lock()
		defer spare.Unlock()
		list := append(spare.bySize[size], weak.Make(new(buffer)))
		spare.bySize[size] = list[max(0, len(list)-spareBuffersMax):]
	}
}
