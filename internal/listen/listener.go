// Package listen gives a pubsub.Listener its connections and its clock, and has the form of what it exchanges with the hubs.
// It decides nothing.
package listen

import (
	"bufio"
	"context"
	"errors"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

// A Cluster is the nodes, as one user reaches them. Only Dial may block.
type Cluster interface {
	// Ask sends a batch to its slot's leader, and later calls done on another goroutine, with the node that has answered.
	Ask(b *resp.Batch, deadline time.Time, done func(by pubsub.Node, err error))
	// RangeOf and Nodes are those of pubsub.World.
	RangeOf(slot uint16) placement.SlotRange
	Nodes() []pubsub.Node
	// Dial returns a connection that has logged in.
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// A Recipient is a pubsub.Recipient that can hold a node's messages back. Its methods are called from any goroutine, and must not block.
type Recipient interface {
	// Deliver is given one node's messages. No more are read from that node until these have been taken.
	Deliver([]pubsub.Message) (taken <-chan struct{})
	Interrupt([]pubsub.Topic)
}

// A Listener is a pubsub.Listener for any number of goroutines.
type Listener struct {
	ctx     context.Context
	cluster Cluster
	to      Recipient
	started time.Time

	mu      sync.Mutex
	machine *pubsub.Listener
	taps    map[*pubsub.Tap]*tap
	ticking bool
	taken   <-chan struct{} // This is that of the present event's delivery, if it has one.
}

// New returns one that works until ctx ends. For silenceMax, see pubsub.NewListener.
func New(ctx context.Context, cluster Cluster, to Recipient, silenceMax time.Duration) *Listener {
	l := &Listener{ctx: ctx, cluster: cluster, to: to, started: time.Now(), taps: map[*pubsub.Tap]*tap{}}
	l.machine = pubsub.NewListener(world{l}, silenceMax)
	return l
}

// Change begins one. Its Done is called from any goroutine, and must not block.
func (l *Listener) Change(c *pubsub.Change) {
	l.step(func() {
		if l.machine.Change(c); !l.ticking {
			l.ticking = true
			go l.tick()
		}
	})
}

// Abandon is that of pubsub.Listener.
func (l *Listener) Abandon(c *pubsub.Change) { l.step(func() { l.machine.Abandon(c) }) }

// step runs one event.
func (l *Listener) step(event func()) (taken <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	event()
	taken, l.taken = l.taken, nil
	return taken
}

func (l *Listener) tick() {
	for busy := true; busy && pause.For(l.ctx, pubsub.TickEvery); {
		l.step(func() {
			busy = l.machine.Tick()
			l.ticking = busy
		})
	}
}

// world is a Listener as its machine sees it. Its methods run within a step.
type world struct{ *Listener }

func (w world) Now() time.Duration                      { return time.Since(w.started) }
func (w world) RangeOf(slot uint16) placement.SlotRange { return w.cluster.RangeOf(slot) }
func (w world) Nodes() []pubsub.Node                    { return w.cluster.Nodes() }
func (w world) Deliver(messages []pubsub.Message)       { w.taken = w.to.Deliver(messages) }
func (w world) Interrupt(topics []pubsub.Topic)         { w.to.Interrupt(topics) }

func (w world) AskEnd(slots placement.SlotRange, then func(pubsub.Node, pubsub.Extent, bool)) {
	question := command.New(command.EndOfSlots, strconv.Itoa(int(slots.Last)))
	w.ask(&resp.Batch{Slot: slots.First, Commands: question.Encoded()}, func(by pubsub.Node, answer *reply.Values, err error) {
		if said, _ := errors.AsType[resp.ServerError](err); !strings.HasPrefix(string(said), "ERR unknown command") {
			then(by, pubsub.ParseEnd(slots.First, answer.Cursor()), err == nil)
			return
		}
		// The cluster is being upgraded from release 1.1, whose leaders can tell no end. Any linearizable read shows who leads.
		read := []string{"CLUSTER", "TOPICS", strconv.Itoa(int(slots.First)), "0", "true", ""}
		w.ask(&resp.Batch{Slot: slots.First, Read: read}, func(by pubsub.Node, _ *reply.Values, err error) {
			then(by, pubsub.Extent{First: slots.First, Last: slots.Last}, err == nil)
		})
	})
}

func (w world) ask(b *resp.Batch, then func(pubsub.Node, *reply.Values, error)) {
	w.cluster.Ask(b, time.Now().Add(pubsub.ConfirmWithin), func(by pubsub.Node, err error) {
		if first := b.Reply.First(); err == nil && first.Kind == reply.Error {
			err = resp.ServerError(first.Bytes)
		}
		w.step(func() { then(by, &b.Reply, err) })
	})
}

// A tap is the connection of a pubsub.Tap.
type tap struct {
	rounds   chan pubsub.Round // There is at most one at a time.
	commands chan int          // This says how many replies end that round.
	end      context.CancelFunc
}

func (w world) Open(p *pubsub.Tap) {
	ctx, end := context.WithCancel(w.ctx)
	t := &tap{make(chan pubsub.Round, 1), make(chan int, 1), end}
	w.taps[p] = t
	go func() {
		if conn, err := w.cluster.Dial(ctx, p.Addr); err == nil {
			context.AfterFunc(ctx, func() { conn.Close() })
			go t.write(ctx, conn)
			w.read(ctx, conn, p, t)
		}
		end()
		w.step(func() {
			delete(w.taps, p)
			w.machine.Lose(p)
		})
	}()
}

func (w world) Send(p *pubsub.Tap, r pubsub.Round) { w.taps[p].rounds <- r }
func (w world) Close(p *pubsub.Tap)                { w.taps[p].end() }

func (t *tap) write(ctx context.Context, conn net.Conn) {
	defer t.end()
	for {
		select {
		case <-ctx.Done():
			return
		case r := <-t.rounds:
			text, commands := appendRound(nil, r)
			t.commands <- commands
			if _, err := conn.Write(text); err != nil {
				return
			}
		}
	}
}

// heardBytesMax is about how much is passed on at one time.
const heardBytesMax = 64 << 10

// read returns when the connection has ended, or the node has said something that it should not.
func (l *Listener) read(ctx context.Context, conn net.Conn, p *pubsub.Tap, t *tap) {
	buffer := bufio.NewReaderSize(conn, heardBytesMax)
	from := resp.NewReader(buffer) // It uses that buffer, and makes no other.
	var messages []pubsub.Message
	for bytes, due := 0, 0; ; {
		v, err := from.Read()
		m, isMessage := ParseMessage(v)
		if err != nil || !isMessage && (v.Kind != resp.Bulk || due+len(t.commands) == 0) {
			return
		}
		if isMessage {
			if messages, bytes = append(messages, m), bytes+m.Bytes(); buffer.Buffered() > 0 && bytes < heardBytesMax {
				continue
			}
		}
		if taken := l.step(func() { l.machine.Hear(p, messages) }); taken != nil {
			select {
			case <-taken:
			case <-ctx.Done():
			}
		}
		if messages, bytes = nil, 0; isMessage {
			continue
		}
		if due == 0 {
			due = <-t.commands
		}
		if due--; due == 0 {
			l.step(func() { l.machine.Confirm(p, pubsub.Claim(v.Text)) })
		}
	}
}
