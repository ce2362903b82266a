package front

import (
	"slices"
	"sync"

	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/front/budget"
)

// A reply cannot be taken back, so enough slow readers could keep the whole pool of replies for as long as they liked. They are left alone
// until some client is refused for want of it. Then the largest lose their connections, and for a while their new ones must leave half of the pool free.
const (
	// A connection lags if, at its pace over so many ticks, it would need more than patienceTicks to read the replies that it holds.
	paceTicks = 2
	// A laggard is remembered for so many ticks, or it would only connect again and take as much.
	laggardTicks = 600
	laggardsMax  = 16 << 10
)

// laggards are the slow readers that a server remembers.
type laggards struct {
	mu        sync.Mutex
	ticksLeft map[origin]int

	found    [LoopsMax][]laggard // by each loop, in its latest tick
	reported loopSet             // since the last choice
	refusals int                 // This is budget.Address.RepliesWanted, as of that.
}

// A laggard is a connection that may be hung up on.
type laggard struct {
	conn   *conn
	loop   *loop
	origin origin
	bytes  int
	isDone bool // It has no command under way, so hanging up frees those bytes at once.
}

func (ls *laggards) add(from origin) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if len(ls.ticksLeft) < laggardsMax {
		ls.ticksLeft[from] = laggardTicks
	}
}

func (ls *laggards) has(from origin) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.ticksLeft[from] > 0
}

func (ls *laggards) tick() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for from := range ls.ticksLeft {
		if ls.ticksLeft[from]--; ls.ticksLeft[from] == 0 {
			delete(ls.ticksLeft, from)
		}
	}
}

// readingPace is how a connection has got on with a backlog of replies.
type readingPace struct {
	ticks, bytes int
	lags         bool
}

// noteRefusal is for a client that would have held so many bytes of replies. Any goroutine may call it.
func (s *Server) noteRefusal(clientBytes int) {
	if clientBytes <= reply.BytesMax {
		s.memory.WantReplies()
	}
}

func (c *conn) checkPace() {
	if len(c.socket.Unsent()) == 0 || c.replies.Pooled() <= 0 {
		c.pace = readingPace{}
	} else if c.pace.ticks++; c.pace.ticks > paceTicks { // The first tick only starts the count.
		c.pace = readingPace{ticks: 1, lags: c.pace.bytes*(patienceTicks/paceTicks) < c.replies.Pooled()}
	}
}

// shedLaggards runs in each tick.
func (l *loop) shedLaggards() {
	var found []laggard
	for c := range l.conns {
		if c.replies.OnProbation.Load() {
			c.checkProbation()
		}
		if c.checkPace(); c.pace.lags && !c.owesItem() {
			found = append(found, laggard{c, l, c.origin, c.replies.Pooled(), !c.hasCallUnderWay()})
		}
	}
	free := l.server.memory.FreeReplyBytes()
	for _, each := range l.server.laggards.report(l, found) {
		if free >= budget.ReplyBytes/2 {
			return
		}
		if l.server.laggards.add(each.origin); each.isDone {
			free += each.bytes
		}
		each.loop.soon(func() {
			if each.loop.conns[each.conn] && !each.conn.owesItem() {
				each.conn.hangUp()
			}
		})
	}
}

// report takes a loop's laggards. Once every loop has reported, it returns those of all, the largest first, if a client has been refused meanwhile.
func (ls *laggards) report(l *loop, found []laggard) (all []laggard) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.found[l.index], ls.reported[l.index] = found, true; slices.Contains(ls.reported[:len(l.server.loops)], false) {
		return nil
	}
	if refusals := l.server.memory.RepliesWanted(); refusals != ls.refusals {
		ls.refusals, all = refusals, slices.Concat(ls.found[:]...)
	}
	ls.found, ls.reported = [LoopsMax][]laggard{}, loopSet{}
	slices.SortFunc(all, func(a, b laggard) int { return b.bytes - a.bytes })
	return all
}

func (c *conn) hasCallUnderWay() bool {
	for k := c.head; k != nil; k = k.next {
		if !k.done {
			return true
		}
	}
	return false
}

// owesItem reports whether a reply that the connection holds may be the only copy of data that its command has removed.
func (c *conn) owesItem() bool {
	for k := c.head; k != nil; k = k.next {
		if k.done && k.MayTake() && k.Reply.Len() > 0 && k.Reply.First().Kind != reply.Null && k.Reply.First().Kind != reply.NullArray {
			return true
		}
	}
	return false
}

// hangUp ends a connection without the replies that it holds. It still sends what it has written, where closing could reset an item away.
// If a command is under way, that may yet take one, so the replies stay until a later tick.
func (c *conn) hangUp() {
	if c.phase == serving {
		c.loop.warn(c, "others need the memory for replies, and this client reads its own too slowly")
	}
	if c.end(sentAway); c.hasCallUnderWay() {
		return
	}
	c.subscriber.Close() // The client would take a message for the rest of a reply.
	for c.head != nil {
		c.loop.meter.count(c.head, c.loop.now-c.head.arrived)
		c.pop().discard()
	}
	c.countBuffers()
	c.loop.enqueue(c)
}

// checkProbation is for a connection that is new, or is on probation already.
func (c *conn) checkProbation() { c.replies.OnProbation.Store(c.server.laggards.has(c.origin)) }
