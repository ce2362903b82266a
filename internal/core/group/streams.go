package group

import (
	"hash/maphash"
	"math/bits"

	"github.com/harrowgate/tappet/internal/base/prefetch"
)

type streamID uint64

// Streams has the open streams of any number of Pipelines on one thread, so that an idle connection holds no memory for them.
// The zero value is ready.
//
// Most requests open a stream and close it again. Go's map took a fifth of a busy thread for that, since it
// never shrinks after a burst, and so falls out of the cache. This is a chained hash table that does shrink.
type Streams struct {
	chains []*stream
	open   int
	spare  []*stream
}

const (
	chainsMin       = 16
	spareStreamsMax = 16 << 10
)

// streamFactor is secret, so that no client can pick streams of one chain. No answer depends on it.
var streamFactor = maphash.String(maphash.MakeSeed(), "streams") | 1

// Len returns the number of open streams.
func (all *Streams) Len() int { return all.open }

// linkTo returns the link that leads to a stream, or else the one at the end of its chain.
func (all *Streams) linkTo(id streamID) **stream {
	hash := uint64(id) * streamFactor
	chain, _ := bits.Mul64((hash^hash>>32)*streamFactor, uint64(len(all.chains)))
	link := &all.chains[chain]
	for *link != nil && (*link).id != id {
		link = &(*link).next
	}
	return link
}

// join is for the link at the end of a chain.
func (s *stream) join(link **stream) { *link, s.link = s, link }

// unlink reads nothing of the chain, which has usually left the cache by the time of the reply.
func (s *stream) unlink() {
	if *s.link = s.next; s.next != nil {
		s.next.link = s.link
	}
	s.link, s.next = nil, nil
}

func (all *Streams) of(req *Request) *stream {
	if 2*all.open >= len(all.chains) {
		all.rehash()
	}
	id := streamID(req.Session<<16 | uint64(req.Slot))
	link := all.linkTo(id)
	if *link == nil {
		s := all.takeSpare()
		s.id = id
		s.join(link)
		all.open++
	}
	return *link
}

func (all *Streams) takeSpare() *stream {
	last := len(all.spare) - 1
	if last < 0 {
		return &stream{store: new(storeHalf)}
	}
	prefetch.Value(all.spare[max(0, last-warmAhead)])
	s := all.spare[last]
	all.spare = all.spare[:last]
	return s
}

func (all *Streams) close(s *stream) {
	s.unlink()
	if s.sender.barredAt != 0 { // Otherwise the store has left nothing in its half.
		*s.store = storeHalf{}
	}
	s.sender = senderHalf{}
	if len(all.spare) < spareStreamsMax {
		all.spare = append(all.spare, s)
	}
	all.open--
	if 32*(all.open+chainsMin) < len(all.chains) {
		all.rehash()
	}
}

// Leave takes the streams of a pipeline that has no requests out of its Streams, so that it can go to another thread.
func (p *Pipeline) Leave() {
	for _, s := range p.told {
		s.unlink()
		p.Streams.open--
	}
	p.Streams = nil
}

// Enter gives a pipeline its Streams, at first or after Leave.
func (p *Pipeline) Enter(all *Streams) {
	p.Streams = all
	for _, s := range p.told {
		if 2*all.open >= len(all.chains) {
			all.rehash()
		}
		s.join(all.linkTo(s.id))
		all.open++
	}
}

// rehash leaves four chains for each stream.
func (all *Streams) rehash() {
	old := all.chains
	all.chains = make([]*stream, max(chainsMin, 4*all.open))
	for _, rest := range old {
		for rest != nil {
			s := rest
			rest, s.next = s.next, nil
			s.join(all.linkTo(s.id))
		}
	}
}
