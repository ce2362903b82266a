package front

import (
	"bytes"
	"maps"
	"slices"

	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// A subscriber that is this far behind is closed, as in Redis. So is the one that is furthest behind when all parcels together pass their pool.
	backlogBytesMax = 32 << 20
	parcelPoolBytes = 96 << 20
	replyBehindMax  = 8 << 20 // Replies wait while the backlog is longer than this.
	parcelBytes     = 64      // This is what one takes besides its text.

	errBehind = "it has subscribed, and does not read its messages as fast as they come"
)

// A parcel is text that waits to be written. All the subscribers of a message share one, so fan-out copies nothing.
type parcel struct {
	text    []byte
	holders int
	isReply bool
}

// A backlog is what a subscriber has yet to be sent. While there is one, its replies go through it too.
type backlog struct {
	parcels []*parcel
	sent    int // So much of the first has been written.
	// later has the messages that wait for a reply: one that is partly written, or that of the command which may have published them.
	later  []*parcel
	behind int // These are the bytes of both lists.
}

func (p *parcel) bytes() int { return parcelBytes + cap(p.text) }

func (s *subscriber) heldBytes() int { return s.bytes + 8*(cap(s.parcels)+cap(s.later)) }

func (c *conn) hasBacklog() bool { return c.subscriber != nil && len(c.subscriber.parcels) > 0 }

// broadcast sends messages of one topic to all its connections.
func (l *loop) broadcast(t *topic, messages ...resp.Message) {
	var byVersion [resp.Exact + 1]*parcel
	for c := range t.conns {
		if c.phase != serving { // It has left before its UNSUBSCRIBE was confirmed.
			continue
		}
		s, k, version := c.subscriber, c.head, c.version
		if s.listens {
			version = resp.Exact
		}
		if byVersion[version] == nil {
			text := l.out[:0]
			for _, m := range messages {
				text = version.AppendMessage(text, m)
			}
			byVersion[version] = &parcel{text: bytes.Clone(text)}
		}
		if len(s.later) > 0 || k != nil && (k.unshown.More() || k.mayPublish()) {
			c.queueParcel(&s.later, byVersion[version])
		} else {
			c.queueParcel(&s.parcels, byVersion[version])
		}
		if s.behind > backlogBytesMax {
			c.dropBehind()
		}
	}
	l.shedParcels()
}

func (l *loop) shedParcels() {
	for l.parcelBytes > l.parcelBytesMax {
		slices.MaxFunc(slices.Collect(maps.Keys(l.conns)), func(a, b *conn) int { return a.behind() - b.behind() }).dropBehind()
	}
}

func (c *conn) behind() int {
	if c.subscriber == nil {
		return 0
	}
	return c.subscriber.behind
}

// dropSubscriber ends a connection that is to miss messages. If it has written, it first gets the
// replies that it is owed, since its client would write again, or lose an item that it has popped.
func (c *conn) dropSubscriber(why string) {
	if c.loop.warn(c, why); c.sentWrite && c.phase == serving {
		c.finish()
	} else {
		c.close()
	}
}

// dropBehind frees the messages that a subscriber has yet to be sent. Called again, it frees its replies too.
func (c *conn) dropBehind() {
	c.dropSubscriber(errBehind)
	var owed []*parcel
	for i, p := range c.subscriber.parcels {
		if p.isReply || i == 0 && c.subscriber.sent > 0 {
			owed = append(owed, p)
		} else {
			c.releaseParcel(p)
		}
	}
	c.subscriber.parcels = owed
}

func (c *conn) queueParcel(list *[]*parcel, p *parcel) {
	if p.holders++; p.holders == 1 {
		c.loop.parcelBytes += p.bytes()
	}
	c.subscriber.behind += p.bytes()
	grows := len(*list) == cap(*list)
	if *list = append(*list, p); grows || len(*list) == 1 { // Its go counts the list's memory.
		c.loop.enqueue(c)
	}
}

func (c *conn) releaseParcel(p *parcel) {
	if p.holders--; p.holders == 0 {
		c.loop.parcelBytes -= p.bytes()
	}
	c.subscriber.behind -= p.bytes()
}

// queueReplies puts replies behind the messages that have come so far. It keeps the slice.
func (c *conn) queueReplies(text []byte) {
	if c.phase != closed && len(text) > 0 {
		c.queueParcel(&c.subscriber.parcels, &parcel{text: text, isReply: true})
	}
}

// writeReplies is the end of conn.reply.
func (c *conn) writeReplies(out []byte) (err error) {
	if c.hasBacklog() {
		c.queueReplies(bytes.Clone(out))
	} else if len(out) > 0 {
		err = c.write(out)
	}
	if s := c.subscriber; s != nil && len(s.later) > 0 && (c.head == nil || !c.head.unshown.More()) {
		s.parcels, s.later = append(s.parcels, s.later...), nil
	}
	return err
}

// canPush leaves parcels where they are until the client reads, since there they are no copies.
func (c *conn) canPush() bool { return c.hasBacklog() && len(c.socket.Unsent()) == 0 }

// pushBytesMax bounds what each of many subscribers can leave in its socket's buffer.
const pushBytesMax = 32 << 10

// pushBacklog writes one go's worth.
func (c *conn) pushBacklog() error {
	if !c.canPush() {
		return nil
	}
	s, out := c.subscriber, c.loop.out[:0]
	for len(s.parcels) > 0 && len(out) < pushBytesMax {
		p := s.parcels[0]
		piece := p.text[s.sent:min(len(p.text), s.sent+pushBytesMax-len(out))]
		if out, s.sent = append(out, piece...), s.sent+len(piece); s.sent == len(p.text) {
			c.releaseParcel(p)
			s.parcels[0], s.parcels, s.sent = nil, s.parcels[1:], 0
		}
	}
	if len(s.parcels) == 0 {
		s.parcels = nil
	}
	return c.write(out)
}

// dropBacklog is for a connection that is closing.
func (c *conn) dropBacklog() {
	if s := c.subscriber; s != nil {
		c.dropParcels(&s.parcels)
		c.dropParcels(&s.later)
	}
}

func (c *conn) dropParcels(list *[]*parcel) {
	for _, p := range *list {
		c.releaseParcel(p)
	}
	*list = nil
}

// A delivery is messages from a Listener, which reads no more from that leader until they have been taken.
type delivery struct {
	audience *audience
	messages []resp.Message
	taken    chan struct{}
}

// A recipient is an audience as its Listener sees it.
type recipient struct {
	loop     *loop
	audience *audience
}

func (r recipient) Deliver(messages []resp.Message) (taken <-chan struct{}) {
	l, d := r.loop, &delivery{r.audience, messages, make(chan struct{})}
	l.soon(func() { l.deliveries = append(l.deliveries, d) })
	return d.taken
}

// Interrupt closes the confirmed subscribers of some topics, since that is how a client of Redis learns that it has missed messages.
func (r recipient) Interrupt(topics []resp.Topic) {
	r.loop.soon(func() {
		for _, name := range topics {
			if t := r.audience.topics[name]; t != nil {
				for c := range t.conns {
					if c.phase == serving {
						c.dropSubscriber("it has subscribed, and may have missed a message")
					}
				}
			}
		}
	})
}

// deliver passes on what the Listeners have brought, for at most a turn's time.
func (l *loop) deliver() {
	if len(l.deliveries) == 0 {
		return
	}
	for end := l.spent() + turnTimeMax; len(l.deliveries) > 0; {
		if l.spent() >= end {
			l.poller.Wake()
			return
		}
		d := l.deliveries[0]
		name := d.messages[0].Topic
		run := slices.IndexFunc(d.messages, func(m resp.Message) bool { return m.Topic != name })
		if run < 0 {
			run = len(d.messages)
		}
		if t := d.audience.topics[name]; t != nil {
			l.broadcast(t, d.messages[:run]...)
		}
		if d.messages = d.messages[run:]; len(d.messages) == 0 {
			close(d.taken)
			l.deliveries = slices.Delete(l.deliveries, 0, 1)
		}
	}
}
