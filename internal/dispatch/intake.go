package dispatch

import (
	"io"

	typed "github.com/harrowgate/tappet/internal/core/reply"
)

// A forwarder has dozens of links to each node, and reads a whole reply before it knows whether its client has room for that.
// So only a few of a node's links may hold a long reply at one time. The rest leave theirs with the node, which has limits of its own.

const (
	longReplyBytesMin = 256 << 10
	longRepliesMax    = 4
)

// An intake lies between a connection and its buffer.
type intake struct {
	source io.Reader
	turns  chan struct{} // If this is set, the present reply needs a place in it once it is long.
	bytes  int           // So many have been read for that reply.
	holds  bool

	flat typed.Values // The reply to a batch is read into this.
}

func (in *intake) Read(p []byte) (int, error) {
	if in.turns != nil && !in.holds && in.bytes >= longReplyBytesMin {
		in.turns <- struct{}{}
		in.holds = true
	}
	n, err := in.source.Read(p)
	in.bytes += n
	return n, err
}

// endReply is for when a reply has been passed on, or has broken off.
func (in *intake) endReply() {
	if in.holds {
		<-in.turns
	}
	in.turns, in.bytes, in.holds = nil, 0, false
}
