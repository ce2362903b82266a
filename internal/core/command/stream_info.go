package command

import "github.com/harrowgate/tappet/internal/core/kv"

// XINFO describes a stream, its groups and their consumers.
func init() {
	register(withSubcommands("xinfo", Read,
		subcommand{"STREAM key [FULL [COUNT count]]", -3, describeStream},
		subcommand{"GROUPS key", 3, describeGroups},
		subcommand{"CONSUMERS key group", 4, describeConsumers},
		subcommand{"FEED key", 3, describeFeed},
	))
}

// field adds the name of a map's next value, and returns the call for adding that.
func (c *Call) field(name string) *Call {
	c.Reply.Bulk([]byte(name))
	return c
}

func (c *Call) showIfKnown(n int64, known bool) {
	if known {
		c.Reply.Int(n)
	} else {
		c.Reply.Null()
	}
}

func describeFeed(c *Call, args [][]byte) error {
	declared := c.Declarations()
	at := declared.Find(args[2])
	if at < 0 {
		return errNoSuchKey
	}
	c.Reply.Map(1)
	c.field("prefix").Reply.Bulk(declared.Feeds[at].Prefix)
	return nil
}

func describeStream(c *Call, args [][]byte) error {
	s, o, count := c.stream(args[2]), options(args[3:]), 10
	c.require(s.exists(), errNoSuchKey)
	full := o.take("full", 0)
	if full && len(o) == 2 && o.take("count", 1) {
		if n := c.integer(o.next()); n >= 0 {
			count = countOrAll(n)
		}
	}
	switch {
	case len(o) > 0:
		return errSubcommandSyntax(args)
	case full:
		s.describeFully(count)
	default:
		s.describeBriefly()
	}
	return nil
}

// beginDescription starts a map that is to have so many more fields. Clients require those about Redis's radix tree.
func (c *Call) beginDescription(n census, more int) {
	blocks := (n.length + blockEntries - 1) / blockEntries
	c.Reply.Map(7 + more)
	c.field("length").Reply.Int(n.length)
	c.field("radix-tree-keys").Reply.Int(blocks)
	c.field("radix-tree-nodes").Reply.Int(blocks + 1)
	c.field("last-generated-id").showID(n.last)
	c.field("max-deleted-entry-id").showID(n.lastDeleted)
	c.field("entries-added").Reply.Int(n.added)
	c.field("recorded-first-entry-id").showID(n.first)
}

func (s stream) describeBriefly() {
	c := s.c
	c.beginDescription(s.census(), 3)
	c.field("groups").Reply.Count(s.whole(allGroups).len())
	for i, name := range [...]string{"first-entry", "last-entry"} {
		id := s.edge(s.entries(), descendingIf(i == 1))
		if fields, present := s.entry(id); present {
			c.field(name).showEntry(id, fields)
		} else {
			c.field(name).Reply.Null()
		}
	}
}

// describeFully shows at most count items of each list of entries.
func (s stream) describeFully(count int) {
	c, n := s.c, s.census()
	c.beginDescription(n, 2)
	c.field("entries")
	s.show(s.entries().part(0, count, kv.Ascending), kv.Ascending)
	c.field("groups").Reply.Array(s.whole(allGroups).len())
	for g := range s.groups() {
		c.Reply.Map(7)
		c.field("name").Reply.Bulk(g.name)
		c.describeProgress(n, g.progress)
		g.describePending(g.pending, count, func(id entryID, d delivery) { c.showDelivery(id, d, d.at) })
		c.field("consumers").Reply.Array(g.countConsumers())
		for consumer, a := range g.consumers() {
			c.Reply.Map(5)
			c.field("name").Reply.Bulk(consumer)
			c.field("seen-time").Reply.Int(a.seenAt)
			c.field("active-time").Reply.Int(a.servedAt)
			g.describePending(g.ownedBy(consumer), count, c.showOwnDelivery)
		}
	}
}

func (c *Call) showOwnDelivery(id entryID, d delivery) {
	c.Reply.Array(3)
	c.showID(id)
	c.Reply.Int(d.at)
	c.Reply.Int(d.count)
}

// describeProgress adds three fields.
func (c *Call) describeProgress(n census, p progress) {
	c.field("last-delivered-id").showID(p.last)
	c.field("entries-read").showIfKnown(p.read, p.read != unknownCount)
	c.field("lag").showIfKnown(n.lag(p))
}

// describePending adds two fields.
func (g consumerGroup) describePending(among section, count int, show func(entryID, delivery)) {
	all := g.whole(among)
	shown := all.part(0, count, kv.Ascending)
	g.c.field("pel-count").Reply.Count(all.len())
	g.c.field("pending").Reply.Array(shown.len())
	for name := range g.walk(shown, kv.Ascending) {
		d, _ := g.delivery(idAtEnd(name))
		show(idAtEnd(name), d)
	}
}

func describeGroups(c *Call, args [][]byte) error {
	s := c.stream(args[2])
	c.require(s.exists(), errNoSuchKey)
	n := s.census()
	c.Reply.Array(s.whole(allGroups).len())
	for g := range s.groups() {
		c.Reply.Map(6)
		c.field("name").Reply.Bulk(g.name)
		c.field("consumers").Reply.Count(g.countConsumers())
		c.field("pending").Reply.Count(g.whole(g.pending).len())
		c.describeProgress(n, g.progress)
	}
	return nil
}

func describeConsumers(c *Call, args [][]byte) error {
	g := c.groupOfSubcommand(args, errNoSuchKey)
	c.Reply.Array(g.countConsumers())
	for consumer, a := range g.consumers() {
		inactive := neverServed
		if a.servedAt != neverServed {
			inactive = c.since(a.servedAt)
		}
		c.Reply.Map(4)
		c.field("name").Reply.Bulk(consumer)
		c.field("pending").Reply.Count(g.whole(g.ownedBy(consumer)).len())
		c.field("idle").Reply.Count(c.since(a.seenAt))
		c.field("inactive").Reply.Count(inactive)
	}
	return nil
}
