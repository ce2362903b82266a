package command

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// XGROUP makes, changes and removes consumer groups and their consumers.
func init() {
	register(withSubcommands("xgroup", Write|Dated,
		subcommand{"CREATE key group id|$ [MKSTREAM] [ENTRIESREAD count]", -5, createGroup},
		subcommand{"SETID key group id|$ [ENTRIESREAD count]", -5, rewindGroup},
		subcommand{"DESTROY key group", 4, destroyGroup},
		subcommand{"CREATECONSUMER key group consumer", 5, createConsumer},
		subcommand{"DELCONSUMER key group consumer", 5, deleteConsumer},
	))
}

const errNoStream Failure = "ERR The XGROUP subcommand requires the key to exist. " +
	"Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically."

// existingGroup is for commands that tell no missing key from a missing group. The error ends with the given words.
func (c *Call) existingGroup(key, name []byte, ending string) consumerGroup {
	g, present := c.stream(key).group(name)
	if !present && !c.failed() {
		c.fail(failuref("NOGROUP No such key '%s' or consumer group '%.4096s'%s", key, name, ending))
	}
	return g
}

// groupOfSubcommand returns the group that XGROUP or XINFO names.
func (c *Call) groupOfSubcommand(args [][]byte, noKey Failure) consumerGroup {
	s := c.stream(args[2])
	c.require(s.exists(), noKey)
	g, present := s.group(args[3])
	if !present {
		c.fail(failuref("NOGROUP No such consumer group '%.4096s' for key name '%s'", args[3], args[2]))
	}
	return g
}

// parseGroupOptions is for CREATE and SETID.
func (c *Call) parseGroupOptions(args [][]byte) (read int64, makesStream bool) {
	read = unknownCount
	for o := options(args[5:]); len(o) > 0 && !c.failed(); {
		switch {
		case is(args[1], "create") && o.take("mkstream", 0):
			makesStream = true
		case o.take("entriesread", 1):
			read = int64(c.integer(o.next()))
			c.require(read >= unknownCount, "ERR value for ENTRIESREAD must be positive or -1")
		default:
			c.fail(errSubcommandSyntax(args))
		}
	}
	return read, makesStream
}

func createGroup(c *Call, args [][]byte) error {
	read, makesStream := c.parseGroupOptions(args)
	s := c.stream(args[2])
	c.require(makesStream || s.exists(), errNoStream)
	last := s.lastID()
	if string(args[4]) != "$" {
		last = c.entryID(args[4])
	}
	g, present := s.group(args[3])
	c.require(!present, "BUSYGROUP Consumer Group name already exists")
	s.setHeader(s.header())
	g.setProgress(progress{read, last})
	c.Reply.OK()
	return nil
}

func rewindGroup(c *Call, args [][]byte) error {
	read, _ := c.parseGroupOptions(args)
	g := c.groupOfSubcommand(args, errNoStream)
	last := g.lastID()
	if string(args[4]) != "$" {
		last = c.idOrEnd(args[4], 0)
	}
	g.setProgress(progress{read, last})
	c.Reply.OK()
	return nil
}

func destroyGroup(c *Call, args [][]byte) error {
	s := c.stream(args[2])
	c.require(s.exists(), errNoStream)
	g, present := s.group(args[3])
	if present {
		own := s.rank(slices.Concat(allGroups, g.name))
		s.dropSpans(span{own, own + 1}, s.whole(g.section(consumerTag)), s.whole(g.pending), s.whole(g.section(ownedTag)))
	}
	c.Reply.Flag(present)
	return nil
}

func createConsumer(c *Call, args [][]byte) error {
	g := c.groupOfSubcommand(args, errNoStream)
	_, present := g.get(g.consumerName(args[4]))
	if !present {
		g.see(args[4], false)
	}
	c.Reply.Flag(!present)
	return nil
}

func deleteConsumer(c *Call, args [][]byte) error {
	g := c.groupOfSubcommand(args, errNoStream)
	owned := g.whole(g.ownedBy(args[4]))
	for name := range g.walk(owned, kv.Ascending) {
		g.acknowledge(idAtEnd(name))
	}
	if _, present := g.get(g.consumerName(args[4])); present {
		g.drop(g.consumerName(args[4]))
	}
	c.Reply.Count(owned.len())
	return nil
}
