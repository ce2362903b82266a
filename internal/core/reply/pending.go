package reply

import (
	"encoding/binary"
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// Forever stands for a timeout of zero. Times can be added to it without overflow.
const Forever = 100 * 365 * 24 * time.Hour

// A NextTry is what a Pending item holds.
type NextTry struct {
	Left     time.Duration // So much of the command's timeout is left.
	Commands []byte        // If there are any, they replace those of the batch.
}

// Item returns the Pending item.
func (n NextTry) Item() Item {
	return Item{Kind: Pending, Bytes: append(binary.AppendUvarint(nil, uint64(n.Left)), n.Commands...)}
}

// ParseNextTry takes the bytes of a Pending item.
func ParseNextTry(b []byte) NextTry {
	d := wire.NewDecoder(b)
	return NextTry{Left: time.Duration(d.Uint()), Commands: d.Rest()}
}
