package command

import (
	"iter"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// A consumerGroup shares out a stream's entries among its consumers, and keeps each delivery until it is acknowledged.
type consumerGroup struct {
	stream
	name []byte
	progress
	pending section
}

// progress is how far a group has read.
type progress struct {
	read int64 // This counts the entries up to the last, or is unknownCount.
	last entryID
}

const unknownCount = -1

func (s stream) groupWith(name, value []byte) consumerGroup {
	g := consumerGroup{stream: s, name: name, pending: wire.AppendBytes(section{pendingTag}, name)}
	if len(value) > 0 {
		g.progress = progress{int64At(value, 0), idAtEnd(value)}
	}
	return g
}

func (s stream) group(name []byte) (_ consumerGroup, present bool) {
	value, present := s.get(slices.Concat(allGroups, name))
	return s.groupWith(name, value), present
}

func (s stream) groups() iter.Seq[consumerGroup] {
	return func(yield func(consumerGroup) bool) {
		for name, value := range s.walk(s.whole(allGroups), kv.Ascending) {
			if !s.c.spend(keepSteps, 0) || !yield(s.groupWith(name[len(allGroups):], value)) {
				return
			}
		}
	}
}

const errNameSize Failure = "ERR the name of a group or a consumer may be at most 4 KiB"

// setProgress makes the group if there is none.
func (g consumerGroup) setProgress(p progress) {
	g.c.require(len(g.name) <= kv.KeyBytesMax, errNameSize)
	g.update(slices.Concat(allGroups, g.name), p.last.encode(g.c.encodeInts(p.read)))
}

// section returns the group's elements of one kind.
func (g consumerGroup) section(tag byte) section { return wire.AppendBytes(section{tag}, g.name) }

// ownedBy returns the ids that are pending at one consumer.
func (g consumerGroup) ownedBy(consumer []byte) section {
	return wire.AppendBytes(g.section(ownedTag), consumer)
}

// A delivery is an entry that a consumer has been given, and has yet to acknowledge.
type delivery struct {
	at, count int64
	consumer  []byte
}

func decodeDelivery(b []byte) delivery { return delivery{int64At(b, 0), int64At(b, 1), b[16:]} }

func (g consumerGroup) delivery(id entryID) (_ delivery, pending bool) {
	value, pending := g.get(g.nameOf(g.pending, id))
	if !pending {
		return delivery{}, false
	}
	return decodeDelivery(value), true
}

// deliver makes an entry pending, in place of any earlier delivery.
func (g consumerGroup) deliver(id entryID, d delivery) {
	if old, pending := g.delivery(id); !pending || string(old.consumer) != string(d.consumer) {
		if pending {
			g.acknowledge(id)
		}
		g.put(g.nameOf(g.ownedBy(d.consumer), id), nil)
	}
	g.update(g.nameOf(g.pending, id), append(g.c.encodeInts(d.at, d.count), d.consumer...))
}

// acknowledge reports whether the entry was pending.
func (g consumerGroup) acknowledge(id entryID) bool {
	d, pending := g.delivery(id)
	if pending {
		g.drop(g.nameOf(g.pending, id))
		g.drop(g.nameOf(g.ownedBy(d.consumer), id))
	}
	return pending
}

// An activity says when a consumer last asked for entries, and when it last got any. Both are Unix milliseconds.
type activity struct{ seenAt, servedAt int64 }

const neverServed = -1

func decodeActivity(b []byte) activity { return activity{int64At(b, 0), int64At(b, 1)} }

func (g consumerGroup) consumerName(consumer []byte) []byte {
	return append(g.section(consumerTag), consumer...)
}

// see notes a consumer's request, and makes the consumer if there is none.
func (g consumerGroup) see(consumer []byte, served bool) {
	g.c.require(len(consumer) <= kv.KeyBytesMax, errNameSize)
	name, a := g.consumerName(consumer), activity{g.c.UnixMilli(), neverServed}
	if served {
		a.servedAt = a.seenAt
	} else if value, present := g.get(name); present {
		a.servedAt = decodeActivity(value).servedAt
	}
	g.update(name, g.c.encodeInts(a.seenAt, a.servedAt))
}

func (g consumerGroup) countConsumers() int { return g.whole(g.section(consumerTag)).len() }

func (g consumerGroup) consumers() iter.Seq2[[]byte, activity] {
	return func(yield func([]byte, activity) bool) {
		all := g.section(consumerTag)
		for name, value := range g.walk(g.whole(all), kv.Ascending) {
			if !yield(name[len(all):], decodeActivity(value)) {
				return
			}
		}
	}
}

// since returns the milliseconds since a Unix time, which another leader's clock may have put in the future.
func (c *Call) since(unixMilli int64) int {
	c.needTime()
	return int(max(0, c.UnixMilli()-unixMilli))
}
