package cluster

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/handoff"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/pause"
)

// This file runs a mover for each handoff whose giver this node leads. Its steps go to the
// taker's leader on a connection of their own, so they never hold up Raft's messages.

const (
	stepTimeout  = 5 * time.Second
	stepPause    = 50 * time.Millisecond // This follows a step or a copy that has failed.
	noRoomPause  = time.Second
	stepBytesMax = 16 << 20
)

// movers are the handoffs that this node is working on.
type movers struct {
	running sync.Map // Its keys are handoffs.
	noRoom  sync.Map // Its keys are the givers whose takers have refused.
	ended   sync.WaitGroup
}

// startMovers is called with each view.
func (m *Member) startMovers(ctx context.Context, v *placement.View) {
	for _, h := range v.Map.Handoffs {
		if !v.HasDuty(h) {
			continue
		}
		if _, running := m.movers.running.LoadOrStore(h, true); !running {
			m.movers.ended.Go(func() { m.move(ctx, h) })
		}
	}
}

func (m *Member) move(ctx context.Context, h placement.Handoff) {
	defer m.movers.running.Delete(h)
	defer m.movers.noRoom.Delete(h.Group)
	c := &courier{Member: m, ctx: ctx}
	defer c.hangUp()
	mover := handoff.Mover{Host: c, Handoff: h, PartBytes: handoff.PartBytes}
	log, began := m.config.Log.With("slots", h.SlotRange.String(), "from", h.Group, "to", h.To), time.Now()
	for ctx.Err() == nil && m.View().HasDuty(h) {
		switch err := mover.Run(); {
		case err == nil:
			log.Info("handed slots over", "took", time.Since(began).Round(time.Millisecond))
			for m.View().HasDuty(h) && pause.For(ctx, stepPause) { // The controller has yet to hear of it.
			}
		case errors.Is(err, handoff.ErrNoRoom):
			m.movers.noRoom.Store(h.Group, true)
			pause.For(ctx, noRoomPause)
		default:
			log.Debug("a handoff must begin again", "reason", err)
			pause.For(ctx, stepPause)
		}
	}
}

// A stepAnswer is the taker's reply to a step.
type stepAnswer struct {
	Verdict command.Verdict  `json:"verdict,omitempty"`
	Leader  placement.NodeID `json:"leader,omitempty"` // Without a verdict, this node may be the one to ask.
}

// A courier is the host of one mover.
type courier struct {
	*Member
	ctx  context.Context
	conn net.Conn         // It leads to the node that last answered for the taker.
	hint placement.NodeID // That node has named this one as the leader.
}

func (c *courier) Random() uint64 { return rand.Uint64() }

// AskGiver waits for a busy node, since a step that it has turned away did not run. Otherwise no copy would outlast a rush.
func (c *courier) AskGiver(step command.Step) handoff.Answer {
	for {
		req := &group.Request{Group: step.Group, Batch: step.Batch()}
		if c.submit(c.ctx, req) != nil {
			return handoff.Answer{}
		}
		if req.Outcome != group.Busy || !pause.For(c.ctx, stepPause) {
			return handoff.AnswerTo(req)
		}
	}
}

func (c *courier) AskTaker(step command.Step) command.Verdict {
	answer, err := c.exchange(step)
	if err == nil && answer.Verdict != 0 {
		if answer.Verdict == command.Agreed {
			c.movers.noRoom.Delete(step.Group)
		}
		return answer.Verdict
	}
	c.hangUp()
	if answer.Leader == 0 || c.hint != 0 {
		pause.For(c.ctx, stepPause)
	}
	c.hint = answer.Leader
	return 0
}

func (c *courier) exchange(step command.Step) (answer stepAnswer, err error) {
	v := c.View()
	to := cmp.Or(c.hint, v.Leaders[step.To])
	if to == v.Self {
		return c.takeStep(c.ctx, step), nil
	}
	ctx, cancel := c.whileLeaderStays(step.To)
	defer cancel()
	if c.conn == nil {
		c.conn, _, err = c.dial(ctx, v.Peer(to).Peer, hello{Purpose: forHandoff, To: to})
		if err != nil {
			return answer, err
		}
	}
	conn := c.conn
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := gossip.WriteFrame(conn, step); err != nil {
		return answer, err
	}
	err = gossip.ReadFrame(conn, &answer, helloBytesMax)
	return answer, err
}

// whileLeaderStays limits the wait for a step. Clients may be waiting too, so it ends as soon as the group has another leader.
func (c *courier) whileLeaderStays(g placement.GroupID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(c.ctx, stepTimeout)
	leader := c.View().Leaders[g]
	go func() {
		defer cancel()
		for pause.For(ctx, stepPause) && c.View().Leaders[g] == leader {
		}
	}()
	return ctx, cancel
}

func (c *courier) hangUp() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

// serveSteps is the taker's end of a courier's connection.
func (m *Member) serveSteps(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for {
		var step command.Step
		_ = conn.SetDeadline(time.Now().Add(2 * stepTimeout)) // If the connection is broken, the read says so.
		if gossip.ReadFrame(conn, &step, stepBytesMax) != nil || gossip.WriteFrame(conn, m.takeStep(ctx, step)) != nil {
			return
		}
	}
}

// takeStep waits until this node has heard of the handoff, since only then can it route the slots' clients to their new group.
func (m *Member) takeStep(ctx context.Context, step command.Step) stepAnswer {
	req := &group.Request{Group: step.To, Batch: step.Batch()}
	if m.View().Map.Version < step.Version || m.submit(ctx, req) != nil {
		return stepAnswer{}
	}
	return stepAnswer{handoff.AnswerTo(req).Verdict, req.Leader}
}
