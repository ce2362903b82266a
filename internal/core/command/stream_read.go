package command

import (
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// These commands read what is new in streams, or block until something is.
func init() {
	register(
		Row{Name: "xread", Arity: -4, Flags: Read, FindKeys: streamKeys, Run: xread, blocks: asksToBlock},
		Row{Name: "xreadgroup", Arity: -7, Flags: Write | Dated, FindKeys: streamKeys, Run: xreadgroup, blocks: asksToBlock},
	)
}

// skimRead returns what follows the word STREAMS, and reports whether BLOCK came before it.
func skimRead(args [][]byte) (keysAndIDs [][]byte, blocks bool) {
	for o := options(args[1:]); ; {
		switch {
		case o.take("streams", 1):
			return o, blocks
		case o.take("block", 1):
			o, blocks = o[1:], true
		case o.take("count", 1):
			o = o[1:]
		case o.take("group", 2):
			o = o[2:]
		case !o.take("noack", 0):
			return nil, false
		}
	}
}

func streamKeys(keys, args [][]byte) [][]byte {
	rest, _ := skimRead(args)
	return append(keys, rest[:len(rest)/2]...)
}

func asksToBlock(args [][]byte) bool {
	_, blocks := skimRead(args)
	return blocks
}

type readOptions struct {
	keys, ids       [][]byte
	count           int
	timeout         time.Duration
	grouped, noAck  bool
	group, consumer []byte

	// A reader that gives no COUNT gets what fits, and goes on from the last id. Otherwise a long backlog would shut it out for good.
	room        portion // What is left.
	keyBytesMax int
	kept        []bool // Room is kept for the first new entry of each stream, so that the backlog of one hides no other.
	took        bool   // It has some entry.
}

// parseRead also takes the word that the command has for new entries, which is ">" if it reads for a group.
func (c *Call) parseRead(args [][]byte, newEntries string) (r readOptions) {
	const errOnlyInGroups Failure = " option is only supported by XREADGROUP. You called XREAD instead."
	r.count = math.MaxInt
	for o := options(args[1:]); r.keys == nil && !c.failed(); {
		switch {
		case o.take("block", 1):
			r.timeout = c.timeout(float64(c.atLeast(math.MinInt, o.next(), "ERR timeout is not an integer or out of range")))
		case o.take("count", 1):
			r.count = countOrAll(c.integer(o.next()))
		case o.take("group", 2):
			r.group, r.consumer, r.grouped = o.next(), o.next(), true
			c.require(newEntries == ">", "ERR The GROUP"+errOnlyInGroups)
		case o.take("noack", 0):
			r.noAck = true
			c.require(newEntries == ">", "ERR The NOACK"+errOnlyInGroups)
		case !o.take("streams", 1):
			c.fail(ErrSyntax)
		case len(o)%2 != 0:
			c.fail(failuref("ERR Unbalanced '%s' list of streams: for each stream key an ID or '%s' must be specified.", lower(args[0]), newEntries))
		default:
			r.keys, r.ids = o[:len(o)/2], o[len(o)/2:]
		}
	}
	c.measureRoom(&r)
	return r
}

func countOrAll(count int) int {
	if count <= 0 {
		return math.MaxInt
	}
	return count
}

// A finding is a stream that has something for a reader. Its function replies with that.
type finding struct {
	key  []byte
	show func()
}

func (c *Call) showFindings(all []finding) {
	switch {
	case len(all) == 0:
		c.Reply.NullArray()
	case c.Reply.RESP3:
		c.Reply.Map(len(all))
	default:
		c.Reply.Array(len(all))
	}
	for _, f := range all {
		if !c.Reply.RESP3 {
			c.Reply.Array(2)
		}
		c.Reply.Bulk(f.key)
		f.show()
	}
}

func xread(c *Call, args [][]byte) error {
	r := c.parseRead(args, "$")
	type backlog struct {
		stream
		index   int
		entries span
	}
	var backlogs []backlog
	var positions []entryID
	spare := c.stepsToSpare()
	for i, key := range r.keys {
		var position entryID
		if c.offers(key, kv.Stream) {
			s := c.stream(key)
			position = c.readingPosition(r.ids[i], s.census)
			if entries := s.after(allEntries, position); entries.len() > 0 {
				s.reserveFirst(entries, &r, i)
				backlogs = append(backlogs, backlog{s, i, entries})
			}
		} else {
			position = c.readingPosition(r.ids[i], func() census { return census{} })
		}
		positions = append(positions, position)
	}
	r.room.steps -= spare - c.stepsToSpare() // That is what the searches have cost.
	var found []finding
	for _, b := range backlogs {
		if entries := b.fitting(b.entries, &r, b.index); entries.len() > 0 {
			found = append(found, finding{r.keys[b.index], func() { b.show(entries, kv.Ascending) }})
		}
	}
	c.showFindings(found)
	if found == nil && c.Batch.MayBlock() && !c.failed() {
		c.wantEntries(args, r, positions)
	}
	return nil
}

// readingPosition returns the id after which XREAD begins.
func (c *Call) readingPosition(arg []byte, takeCensus func() census) entryID {
	switch string(arg) {
	case "$":
		return takeCensus().last
	case "+":
		if n := takeCensus(); n.length > 0 {
			return n.last.previous()
		}
		return entryID{}
	case ">":
		c.fail(Failure("ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option."))
	}
	return c.entryID(arg)
}

// wantEntries puts the positions in place of the ids, so that "$" stands for the same one however often the command runs.
func (c *Call) wantEntries(args [][]byte, r readOptions, positions []entryID) {
	pinned := slices.Clone(args[:len(args)-len(positions)])
	for i, position := range positions {
		text := position.appendText(nil)
		pinned = append(pinned, text)
		c.want(r.keys[i], string(text), r.timeout)
	}
	c.pin(pinned)
}

func xreadgroup(c *Call, args [][]byte) error {
	r := c.parseRead(args, ">")
	c.require(r.grouped, "ERR Missing GROUP option for XREADGROUP")
	if r.count == math.MaxInt {
		c.reserveFirsts(&r)
	}
	var found []finding
	for i, key := range r.keys {
		var ids []entryID
		g, position := c.groupToRead(&r, i)
		isNew := position == lastPossibleID
		if isNew {
			ids = g.deliverNew(&r, i)
		} else {
			ids = g.deliverAgain(&r, position)
		}
		g.see(r.consumer, isNew && ids != nil && !r.noAck)
		if ids != nil || !isNew {
			found = append(found, finding{key, func() { g.showEach(ids) }})
		}
	}
	c.showFindings(found)
	if found == nil {
		for _, key := range r.keys {
			c.want(key, wantOfGroup(r.group), r.timeout)
			c.needs(key)
		}
	}
	return nil
}

// groupToRead returns the group of a consumer's i'th stream, and its consumerPosition.
func (c *Call) groupToRead(r *readOptions, i int) (consumerGroup, entryID) {
	return c.existingGroup(r.keys[i], r.group, " in XREADGROUP with GROUP option"), c.consumerPosition(r.ids[i])
}

// reserveFirsts keeps room in the reply for an entry of each stream. Pending ones have it come what may, since to show none says that there are none.
func (c *Call) reserveFirsts(r *readOptions) {
	defer c.measuring()()
	var ofNew []func()
	for i := range r.keys {
		g, position := c.groupToRead(r, i)
		if position != lastPossibleID {
			for name := range g.walk(g.pendingAfter(r.consumer, position, 1), kv.Ascending) {
				fields, _ := g.entry(idAtEnd(name))
				r.take(r.forFirst(r.portionOf(fields, pendingEntry)))
			}
		} else if r.kept != nil {
			ofNew = append(ofNew, func() { g.reserveFirst(g.after(allEntries, g.last), r, i) })
		}
	}
	for _, reserve := range ofNew {
		reserve()
	}
}

func (g consumerGroup) pendingAfter(consumer []byte, position entryID, count int) span {
	return g.after(g.ownedBy(consumer), position).part(0, count, kv.Ascending)
}

// consumerPosition returns the id after which a consumer reads its pending entries. As in Redis, the last possible one asks for new entries.
func (c *Call) consumerPosition(arg []byte) entryID {
	switch string(arg) {
	case ">":
		return lastPossibleID
	case "$", "+":
		c.fail(failuref("ERR The %s ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer "+
			"by specifying a proper ID, or use the > ID to get new messages. The %[1]s ID would just return an empty result set.", arg))
	}
	return c.entryID(arg)
}

// deliverNew gives a consumer entries that the group has yet to read.
func (g consumerGroup) deliverNew(r *readOptions, i int) (ids []entryID) {
	fresh := g.fitting(g.after(allEntries, g.last).part(0, deliveriesMax, kv.Ascending), r, i)
	if fresh.len() == 0 {
		return nil
	}
	n, p := g.census(), g.progress
	for name := range g.walk(fresh, kv.Ascending) {
		id := idAtEnd(name)
		ids, p = append(ids, id), n.advance(p, id)
		if !r.noAck {
			g.deliver(id, delivery{g.c.UnixMilli(), 1, r.consumer})
		}
	}
	if g.setProgress(p); r.noAck {
		g.c.Consume()
	}
	return ids
}

// deliveriesMax keeps a consumer that gives no COUNT within the limit on work. Otherwise a long backlog would shut it out for good.
const deliveriesMax = 4096

// deliverAgain gives a consumer its own pending entries.
func (g consumerGroup) deliverAgain(r *readOptions, position entryID) (ids []entryID) {
	for name := range g.walk(g.pendingAfter(r.consumer, position, r.count), kv.Ascending) {
		id := idAtEnd(name)
		fields, present := g.entry(id)
		if len(ids) > 0 && !r.takes(r.portionOf(fields, pendingEntry)) {
			break
		}
		if ids = append(ids, id); present {
			d, _ := g.delivery(id)
			g.deliver(id, delivery{g.c.UnixMilli(), d.count + 1, r.consumer})
		}
	}
	return ids
}

func (s stream) showEach(ids []entryID) {
	s.c.Reply.Array(len(ids))
	for _, id := range ids {
		fields, _ := s.entry(id)
		s.c.showEntry(id, fields)
	}
}
