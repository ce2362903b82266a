package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/handoff"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/libraries"
)

// This file runs a mover for each handoff whose giver this node leads. Its steps go to the
// taker's leader on a connection of their own, so they never hold up Raft's messages.

const (
	stepTimeout    = 5 * time.Second
	stepPause      = 50 * time.Millisecond // This follows a step or a copy that has failed.
	noRoomPause    = time.Second
	routeWaitMax   = 500 * time.Millisecond
	stepBytesMax   = 16 << 20
	smallStepBytes = 16 << 10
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
	defer c.line.HangUp()
	mover := handoff.Mover{Host: c, Handoff: h, PartBytes: handoff.PartBytes}
	log, began := m.config.Log.With("slots", h.SlotRange.String(), "from", h.Group, "to", h.To), time.Now()
	for v := m.View(); ctx.Err() == nil && v.HasDuty(h); v = m.View() {
		mover.Era = v.Map.Site.Era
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
	Verdict command.Verdict    `json:"verdict,omitempty"`
	Leader  placement.NodeID   `json:"leader,omitempty"` // Without a verdict, this node may be the one to ask.
	Mark    placement.Mark     `json:"mark,omitempty"`
	Holding *libraries.Holding `json:"holding,omitempty"` // This answers a step for the catalog.
	Silent  bool               `json:"silent,omitempty"`  // The node for which the step was meant has not answered.
	Unheard bool               `json:"unheard,omitempty"` // The node's map is too old for the step.
}

// A sentStep is a step on its way to the taker.
type sentStep struct {
	command.Step
	// For asks the receiver to pass the step on to that node. A release that does not know it answers as any follower would.
	For placement.NodeID `json:"for,omitempty"`
	// Catalog, if it is set, is to be run by the group To instead. See libraries.go.
	Catalog *libraries.Step `json:"catalog,omitempty"`
	// Map is the sender's, encoded, if the last step met a node that had not heard of the handoff.
	Map []byte `json:"map,omitempty"`
}

// A courier is the host of one mover, or passes on the steps of another node's.
type courier struct {
	*Member
	handoff.Gauge
	ctx     context.Context
	line    gossip.Line
	lineTo  placement.NodeID
	route   handoff.Route
	unheard bool // by the node that the last step was meant for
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

func (c *courier) AskTaker(step command.Step) handoff.Answer {
	began, sent := time.Now(), sentStep{Step: step}
	if plan := c.View().Map; c.unheard && plan.Level.StepsCarryMaps() {
		sent.Map = plan.Encode()
	}
	answer := c.send(sent)
	c.unheard = answer.Unheard
	c.Note(len(step.Data), time.Since(began), answer.Verdict != 0)
	if answer.Verdict != 0 {
		if answer.Verdict == command.Agreed {
			c.movers.noRoom.Delete(step.Group)
		}
		return handoff.Answer{Verdict: answer.Verdict, Mark: answer.Mark}
	}
	c.failed(answer)
	return handoff.Answer{}
}

// send tries the next way to the leader of the step's group.
func (c *courier) send(step sentStep) stepAnswer {
	leader, first := c.route.Next(c.View(), step.To)
	if first != leader {
		step.For = leader
	}
	return c.exchange(first, step)
}

func (c *courier) failed(answer stepAnswer) {
	c.line.HangUp()
	if c.route.Failed(answer.Silent, answer.Leader) {
		pause.For(c.ctx, stepPause)
	}
}

func (c *courier) exchange(to placement.NodeID, step sentStep) (answer stepAnswer) {
	v := c.View()
	if to == v.Self && step.Catalog != nil {
		return c.takeCatalogStep(c.ctx, step.To, *step.Catalog)
	} else if to == v.Self {
		return c.takeStep(c.ctx, step.Step)
	}
	if v.Map.Node(to) == nil || int(step.To) >= len(v.Leaders) {
		return stepAnswer{Silent: true}
	}
	ctx, cancel := c.whileLeaderStays(step.To, step.patience())
	defer cancel()
	if c.lineTo != to {
		c.line.HangUp()
		c.lineTo = to
	}
	if c.line.Ask(ctx, c.dialer(to, forHandoff), step, &answer, stepBytesMax) != nil {
		return stepAnswer{Silent: true}
	}
	return answer
}

// patience is short for a step that takes no time to send. Clients wait for those, and another way may have to be tried within 5 s.
func (s *sentStep) patience() time.Duration {
	if len(s.Data) <= smallStepBytes {
		return stepTimeout / 2
	}
	return stepTimeout
}

// whileLeaderStays limits the wait for a step. Clients may be waiting too, so it ends as soon as the group has another leader.
func (c *courier) whileLeaderStays(g placement.GroupID, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(c.ctx, patience)
	leader := c.View().Leaders[g]
	go func() {
		defer cancel()
		for pause.For(ctx, stepPause) && c.View().Leaders[g] == leader {
		}
	}()
	return ctx, cancel
}

// serveSteps is the taker's end of a courier's connection.
func (m *Member) serveSteps(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	onward := &courier{Member: m, ctx: ctx}
	defer onward.line.HangUp()
	for {
		var step sentStep
		_ = conn.SetDeadline(time.Now().Add(2 * stepTimeout)) // If the connection is broken, the read says so.
		if gossip.ReadFrame(conn, &step, stepBytesMax) != nil {
			return
		}
		if len(step.Map) > 0 {
			plan, err := placement.Decode(step.Map)
			if err != nil {
				return
			}
			m.gossip.Offer(plan)
		}
		to := m.View().Self
		if step.For != 0 {
			to, step.For = handoff.Onward(m.store.Status().Groups, step.To, step.For), 0
		}
		if gossip.WriteFrame(conn, onward.exchange(to, step)) != nil {
			return
		}
	}
}

func (m *Member) takeStep(ctx context.Context, step command.Step) stepAnswer {
	req := &group.Request{Group: step.To, Batch: step.Batch()}
	if !m.View().HasHeardOf(step.Handoff) {
		return stepAnswer{Unheard: true}
	}
	if m.submit(ctx, req) != nil {
		return stepAnswer{}
	}
	verdict := handoff.AnswerTo(req).Verdict
	if step.Name == command.Take && verdict == command.Agreed {
		m.awaitRoute(ctx, step.Handoff)
	}
	return stepAnswer{Verdict: verdict, Leader: req.Leader, Mark: req.Mark}
}

// awaitRoute holds back the answer to a Take, on which the giver sends its clients here, until this node would not send them back.
func (m *Member) awaitRoute(ctx context.Context, h placement.Handoff) {
	ctx, cancel := context.WithTimeout(ctx, routeWaitMax)
	defer cancel()
	for m.View().Slots.GroupOf(h.First) == h.Group && pause.For(ctx, time.Millisecond) {
	}
}
