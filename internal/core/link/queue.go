package link

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

const paddingHorizons = 3 // enough for the window to open

// The queue is bounded by the number of groups. Each has one letter of a kind,
// and a lane of consecutive appends, which its leader sends only so far ahead of their acknowledgements.
type queue struct {
	letters []letter
	lanes   [][]parcel // none is empty

	padding   int // bytes
	padsUntil time.Duration
}

// A letter is any message but an append. A newer one on the same subject takes its place.
type letter struct {
	subject
	data []byte
}

type subject struct {
	group  placement.GroupID
	to     membership.ID
	kind   consensus.Kind
	reject bool
}

// A parcel is an append.
type parcel struct {
	group       placement.GroupID
	to          membership.ID
	term        uint64
	after, last uint64 // the indexes between which its entries lie
	checksum    uint32 // once it is being cut
	data        []byte
	sent        int // bytes, in pieces
}

func (p *parcel) empty() bool { return p.last == p.after }

// cut returns the next piece.
func (p *parcel) cut(bytesMax int) piece {
	if p.sent == 0 {
		p.checksum = wire.Checksum(0, p.data)
	}
	next := piece{p.group, uint64(p.checksum), uint64(p.sent), uint64(len(p.data)), p.data[p.sent:min(len(p.data), p.sent+bytesMax)]}
	p.sent += len(next.data)
	return next
}

func (q *queue) lane(group placement.GroupID) int {
	return slices.IndexFunc(q.lanes, func(lane []parcel) bool { return lane[0].group == group })
}

func (q *queue) keep(m *consensus.Message, data []byte) {
	if m.Kind == consensus.Append {
		q.keepParcel(parcel{group: m.Group, to: m.To, term: m.Term, after: m.Index, last: m.Index + uint64(len(m.Entries)), data: data})
		return
	}
	about := subject{m.Group, m.To, m.Kind, m.Reject}
	if i := slices.IndexFunc(q.letters, func(l letter) bool { return l.subject == about }); i >= 0 {
		q.letters[i].data = data
	} else {
		q.letters = append(q.letters, letter{about, data})
	}
}

func (q *queue) keepParcel(p parcel) {
	i := q.lane(p.group)
	if i < 0 {
		q.lanes = append(q.lanes, []parcel{p})
		return
	}
	lane := q.lanes[i]
	first, last := &lane[0], &lane[len(lane)-1]
	switch same := p.term == last.term && p.to == last.to; {
	case same && p.after == last.last && last.empty():
		*last = p
	case same && p.after == last.last:
		q.lanes[i] = append(lane, p)
	case same && p.after == first.after: // a probe, which the leader repeats until it is answered
	default: // the leader has gone back
		q.lanes[i] = []parcel{p}
	}
}

func (q *queue) takeLetter() []byte {
	data := q.letters[0].data
	q.letters[0], q.letters = letter{}, q.letters[1:]
	return data
}

// Acknowledged drops what the peer says that it has: a probe may have been repeated while its answer was on the way.
func (q *queue) Acknowledged(reply *consensus.Message) {
	q.discard(reply.Group, func(p parcel) bool {
		return p.to == reply.From && p.term == reply.Term && !p.empty() && p.last <= reply.Index
	})
}

// Deposed drops what would keep the peer loyal to a leadership that has ended.
func (q *queue) Deposed(group placement.GroupID) {
	q.discard(group, func(parcel) bool { return true })
	q.letters = slices.DeleteFunc(q.letters, func(l letter) bool { return l.group == group && l.kind == consensus.Heartbeat })
}

func (q *queue) discard(group placement.GroupID, matches func(parcel) bool) {
	if i := q.lane(group); i >= 0 {
		if q.lanes[i] = slices.DeleteFunc(q.lanes[i], matches); len(q.lanes[i]) == 0 {
			q.lanes = slices.Delete(q.lanes, i, i+1)
		}
	}
}

// Clear drops all that waits.
func (q *queue) Clear() { q.letters, q.lanes, q.padding = nil, nil, 0 }
