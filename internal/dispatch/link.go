package dispatch

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	readBufferBytes = 16 << 10
	redialPause     = 50 * time.Millisecond
	idleMax         = time.Minute // after which a connection is closed
)

// A link is a queue of calls for one node, and the connection that serves it
// while there is work. Whatever gathers between two writes goes out as one.
type link struct {
	node      *node
	lanes     *lanes // where its calls go while it is held
	isLane    bool
	wake      chan struct{}
	connected atomic.Bool // conn is set
	receiving atomic.Bool // part of a reply has come

	mu           sync.Mutex
	running      bool        // a goroutine is dialling or writing
	conn         *connection // nil between connections
	broken       error       // why there is no connection, if it is not for want of work
	unsent       fifo[*Call]
	sent         attempts
	takesNumbers bool // So a batch that the node holds up delays no other.

	dialledAt  time.Time // when the latest connection was begun
	usedAt     time.Time // when calls were last sent
	replies    int       // since the patrol last came by
	answered   bool      // some of those were not errors
	heardAt    time.Time // when the patrol last found some
	troubledAt time.Time // when it first found trouble, since then
	load       load
	pace       pace
}

func (l *link) backlog() int { return l.unsent.len() + l.sent.unanswered() }

func (l *link) queue(calls ...*Call) {
	l.add(calls)
	signal(l.wake)
}

// add is queue without waking the writer. It returns the present connection, if there is one.
func (l *link) add(calls []*Call) (_ *connection, backlog int) {
	c := l.node.client
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, call := range calls {
		if call.Attempts == 0 && l.load.refuses(call.state.QueuedAt(), l.backlog()) {
			c.refused.Add(1)
			c.endings.add(func() { c.fail(call, ErrOverloaded) })
		} else {
			l.unsent.push(call)
		}
	}
	if !l.running {
		l.running = true
		files := c.countedBy()
		files.AddLinks(1)
		go l.run(files)
	}
	return l.conn, l.backlog()
}

// ask queues a question of the client's own.
func (l *link) ask(now time.Time, then func(*Reply, error), words ...string) {
	c := l.node.client
	question := &Call{raw: then}
	question.reset(now, max(c.options.AttemptTimeout, time.Second))
	question.request.Word(words...)
	c.addPending(1)
	l.queue(question)
}

// run connects again and again for as long as calls wait. They stay queued
// meanwhile, and the patrol takes away those that are over or belong elsewhere.
func (l *link) run(files Files) {
	defer files.AddLinks(-1)
	c := l.node.client
	for {
		l.mu.Lock()
		if l.unsent.len() == 0 || c.ctx.Err() != nil { // A question may be queued just after the patrol has ended.
			l.running = false
			l.mu.Unlock()
			return
		}
		l.dialledAt = time.Now()
		l.mu.Unlock()

		if files.IsOutOfFiles() {
			l.pause(errNoFiles)
			continue
		}
		conn, err := c.connect(c.ctx, l.node.addr, c.cluster)
		if err == nil && l.lanes.spanning {
			err = conn.waiveOrder(max(c.options.AttemptTimeout, time.Second))
		}
		if err == nil {
			l.serve(conn)
			continue
		}
		c.routes.doubt(l.node)
		l.pause(err)
	}
}

func (l *link) pause(why error) {
	l.mu.Lock()
	l.broken = why
	l.mu.Unlock()
	time.Sleep(redialPause)
}

// A connection is one whose node has been greeted.
type connection struct {
	net.Conn
	intake  intake
	from    *bufio.Reader
	cluster string // the mark of the node's
	isPlain bool
	isProxy bool
	ticket  ticket
	spent   bool // A try has closed it.

	takesNumbers bool

	outlet    tcp.Outlet // It lies beneath TLS.
	unblocked bool       // Any goroutine may write, since that never waits.
	writing   sync.Mutex // It guards the ticket and the batch, and is kept for good once the writer has ended.
	batch     []byte
}

// open connects to whichever node is at the address, logs in, and greets it.
func (c *Client) open(ctx context.Context, addr string) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, max(c.options.AttemptTimeout, time.Second))
	defer cancel()
	raw, err := c.options.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	disarm := context.AfterFunc(ctx, func() { raw.Close() })
	conn := &connection{outlet: tcp.Outlet{Conn: raw}}
	if conn.Conn = &conn.outlet; c.options.TLS != nil {
		conn.Conn, err = resp.Secure(ctx, &conn.outlet, c.options.TLS, addr)
	}
	conn.intake.source = conn.Conn
	conn.from = bufio.NewReaderSize(&conn.intake, readBufferBytes)
	if err == nil && c.options.Password != "" {
		err = conn.authenticate(&c.options)
	}
	if err == nil {
		err = conn.greet()
	}
	if err == nil && conn.isPlain && c.owner == Node && !c.routes.isWayRound(addr) {
		err = fmt.Errorf("%s is a plain address", addr)
	}
	if err == nil && conn.isPlain && c.owner == Node {
		_, err = conn.exchange("CLIENT", "SETINFO", "lib-name", resp.NodeLibrary)
	}
	if err == nil && conn.isProxy && c.owner == Proxy {
		err = fmt.Errorf("%s %w", addr, errProxy)
	}
	if err == nil && c.options.ClusterTime {
		conn.ticket.known = &c.routes.knownTime
		err = conn.askTime()
	}
	if err == nil {
		err = c.learnRole(conn)
	}
	if !disarm() {
		err = fmt.Errorf("connecting to %s: %w", addr, ctx.Err())
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

// exchange sends a command and waits for its reply. It is for the start of a connection.
func (conn *connection) exchange(words ...string) (r Reply, _ error) {
	if _, err := conn.Write(resp.AppendCommand(nil, words...)); err != nil {
		return r, err
	}
	return conn.receive()
}

func (conn *connection) receive() (r Reply, err error) {
	err = r.read(conn.from, 0)
	if err == nil && r.kind == '-' {
		err = r.refusal()
	}
	return r, err
}

func (conn *connection) authenticate(options *Options) error {
	_, err := conn.exchange("AUTH", cmp.Or(options.Username, "default"), options.Password)
	return err
}

// greet asks for the node's cluster, and for a ticket, without which no write could end as not done.
func (conn *connection) greet() error {
	if _, err := conn.Write(resp.AppendCommand(resp.AppendCommand(nil, "CLUSTER", "MYID"), "CLIENT", "TICKET")); err != nil {
		return err
	}
	id, err := conn.receive()
	conn.isPlain = id.text == resp.NoClusterSupport
	if err != nil && !conn.isPlain {
		return err
	}
	ticket, err := conn.receive()
	conn.ticket.text = ticket.text
	switch {
	case err != nil:
		return err
	case conn.isPlain:
		return conn.greetPlain()
	case len(id.text) != idDigits:
		return notRESP([]byte(id.text))
	}
	conn.cluster = id.text[nodeDigits:]
	return nil
}

// greetPlain says that the client keeps its own order. Otherwise each of a slot's writes would wait for the last one's answer.
func (conn *connection) greetPlain() error {
	if _, err := conn.exchange("CLIENT", "UNORDERED"); err != nil {
		return err
	}
	greeting, err := conn.askGreeting()
	conn.cluster, conn.isProxy = clusterid.Mark(greeting.Cluster), greeting.Plain == ""
	return err
}

// waiveOrder keeps a node from running this connection's calls across slots one at a time. It closes a connection that fails.
func (conn *connection) waiveOrder(patience time.Duration) error {
	defer time.AfterFunc(patience, func() { conn.Close() }).Stop()
	r, err := conn.exchange("CLIENT", "UNORDERED")
	if err != nil && r.kind != '-' { // A node that does not know the command will refuse the calls too, and say why.
		conn.Close()
		return err
	}
	return nil
}

func (conn *connection) askTime() error {
	greeting, err := conn.askGreeting()
	conn.ticket.learnTime(greeting, err)
	conn.takesNumbers = greeting.TakesNumbers
	return err
}

func (conn *connection) askGreeting() (resp.Greeting, error) {
	r, err := conn.exchange("CLIENT", "GREETING")
	if err != nil {
		return resp.Greeting{}, err
	}
	return r.greeting()
}

// serve uses one connection until it ends, and then retries what it left unanswered.
func (l *link) serve(conn *connection) {
	c := l.node.client
	conn.unblocked = c.owner != Application && conn.outlet.Unblock()
	l.mu.Lock()
	l.conn, l.broken, l.takesNumbers = conn, nil, conn.takesNumbers
	l.connected.Store(true)
	l.node.isPlain.Store(conn.isPlain)
	l.mu.Unlock()

	defer context.AfterFunc(c.ctx, func() { conn.Close() })() // a write may be stuck

	var cause error
	readDone := make(chan struct{})
	go func() {
		defer close(readDone)
		cause = l.read(conn.from, &conn.intake)
		conn.Close()
	}()
	l.write(conn, readDone)
	conn.writing.Lock()
	conn.Close()
	<-readDone

	l.mu.Lock()
	lost := l.sent
	l.conn, l.sent = nil, attempts{}
	l.connected.Store(false)
	l.mu.Unlock()
	if lost.len() == 0 {
		return
	}
	c.routes.doubt(l.node)
	cause = fmt.Errorf("connection to %s lost: %w", l.node.addr, cause)
	for _, a := range lost.all() {
		if a.call != nil {
			a.call.state.Lost()
			c.retry(a.call, cause)
		}
	}
}

func (l *link) read(from *bufio.Reader, in *intake) error {
	defer in.endReply()
	var r Reply
	for ; ; in.endReply() {
		number, err := readNumber(from)
		if err == nil {
			l.receiving.Store(true)
			err = l.readReply(&r, number, from, in)
			l.receiving.Store(false)
		}
		if err != nil {
			return err
		}
		l.mu.Lock()
		call, wasOldest, found := l.sent.answer(number)
		if !found {
			l.mu.Unlock()
			return fmt.Errorf("a reply to no request: %s", r.text)
		}
		l.replies++
		l.answered = l.answered || wasOldest && r.kind != '-' // The other groups' replies must not hide one that has stalled.
		if r.kind == '-' && tellsOfAnElection(r.text) {
			l.load.noteElection()
		}
		l.mu.Unlock()
		if call != nil {
			l.node.client.answered(call, l.node, &r)
		}
	}
}

// readReply reads what follows a reply's number, with the outbox that may come first.
func (l *link) readReply(r *Reply, number int64, from *bufio.Reader, in *intake) error {
	if err := l.node.client.seal.read(from); err != nil {
		return err
	}
	for outbox := resp.Outbox(nil); ; outbox = resp.Outbox(r.text) {
		kind, err := from.Peek(1)
		if err != nil {
			return err
		}
		if (hasItems(kind[0]) || kind[0] == '$') && (number != 0 || l.awaitsBatch()) {
			in.turns = l.node.longReplies
			err = r.readFlat(from, &in.flat)
		} else {
			err = r.read(from, 0)
		}
		switch {
		case err != nil:
			return err
		case r.endsConnection():
			return errors.New(r.text)
		case r.kind != resp.OutboxKind:
			r.outbox = outbox
			return nil
		}
	}
}

// awaitsBatch reports whether the oldest attempt is a resp.Batch.
func (l *link) awaitsBatch() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sent.len() > 0 && l.sent.all()[0].batch
}

// fifo is a queue that stops allocating once it has grown.
type fifo[T any] struct {
	items []T
	head  int
}

func (q *fifo[T]) len() int { return len(q.items) - q.head }
func (q *fifo[T]) all() []T { return q.items[q.head:] }

func (q *fifo[T]) push(item T) {
	if q.head > 0 && q.head >= q.len() {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	q.items = append(q.items, item)
}

func (q *fifo[T]) pop() T {
	q.head++
	return q.items[q.head-1]
}

func (q *fifo[T]) deleteFunc(del func(T) bool) {
	q.items = q.items[:q.head+len(slices.DeleteFunc(q.all(), del))]
}
