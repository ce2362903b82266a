package engine

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A cell is five engines on one thread. A frame or a sync takes one turn and costs nothing, and
// the state is small enough for the cache, so what is measured is replication.
type cell struct {
	plan     *placement.Map
	members  []*cellMember
	now      time.Duration
	dice     *rand.Rand
	requests []*group.Request // to be used again

	sentBytes, loggedBytes, done int
}

type cellMember struct {
	World
	*cell
	engine           *Engine
	outbox, sent     [placement.Replicas + 1][]byte // by receiver: this turn's frame, and the last one's
	appended, synced uint64
}

const cellTurn = 250 * time.Microsecond

func (m *cellMember) Send(to placement.NodeID, frame []byte) {
	m.outbox[to] = binary.AppendUvarint(m.outbox[to], uint64(len(frame)))
	m.outbox[to], m.sentBytes = append(m.outbox[to], frame...), m.sentBytes+len(frame)
}

func (m *cellMember) Append(batch uint64, records []byte) {
	m.appended, m.loggedBytes = batch, m.loggedBytes+len(records)
}

func (m *cellMember) Aside(jobs []Job) {
	for _, job := range jobs {
		job.Run()
	}
}

func (*cellMember) Answer(ended []*group.Request)     { group.DeliverAll(ended) }
func (*cellMember) AwaitAside(placement.GroupID)      {}
func (*cellMember) BusyAside() bool                   { return false }
func (*cellMember) Hash(*group.Hashing)               {}
func (*cellMember) Probe()                            {}
func (*cellMember) Release(uint64)                    {}
func (*cellMember) Hollow(uint64)                     {}
func (*cellMember) Discard(placement.GroupID, uint64) {}

func (c *cell) Answered(r *group.Request) {
	if c.requests = append(c.requests, r); r.Outcome == group.Done && r.Reply.Err == command.OK {
		c.done++
	}
}

func (c *cell) time() Time { return Time{c.now, 1_800_000_000_000 + c.now.Milliseconds()} }

func newCell(groups int) *cell {
	c := &cell{dice: rand.New(rand.NewPCG(1, 2))}
	var nodes []placement.Node
	for i := range placement.Replicas {
		nodes = append(nodes, placement.Node{Name: fmt.Sprint(i)})
	}
	c.plan, _ = placement.Found("c", nodes, groups)
	for _, n := range c.plan.Nodes {
		m := &cellMember{cell: c}
		m.engine = New(Config{Self: n.ID, Map: c.plan, World: m, Found: true, LogBytesMin: 16 << 20, Random: c.dice.Uint64, Log: slog.New(slog.DiscardHandler)}, c.time())
		c.members = append(c.members, m)
	}
	for c.now < 3*time.Second {
		c.turn(0, nil)
	}
	return c
}

func (m *cellMember) Save(s *Snapshot) {} // it never ends, so there is no other

func (c *cell) turn(requests int, next func() [][]byte) {
	c.now += cellTurn
	for _, m := range c.members {
		m.outbox, m.sent = m.sent, m.outbox
		for to := range m.outbox {
			m.outbox[to] = m.outbox[to][:0]
		}
	}
	for _, m := range c.members {
		if m.engine.Begin(c.time()); m.synced < m.appended {
			m.synced = m.appended
			m.engine.Synced(m.synced, cellTurn)
		}
		for _, from := range c.members {
			for d := wire.NewDecoder(from.sent[m.engine.Self]); d.More(); {
				_ = m.engine.Receive(from.engine.Self, d.Bytes())
			}
		}
	}
	for range requests {
		if len(c.requests) == 0 {
			c.requests = append(c.requests, &group.Request{Caller: c})
		}
		r, args := c.requests[len(c.requests)-1], next()
		c.requests = c.requests[:len(c.requests)-1]
		r.Batch.Empty()
		r.Session = c.dice.Uint64()
		r.Slot = placement.Slot(args[1])
		r.Add(command.Lookup(args[0]), args)
		r.Group = c.plan.GroupOf(r.Slot)
		c.members[c.plan.Groups[r.Group].Leader-1].engine.Submit(r)
	}
	for _, m := range c.members {
		m.engine.Flush()
	}
}

// BenchmarkCell reports what one request costs all five engines, at about the peak's rate.
func BenchmarkCell(b *testing.B) {
	const perTurn = 38
	for _, readsOfTen := range []int{7, 0, 10} {
		b.Run(fmt.Sprint(readsOfTen, "0% reads"), func(b *testing.B) {
			c := newCell(60)
			key, value := make([]byte, 2), make([]byte, 64)
			read, write := [][]byte{[]byte("get"), key}, [][]byte{[]byte("set"), key, value}
			next := func() [][]byte {
				if binary.BigEndian.PutUint16(key, uint16(c.dice.IntN(1000))); c.dice.IntN(10) < readsOfTen {
					return read
				}
				return write
			}
			c.sentBytes, c.loggedBytes = 0, 0
			b.ReportAllocs()
			b.ResetTimer()
			for c.done < b.N {
				c.turn(perTurn, next)
			}
			b.ReportMetric(float64(c.sentBytes)/float64(c.done), "sent-B/op")
			b.ReportMetric(float64(c.loggedBytes)/float64(c.done), "logged-B/op")
		})
	}
}
