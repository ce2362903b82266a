package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/core/retry"
)

// An app is one thread of a program that uses a stock Redis client through a forwarder. It sends a volley of
// commands, waits for their replies, and thinks for a while. All apps are on one host, and have one login.
type app struct {
	*simulation
	habits
	name string
	at   *shop
	via  *forwarder
	conn *appConn

	volley  []*order // It is empty while the app thinks.
	resends int      // The volley has been sent again so often.
}

// habits are what differs between libraries and their settings.
type habits struct {
	isWorker  bool          // It sends blocking pops, one at a time.
	volleyMax int           // A volley has up to so many commands.
	alike     bool          // Its writes are all the same, and the same as other apps'.
	pause     time.Duration // It thinks for up to so long.
	distance  time.Duration // This is its way to any forwarder.
	pieceMax  int           // It sends so many commands at once, unless this is 0.
	pieceGap  time.Duration // It pauses for up to so long between those pieces.
	balanced  bool          // A load balancer acknowledges the replies for it, and hides its resets.

	timeout     time.Duration // It is 0 for an app that waits without end.
	timesVolley bool          // The timeout is for the whole volley, and not for each reply.
	closes      bool          // It closes a connection that has timed out.

	resendsMax      int
	resendsAfter    time.Duration // It pauses for up to so long first.
	resendsAnswered bool          // It sends the whole volley again, and not only what is unanswered.
	roams           bool          // It resends at another forwarder.
}

// someHabits keeps to the clients for which spec/patience.md promises that no write runs twice.
func (s *simulation) someHabits(at *shop, via *forwarder, pipelineMax int) habits {
	h := habits{
		isWorker: s.chance(0.3), volleyMax: min(pipelineMax, oneOf(s.dice, 1, 1, 3, 10, 200)), alike: s.chance(0.25),
		pause: oneOf(s.dice, 100*ms, sec, 3*sec), distance: oneOf(s.dice, 100*µs, ms, 20*ms),
		timeout: oneOf(s.dice, 0, 0, 0, sec, sec, 1500*ms, 2*sec, 3*sec, 5*sec), closes: s.chance(0.8),
		resendsMax: oneOf(s.dice, 0, 1, 3, 3), resendsAfter: oneOf(s.dice, 0, 100*ms, 3*sec), resendsAnswered: s.chance(0.6),
	}
	h.closes = h.closes || h.timeout < 3*sec
	h.timesVolley = h.closes && s.chance(0.4)
	h.balanced = !h.timesVolley && s.chance(0.3)
	if s.chance(0.4) {
		h.pieceMax, h.pieceGap = max(oneOf(s.dice, 1, 2), h.volleyMax/10), oneOf(s.dice, ms, 50*ms, 200*ms)
	}
	h.roams = via.mayRoam(h, at) && s.chance(0.5)
	h.pause *= time.Duration(1 + h.volleyMax/50)
	return h
}

// An appConn is the app's end of a connection.
type appConn struct {
	far    *plainConn
	owed   []*order // The app waits for the replies to these, unless it has left the connection.
	closed bool
	reset  bool
	isCut  bool // The network drops all that it carries, both ways.
	resent bool // It has carried the copy of a volley that was too long to be read, and has not paused since for long enough to show where that ended.
	heard  int  // So many replies have reached it while it was open.
	unsent int  // So many pieces are yet to be sent.
	timer  int  // This tells the latest timeout from those that no longer count.
	length int  // The sales had this length after the connection's last write.

	sentAt time.Duration // This is for its last piece.
}

func (s *simulation) addApp(at *shop, via *forwarder, h habits) *app {
	a := &app{simulation: s, habits: h, name: fmt.Sprint("a", len(s.apps)+1), at: at, via: via}
	s.apps = append(s.apps, a)
	s.note("%s uses %v with %+v", a.name, via, h)
	return a
}

func (a *app) think() {
	a.after(a.upTo(a.pause), func() {
		switch {
		case a.shopsClosed:
		case a.lulled:
			a.think()
		default:
			a.begin(a.someVolley()...)
		}
	})
}

func (a *app) someVolley() (volley []*order) {
	if a.isWorker {
		return []*order{a.at.pop(oneOf(a.dice, 500*ms, 2*sec, 15*sec))}
	}
	for range 1 + a.rand.IntN(a.volleyMax) {
		switch value := fmt.Sprint(a.name, ".", a.at.orders); {
		case a.alike:
			volley = append(volley, a.at.sell("alike"))
		case a.volleyMax <= 10 && a.chance(0.3):
			volley = append(volley, a.at.enqueue(value))
		default:
			volley = append(volley, a.at.sell(value))
		}
	}
	return volley
}

func (a *app) begin(volley ...*order) {
	a.volley, a.resends = volley, 0
	for _, o := range volley {
		o.sentAt, o.restarts = a.now, a.restarts()
	}
	a.send(volley)
}

func (a *app) send(orders []*order) {
	if a.conn == nil {
		a.connect()
	}
	c := a.conn
	var pipeline []*plainRequest
	for _, o := range orders {
		r := &plainRequest{Batch: command.New(o.words[0], o.words[1:]...)}
		o.requests, o.answer, pipeline = append(o.requests, r), nil, append(pipeline, r)
	}
	a.note("%s sends %d commands to %v, from %v", a.name, len(orders), a.via, orders[0].words)
	copiesUnread := a.resends > 0 && a.via.buffer > 0 && len(a.volley) > a.via.buffer
	c.owed, c.resent = orders, copiesUnread || c.resent && a.now-c.sentAt < patience.RestWithin
	a.sendPieces(c, slices.Collect(slices.Chunk(pipeline, cmp.Or(a.pieceMax, len(pipeline)))))
}

// sendPieces does not wait for replies, and begins the timeout once all are sent.
func (a *app) sendPieces(c *appConn, pieces [][]*plainRequest) {
	c.sentAt = a.now
	a.travel(c, func(acked int) { c.far.receive(pieces[0], acked) })
	if c.unsent = len(pieces) - 1; c.unsent > 0 {
		a.after(a.upTo(a.pieceGap), func() { a.sendPieces(c, pieces[1:]) })
	}
	a.setTimer(c)
}

// travel takes a packet to the forwarder, with the number of replies that it acknowledges.
func (a *app) travel(c *appConn, arrive func(acked int)) {
	acked := c.heard
	a.after(a.distance, func() {
		if a.balanced {
			acked = c.far.replied
		}
		if !c.isCut {
			arrive(acked)
		}
	})
}

func (a *app) connect() {
	c := new(appConn)
	a.conn = c
	c.far = a.via.accept(a.at, func(r *plainRequest) { a.after(a.distance, func() { a.hear(c, r) }) })
}

func (a *app) setTimer(c *appConn) {
	if c.timer++; a.timeout > 0 && len(c.owed) > 0 && c.unsent == 0 {
		timer := c.timer
		a.after(a.timeout+c.owed[0].blocks, func() {
			if c.timer == timer && len(c.owed) > 0 {
				a.timeOut(c)
			}
		})
	}
}

func (a *app) hear(c *appConn, r *plainRequest) {
	if c.isCut {
		return
	}
	if !c.closed || a.balanced {
		a.travel(c, func(int) { c.far.delivered++ })
	}
	if !c.closed {
		c.heard++
	} else if !c.reset {
		c.reset = true
		if a.marks["reply came after its timeout"]++; !a.balanced {
			a.travel(c, func(acked int) { c.far.end(true, acked) })
		}
	}
	if c != a.conn {
		return
	}
	o := c.owed[0]
	o.answer, c.owed = r, c.owed[1:]
	a.auditAnswer(c, o)
	if len(c.owed) == 0 {
		c.timer++
		a.finish()
	} else if !a.timesVolley {
		a.setTimer(c)
	}
}

func (a *app) timeOut(c *appConn) {
	a.marks["app timed out"]++
	a.note("%s times out", a.name)
	again := c.owed
	if a.conn, c.owed = nil, nil; a.closes {
		c.closed = true
		a.travel(c, func(acked int) { c.far.end(false, acked) })
	}
	if a.resendsAnswered {
		again = a.volley
	}
	if a.resends++; a.resends > a.resendsMax {
		a.finish()
		return
	}
	if a.roams {
		a.via = a.via.next()
	}
	a.after(a.upTo(a.resendsAfter), func() { a.send(again) })
}

// loseForwarder is for when that dies. The app treats the end of its connection like a timeout.
func (a *app) loseForwarder() {
	c := a.conn
	a.via = a.via.next()
	a.after(a.distance, func() {
		if c != nil && c == a.conn {
			if a.conn = nil; len(c.owed) > 0 {
				a.timeOut(c)
			}
		}
	})
}

func (a *app) finish() {
	a.volley = nil
	if a.pause > 0 {
		a.think()
	}
}

// auditAnswer judges a reply by itself. auditShops judges them all together.
func (a *app) auditAnswer(c *appConn, o *order) {
	r := o.answer
	if r.fate == retry.Served {
		a.at.noteServed(a.simulation, o)
		if length := int(r.items[0].Int); o.words[1] == a.at.sales() && length <= c.length {
			a.violated("a forwarder lost the order of a connection: %v made the length %d, after %d", o.words, length, c.length)
		} else if o.words[1] == a.at.sales() {
			c.length = length
		}
		return
	}
	a.marks["app got an error"]++
	if !a.mildFaults || a.alike || a.resends > 0 || r.recalled {
		return
	}
	if r.isCopy && c.resent {
		return // The forwarder had not read all of the first volley, so only a pause could show it where the copy ended.
	}
	if o.sentAt > a.troubledUntil+patience.Usual {
		a.violated("a forwarder failed a request while all was well: %v of %s, since %q", o.words, a.name, r.cause)
	}
	if r.patience == longPatience && !r.isUnheard() && o.restarts == a.restarts() {
		a.violated("a forwarder failed a client that would have waited: %v of %s, since %q", o.words, a.name, r.cause)
	}
}

// restarts counts the times that a replica has lost what it kept of awaited tokens, which from format level 12 it never does.
func (s *simulation) restarts() int {
	if s.plan.Level.KeepsAwaited() {
		return 0
	}
	return s.marks["started"] + s.marks["took in a snapshot"]
}
