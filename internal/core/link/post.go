package link

import (
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// What groups post to each other may be as large as an append. So it waits in a lane of its own, and takes turns with the groups' entries.
const (
	postLane     = placement.GroupID(math.MaxUint16)
	postBytesMax = 16 << 20
	postsMax     = 1 << 14
)

// Post is Send for a consensus.Post. It drops the message if the lane is full, or if it is large and the lane has a copy.
func (l *Link) Post(m *consensus.Message) {
	p, i := parcel{group: postLane, data: m.Append(nil)}, l.lane(postLane)
	if i < 0 {
		l.lanes = append(l.lanes, []parcel{p})
		return
	}
	if lane := l.lanes[i]; len(lane) < postsMax && (len(p.data) <= postBytesMax/postsMax || wantsLarge(lane, p)) {
		l.lanes[i] = append(lane, p)
	}
}

func wantsLarge(lane []parcel, p parcel) bool {
	bytes := len(p.data)
	for _, waiting := range lane {
		if bytes += len(waiting.data); bytes > postBytesMax || slices.Equal(waiting.data, p.data) {
			return false
		}
	}
	return true
}
