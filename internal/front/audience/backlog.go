package audience

import (
	"bytes"
	"maps"
	"slices"

	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/listen"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// BacklogBytesMax is how far behind a subscriber may be before it is closed, as in Redis.
	BacklogBytesMax = 32 << 20
	parcelBytes     = 64 // This is what one takes besides its text.

	errBehind = "it has subscribed, and does not read its messages as fast as they come"
)

// A parcel is text that waits to be written. All the subscribers of a message share one, so fan-out copies nothing.
type parcel struct {
	text    []byte
	holders int
	isReply bool
}

func (p *parcel) bytes() int { return parcelBytes + cap(p.text) }

// A backlog is what a subscriber has yet to be sent. While there is one, its replies go through it too.
type backlog struct {
	parcels []*parcel
	sent    int // So much of the first has been written.
	// later has the messages that wait for a reply: one that is partly written, or that of the command which may have published them.
	later  []*parcel
	behind int // These are the bytes of both lists.
}

// HasBacklog reports whether there is something to write. A nil subscriber has none.
func (s *Subscriber) HasBacklog() bool { return s != nil && len(s.parcels) > 0 }

// Behind returns how many bytes wait to be written.
func (s *Subscriber) Behind() int {
	if s == nil {
		return 0
	}
	return s.behind
}

// broadcast sends the same messages to many.
func (r *Room) broadcast(to map[*Subscriber]struct{}, messages ...pubsub.Message) {
	var byVersion [resp.Exact + 1]*parcel
	for s := range to {
		if s.ended { // It has left before its UNSUBSCRIBE was confirmed.
			continue
		}
		version, owesReply := s.outlet()
		if byVersion[version] == nil {
			byVersion[version] = &parcel{text: bytes.Clone(r.encode(version, messages))}
		}
		s.send(byVersion[version], owesReply)
	}
	r.Shed()
}

func (r *Room) encode(version resp.Version, messages []pubsub.Message) []byte {
	const keptBytesMax = 2 << 20
	text := listen.AppendMessages(r.text[:0], version, messages...)
	if cap(text) <= keptBytesMax {
		r.text = text
	}
	return text
}

func (s *Subscriber) outlet() (_ resp.Version, owesReply bool) {
	version, owesReply := s.conn.Outlet()
	if s.listens {
		version = resp.Exact
	}
	return version, owesReply
}

func (s *Subscriber) send(p *parcel, owesReply bool) {
	if len(s.later) > 0 || owesReply {
		s.queue(&s.later, p)
	} else {
		s.queue(&s.parcels, p)
	}
	if s.behind > BacklogBytesMax {
		s.DropAsBehind()
	}
}

// Shed closes subscribers until their backlogs fit the pool.
func (r *Room) Shed() {
	for r.ParcelBytes > r.ParcelBytesMax {
		slices.MaxFunc(slices.Collect(maps.Keys(r.everyone)), func(a, b *Subscriber) int { return a.behind - b.behind }).DropAsBehind()
	}
}

// DropAsBehind ends the connection, and frees the messages that it has yet to be sent. Called again, it frees its replies too.
func (s *Subscriber) DropAsBehind() {
	s.conn.Drop(errBehind)
	var owed []*parcel
	for i, p := range s.parcels {
		if p.isReply || i == 0 && s.sent > 0 {
			owed = append(owed, p)
		} else {
			s.release(p)
		}
	}
	s.parcels = owed
}

func (s *Subscriber) queue(list *[]*parcel, p *parcel) {
	if p.holders++; p.holders == 1 {
		s.room.ParcelBytes += p.bytes()
	}
	s.behind += p.bytes()
	grows := len(*list) == cap(*list)
	if *list = append(*list, p); grows || len(*list) == 1 { // The connection then counts the list's memory.
		s.conn.Wake()
	}
}

func (s *Subscriber) release(p *parcel) {
	if p.holders--; p.holders == 0 {
		s.room.ParcelBytes -= p.bytes()
	}
	s.behind -= p.bytes()
}

func (s *Subscriber) releaseAll(list *[]*parcel) {
	for _, p := range *list {
		s.release(p)
	}
	*list = nil
}

// QueueReplies puts replies behind the messages that have come so far. It keeps the slice.
func (s *Subscriber) QueueReplies(text []byte) {
	if !s.closed && len(text) > 0 {
		s.queue(&s.parcels, &parcel{text: text, isReply: true})
	}
}

// Replied lets the messages go that have waited for a reply.
func (s *Subscriber) Replied() {
	if s != nil && len(s.later) > 0 {
		s.parcels, s.later = append(s.parcels, s.later...), nil
	}
}

// Take appends the head of the backlog, until out has so many bytes.
func (s *Subscriber) Take(out []byte, bytesMax int) []byte {
	for len(s.parcels) > 0 && len(out) < bytesMax {
		p := s.parcels[0]
		piece := p.text[s.sent:min(len(p.text), s.sent+bytesMax-len(out))]
		if out, s.sent = append(out, piece...), s.sent+len(piece); s.sent == len(p.text) {
			s.release(p)
			s.parcels[0], s.parcels, s.sent = nil, s.parcels[1:], 0
		}
	}
	if len(s.parcels) == 0 {
		s.parcels = nil
	}
	return out
}
