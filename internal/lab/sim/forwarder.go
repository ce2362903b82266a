package sim

import (
	"fmt"
	"hash/fnv"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/core/tally"
)

// This file stands in for the sockets and loops of packages front and forward. What a forwarder decides is left to
// packages patience and retry, as it is there. forwarded_call.go has its way to the nodes, and apps.go has its clients.

// A forwarder is a proxy, or a node's plain address.
type forwarder struct {
	*simulation
	forwarderSettings
	number      int
	copies      patience.Marks
	unconfirmed map[*shop][]byte
	cut         cut
	delay       time.Duration // What it sends to the nodes takes so much longer.
	isSettling  bool
	book        *tally.Book
	isFrozen    bool // It does nothing more, and leaves its connections open.
	isDead      bool // It is frozen, and its connections have ended.
	hasWarned   bool // Its last report had warnings.
	conns       []*plainConn
	errands     int // So many calls are under way to give items back.
}

// forwarderSettings include what is a constant in the real one, since bugs live at the edges of those.
type forwarderSettings struct {
	isPlain        bool          // It is no proxy.
	hasNoTallies   bool          // A test can then show that the other rules work by themselves.
	keepsSome      bool          // Some other machine still answers it in a cut, which is then none between it and its clients.
	losesWarnings  bool          // A cut of what it sends drops these too.
	setting        time.Duration // This is its patience, or 0 for the default.
	window         int           // It takes no more of a connection's requests while so many are unanswered.
	buffer         int           // The end of a connection is stuck behind so many unread requests, unless this is 0.
	tryLength      time.Duration
	attemptTimeout time.Duration
	tokenLag       time.Duration // Its tokens are so old when they are made, which leaves them that much less of their 30 s.

	// These are shares of its attempts.
	misroutes, echoes, unmarked float64
}

// longPatience stands for patience.Unlimited, as in package front.
const longPatience = 25 * sec

func (s *simulation) addForwarder(set forwarderSettings) *forwarder {
	f := &forwarder{simulation: s, forwarderSettings: set, number: len(s.forwarders) + 1, unconfirmed: map[*shop][]byte{}}
	f.book = tally.NewBook(uint64(f.number)<<48, new(sync.Mutex))
	s.forwarders = append(s.forwarders, f)
	s.note("%v has %+v", f, set)
	s.every(patience.TickEvery, f.tick)
	return f
}

func (f *forwarder) String() string { return fmt.Sprint("f", f.number) }

func (f *forwarder) patienceFor(at *shop, blocks, nearWrite bool) time.Duration {
	setting := f.setting
	if setting == longPatience {
		setting = patience.Unlimited
	}
	return patience.For(patience.Circumstances{Listener: setting, AtProxy: !f.isPlain, Tallied: f.hasTallies(), OfQueue: at.numbered, Blocks: blocks, NearWrite: nearWrite})
}

func (f *forwarder) tick() {
	if f.isFrozen {
		return
	}
	f.copies.Forget(f.now - patience.ResendWithin)
	open := f.conns[:0]
	for _, c := range f.conns {
		if c.follow(); len(c.taken) > 0 && !c.taken[0].MayBlock() {
			c.step(patience.Event{Kind: patience.Tick, Backlogged: c.isBacklogged(), Reach: c.reach()})
		}
		if !c.leaving || c.isOwed() || c.isWatched {
			open = append(open, c)
		} else {
			c.rule.Leave(f.now)
		}
	}
	if f.conns = open; f.isPlain {
		f.warnOthers()
	}
}

// recall ends every wait, as a node does that has been in a minority for a while.
func (f *forwarder) recall() {
	for _, c := range f.conns {
		for _, r := range c.taken {
			r.recalled = true
		}
	}
}

// A plainConn is a client's connection to a forwarder. All its commands are for one shop.
type plainConn struct {
	*forwarder
	at     *shop
	rule   patience.Conn
	unread []*plainRequest
	input  []byte // These are the bytes of the unread requests.
	taken  []*plainRequest

	stream   retry.Stream[*plainRequest]
	sending  bool
	servedAt time.Duration // When a batch last succeeded while others waited.

	parked     int  // This tells the latest timer of the first unread request from those that no longer count.
	isHeld     bool // That request waits for its timer, whatever input comes.
	isParked   bool
	hasWaited  bool // It has waited in vain for more input.
	replied    int  // So many replies have left.
	acked      int  // So many had reached the client, when it sent what has last arrived.
	delivered  int  // So many have been acknowledged by now.
	endIsStuck bool

	leaving   bool
	isWatched bool // See warnOthers.
	// reply is the way back to the client.
	reply func(*plainRequest)
}

// A plainRequest is a command on such a connection.
type plainRequest struct {
	command.Batch
	conn          *plainConn
	write         uint64
	entry         *tally.Entry
	arrived, due  time.Duration
	given         time.Duration // This is what patience.For has said.
	patience      time.Duration
	judged, ended bool
	recalled      bool
	isCopy        bool

	fate  retry.Fate
	cause string       // This is for any fate but Served.
	items []reply.Item // These are the values in its reply, without their array.
	took  []string     // These are the items that leaders have given it, whether or not it has heard of them.

	pushes     []command.Batch // These would give back the items of its reply.
	outOfReach bool            // Its forwarder could not learn what it took, or whether that was given back.
}

func (f *forwarder) accept(at *shop, reply func(*plainRequest)) *plainConn {
	c := &plainConn{forwarder: f, at: at, reply: reply}
	f.conns = append(f.conns, c)
	return c
}

func (c *plainConn) step(e patience.Event) patience.Verdict { return c.rule.Step(c.now, e, &c.copies) }

func (c *plainConn) follow() { c.rule.Follow(c.now, c, len(c.taken)+len(c.unread) > 0, &c.copies) }

// Delivery makes a connection its rule's patience.Socket.
func (c *plainConn) Delivery() (written, acknowledged uint64, isOnItsWay bool) {
	return uint64(c.replied), uint64(c.delivered), c.delivered < c.replied
}

func (c *plainConn) isOwed() bool {
	return len(c.taken)+len(c.unread) > 0 || c.rule.WasSlow(c.now) && c.acked < c.replied
}

func (c *plainConn) isBacklogged() bool { return c.buffer > 0 && len(c.unread) > c.buffer }

// receive takes one piece of a pipeline. Like every packet, that says how many replies had reached the client.
func (c *plainConn) receive(pipeline []*plainRequest, acked int) {
	c.acked = acked
	before, event := len(c.input), patience.Event{Kind: patience.Input, Paused: len(c.unread) == 0 || c.isParked, Owed: c.isOwed()}
	for _, r := range pipeline {
		r.conn, r.arrived = c, c.now
		c.unread, c.input = append(c.unread, r), append(c.input, r.Encoded()...)
	}
	event.Bytes = c.input[before:]
	c.follow()
	c.step(event)
	c.isParked = c.isHeld
	c.proceed()
}

// end is for when the client has closed the connection. It resets it if a reply comes after that, which is
// of no use if the forwarder has closed it too.
func (c *plainConn) end(reset bool, acked int) {
	if c.acked, c.endIsStuck = acked, !reset && c.isBacklogged(); c.endIsStuck || c.leaving && len(c.taken)+len(c.unread) == 0 {
		return
	}
	c.step(patience.Event{Kind: patience.End, Owed: c.isOwed(), Reset: reset})
	if c.leaving = true; reset {
		c.unread, c.input = nil, nil
	}
}

// park puts the first unread request off.
func (c *plainConn) park(verdict patience.Verdict) {
	c.marks["write put off"]++
	c.parked++
	c.isParked, c.isHeld = true, verdict == patience.Hold
	timer, wait := c.parked, patience.RestWithin
	if c.isHeld {
		wait = patience.TickEvery
	}
	c.after(wait, func() {
		if c.parked == timer && c.isParked {
			c.isParked, c.isHeld, c.hasWaited = false, false, c.hasWaited || !c.isHeld
			c.proceed()
		}
	})
}

// proceed sends the replies that are next in order, takes what there is room for, and sends the next batch.
func (c *plainConn) proceed() {
	if c.isFrozen {
		return
	}
	for {
		if len(c.taken) > 0 && c.taken[0].ended {
			r := c.taken[0]
			c.withholdItems(r)
			if c.taken = c.taken[1:]; r.judged {
				c.step(patience.Event{Kind: patience.Reply, Write: r.write, Blocks: r.MayBlock(), Succeeded: r.fate == retry.Served, WasCopy: r.isCopy})
			}
			c.replied++
			c.reply(r)
		} else if len(c.unread) > 0 && !c.isParked && len(c.taken) < c.window && (len(c.taken) == 0 || !c.taken[len(c.taken)-1].MayBlock()) {
			c.takeNext()
		} else {
			break
		}
	}
	if c.endIsStuck {
		c.end(false, c.acked)
	}
	if !c.sending && len(c.stream.Queue) > 0 {
		c.sendNext()
	}
}

func (c *plainConn) takeNext() {
	r := c.unread[0]
	following := c.input[len(r.Encoded()):]
	if r.Writes() && !r.MayBlock() {
		hash := fnv.New64a()
		hash.Write(r.Encoded())
		r.write = hash.Sum64() | 1
	}
	verdict := c.step(patience.Event{Kind: patience.Take, Write: r.write, Since: r.arrived, CanWait: !c.hasWaited, CanHold: true, Bytes: following})
	if verdict == patience.Wait || verdict == patience.Hold {
		c.park(verdict)
		return
	}
	c.unread, c.input, c.taken, c.hasWaited = c.unread[1:], following, append(c.taken, r), false
	r.given = c.patienceFor(c.at, r.MayBlock(), c.rule.HasWrite() || len(following) > 0)
	r.patience = min(r.given, longPatience)
	r.due = c.rule.WaitsSince(r.arrived) + r.patience + r.Timeout()
	if r.patience == longPatience {
		r.due = c.now + r.patience + r.Timeout()
	}
	c.isWatched = c.isWatched || c.isPlain && c.rule.NeedsWatching(r.patience, following)
	switch r.judged = verdict != patience.Gone; {
	case verdict == patience.Copy && r.Writes():
		c.marks["copy refused"]++
		r.isCopy = true
		r.fail(retry.Uncertain, mayBeACopy)
	case verdict != patience.Run || r.due <= c.now || r.isUnheard():
		r.fail(retry.NotDone, "it is overdue")
	default:
		if r.write != 0 {
			c.open(r)
		}
		c.stream.Queue = append(c.stream.Queue, r)
	}
}

func (r *plainRequest) fail(f retry.Fate, cause string) { r.ended, r.fate, r.cause = true, f, cause }

func (c *plainConn) sendNext() {
	batch := c.stream.Next(func(head, r **plainRequest) (weight, bytes int, mayJoin bool) {
		return 1, len((*r).Encoded()), !(*r).MayBlock()
	})
	head := batch[0]
	call := &forwardedCall{from: c.forwarder, at: c.at, batch: head.Batch}
	if len(batch) > 1 {
		var commands []command.Batch
		for _, r := range batch {
			commands = append(commands, r.Batch)
		}
		call.batch = command.NewTransaction(commands...)
		call.batch.Joined = true
	}
	call.Terms = retry.Terms{
		Writes: call.batch.Writes(), Forwarded: true, Blocks: head.MayBlock(), Patience: head.patience,
		Waiting: retry.Waiting{Sender: head, OutTrouble: head.patience == longPatience, ForItem: head.MayBlock()},
	}
	if head.MayBlock() {
		call.Interest, call.served = head, head.noteTaken
	}
	due := head.due
	if !c.leaving {
		due = max(due, c.servedAt+head.patience)
	}
	c.sending, call.finished = true, func(r *command.Reply) { c.settle(call, r) }
	c.tally(call, c.wall().Add(due-c.now))
	call.start(c.wall().Add(due - c.now))
}

func (r *plainRequest) noteTaken(given *command.Reply) {
	if items := itemsOf(given); len(items) == 2 {
		r.took = append(r.took, string(items[1].Bytes))
	}
}

func itemsOf(r *command.Reply) (leaves []reply.Item) {
	for items := r.Cursor(); items.More(); {
		if item := items.Next(); item.Kind != reply.Array {
			leaves = append(leaves, item)
		}
	}
	return leaves
}

func (c *plainConn) settle(call *forwardedCall, given *command.Reply) {
	fate := retry.Served
	switch {
	case given == nil && (call.IsUnknown() || call.cause == mayBeACopy):
		fate = retry.Uncertain
	case given == nil && reply.RefusalOf(call.cause) == reply.Final:
		fate = retry.Rejected
	case given == nil:
		fate = retry.NotDone
	case given.First().Kind == reply.Error:
		fate = retry.Erred
	}
	if head := c.stream.Queue[0]; head.GivesBack() {
		head.noteEnd(call, given)
	}
	sent, ended := len(c.stream.Batch()), c.stream.Settle(fate)
	var leaves []reply.Item
	if fate == retry.Served {
		leaves, c.servedAt = itemsOf(given), c.now
	} else if ended == 0 {
		c.marks["batch split"]++
	}
	for i, r := range c.stream.Queue[:ended] {
		switch {
		case call.cause == mayBeACopy:
			r.isCopy = true
			r.fail(fate, call.cause)
		case i >= sent:
			r.fail(retry.NotDone, "an earlier one failed")
		case fate != retry.Served:
			r.fail(fate, call.cause)
		case sent == 1:
			r.ended, r.fate, r.items = true, fate, leaves
		default: // Each command that is joined here has one value.
			r.ended, r.fate, r.items = true, fate, leaves[i:i+1]
		}
	}
	c.stream.Drop(ended)
	c.after(0, func() {
		c.sending = false
		c.proceed()
	})
}

// Ended makes a request its call's retry.Interest.
func (r *plainRequest) Ended() (ended, recalled bool) {
	return r.conn.leaving || r.recalled, r.recalled
}

// StaysPatient is part of retry.Sender.
func (r *plainRequest) StaysPatient() bool { return !r.conn.leaving }

// IsAbandoned is part of retry.Sender.
func (r *plainRequest) IsAbandoned(time.Time) bool {
	c := r.conn
	return c.rule.GaveUp() || r.isUnheard() || c.leaving && c.now > r.due-r.patience+min(r.patience, patience.Usual)
}

func (r *plainRequest) isUnheard() bool {
	return r.given == patience.WhileHeard && r.conn.rule.IsUnheard()
}
