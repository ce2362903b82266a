package command

import (
	"math"
	"strconv"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// These commands list, acknowledge and take over the entries that consumers have been given.
func init() {
	register(
		Row{Name: "xpending", Arity: -3, Flags: Read | Dated, Keys: oneKey, Run: xpending},
		Row{Name: "xack", Arity: -4, Flags: Write, Keys: oneKey, Run: xack},
		Row{Name: "xclaim", Arity: -6, Flags: Write | Dated, Keys: oneKey, Run: xclaim},
		Row{Name: "xautoclaim", Arity: -6, Flags: Write | Dated, Keys: oneKey, Run: xautoclaim},
	)
}

func xack(c *Call, args [][]byte) error {
	g, present := c.stream(args[1]).group(args[2])
	c.Reply.Count(countIf(args[3:], func(id []byte) bool { return present && g.acknowledge(c.entryID(id)) }))
	return nil
}

func xpending(c *Call, args [][]byte) error {
	o, idleMin := options(args[3:]), 0
	if len(o) == 0 {
		c.existingGroup(args[1], args[2], "").summarize()
		return nil
	}
	c.require(3 <= len(o) && len(o) <= 6, ErrSyntax)
	if o.take("idle", 1) {
		idleMin = c.integer(o.next())
	}
	if len(o) < 3 {
		return ErrSyntax
	}
	count, first, last := c.integer(o[2]), c.firstOfRange(o[0]), c.lastOfRange(o[1])
	g := c.existingGroup(args[1], args[2], "")
	among := g.pending
	if len(o) > 3 {
		among = g.ownedBy(o[3])
	}
	var ids []entryID
	for name := range g.walk(g.between(among, first, last), kv.Ascending) {
		if len(ids) >= count {
			break
		}
		if d, _ := g.delivery(idAtEnd(name)); c.since(d.at) >= idleMin {
			ids = append(ids, idAtEnd(name))
		}
	}
	c.Reply.Array(len(ids))
	for _, id := range ids {
		d, _ := g.delivery(id)
		c.showDelivery(id, d, int64(c.since(d.at)))
	}
	return nil
}

func (c *Call) showDelivery(id entryID, d delivery, time int64) {
	c.Reply.Array(4)
	c.showID(id)
	c.Reply.Bulk(d.consumer)
	c.Reply.Int(time)
	c.Reply.Int(d.count)
}

// summarize is the short form of XPENDING.
func (g consumerGroup) summarize() {
	r, all := g.c.Reply, g.whole(g.pending)
	r.Array(4)
	r.Count(all.len())
	if all.len() == 0 {
		r.Null()
		r.Null()
		r.NullArray()
		return
	}
	g.c.showID(g.edge(all, kv.Ascending))
	g.c.showID(g.edge(all, kv.Descending))
	var owners [][][]byte
	for consumer := range g.consumers() {
		if n := g.whole(g.ownedBy(consumer)).len(); n > 0 {
			owners = append(owners, [][]byte{consumer, strconv.AppendInt(nil, int64(n), 10)})
		}
	}
	r.Array(len(owners))
	for _, owner := range owners {
		r.Bulks(owner)
	}
}

// A claim passes pending entries to a consumer.
type claim struct {
	consumerGroup
	consumer       []byte
	idleMin        int
	at             int64 // This is the time that the new deliveries get.
	count          int64 // If this is not negative, it replaces their counts.
	force, justIDs bool

	claimed, deleted []entryID
}

func (c *Call) newClaim(args [][]byte, name string) *claim {
	idleMin := c.atLeast(math.MinInt, args[4], Failure("ERR Invalid min-idle-time argument for "+name))
	return &claim{consumer: args[3], idleMin: idleMin, at: c.UnixMilli(), count: -1}
}

// try claims an entry if it has been idle for long enough. One that has been deleted ceases to be pending.
func (k *claim) try(id entryID) {
	d, pending := k.delivery(id)
	switch _, present := k.entry(id); {
	case !present && pending:
		k.acknowledge(id)
		k.deleted = append(k.deleted, id)
		return
	case present && !pending && k.force:
		d.count = 1
	case !pending || k.c.since(d.at) < k.idleMin:
		return
	}
	if k.count >= 0 {
		d.count = k.count
	} else if !k.justIDs {
		d.count++
	}
	k.deliver(id, delivery{k.at, d.count, k.consumer})
	k.claimed = append(k.claimed, id)
}

// finish replies with what has been claimed.
func (k *claim) finish() {
	k.see(k.consumer, k.claimed != nil)
	if k.justIDs {
		k.c.showIDs(k.claimed)
	} else {
		k.showEach(k.claimed)
	}
}

func (c *Call) showIDs(ids []entryID) {
	c.Reply.Array(len(ids))
	for _, id := range ids {
		c.showID(id)
	}
}

func xclaim(c *Call, args [][]byte) error {
	g := c.existingGroup(args[1], args[2], "")
	k, o := c.newClaim(args, "XCLAIM"), options(args[5:])
	k.consumerGroup = g
	var ids []entryID
	for ; len(o) > 0; o.next() {
		id, ok := parseID(o[0], 0)
		if !ok {
			break
		}
		ids = append(ids, id)
	}
	last := k.parseOptions(o)
	g.setProgress(progress{g.read, later(g.last, last)})
	for _, id := range ids {
		k.try(id)
	}
	k.finish()
	return nil
}

// parseOptions takes those of XCLAIM, and returns the LASTID.
func (k *claim) parseOptions(o options) (last entryID) {
	c := k.c
	operand := func(of Failure) int64 {
		return int64(c.atLeast(math.MinInt, o.next(), "ERR Invalid "+of+" option argument for XCLAIM"))
	}
	for len(o) > 0 && !c.failed() {
		switch {
		case o.take("force", 0):
			k.force = true
		case o.take("justid", 0):
			k.justIDs = true
		case o.take("idle", 1):
			k.at = c.UnixMilli() - operand("IDLE")
		case o.take("time", 1):
			k.at = operand("TIME")
		case o.take("retrycount", 1):
			k.count = operand("RETRYCOUNT")
		case o.take("lastid", 1):
			last = c.entryID(o.next())
		default:
			c.fail(failuref("ERR Unrecognized XCLAIM option '%.128s'", o[0]))
		}
	}
	if k.at < 0 || k.at > c.UnixMilli() {
		k.at = c.UnixMilli()
	}
	return last
}

func xautoclaim(c *Call, args [][]byte) error {
	const errCount, triesPerCount = "ERR COUNT must be > 0", 10
	k, first, count := c.newClaim(args, "XAUTOCLAIM"), c.firstOfRange(args[5]), 100
	for o := options(args[6:]); len(o) > 0 && !c.failed(); {
		switch {
		case o.take("count", 1):
			count = c.atLeast(1, o.next(), errCount)
			c.require(count <= math.MaxInt/idBytes, errCount)
		case o.take("justid", 0):
			k.justIDs = true
		default:
			c.fail(ErrSyntax)
		}
	}
	k.consumerGroup = c.existingGroup(args[1], args[2], "")
	var next entryID
	tries := count * triesPerCount
	for name := range k.walk(k.between(k.pending, first, lastPossibleID), kv.Ascending) {
		if tries == 0 || len(k.claimed)+len(k.deleted) == count {
			next = idAtEnd(name)
			break
		}
		tries--
		k.try(idAtEnd(name))
	}
	c.Reply.Array(3)
	c.showID(next)
	k.finish()
	c.showIDs(k.deleted)
	return nil
}
