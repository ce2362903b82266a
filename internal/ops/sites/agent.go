// Package sites runs a pair of sites. Its Agent gives package standby, which makes the decisions, a clock and the other nodes.
// The rest is the operator's end: `tappet standby`.
package sites

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/standby"
)

// changeTimeout limits one try at changing the map.
const changeTimeout = 3 * time.Second

// A Store is the node's replicas.
type Store interface {
	Submit(...*group.Request)
	Visit(context.Context, func(*engine.Engine)) error
	AgreedTime() time.Time
}

// An Agent is one node's part in a pair of sites.
type Agent struct {
	Member *cluster.Member
	// TailBytes is that of a standby.Host.
	TailBytes func() int64
	// TurnAway is told why the node is to refuse its clients, or "" once it is to serve them again.
	TurnAway func(why string)
	Log      *slog.Logger

	running atomic.Pointer[host] // It is nil until the node has read its disk.
	status  atomic.Pointer[standby.Status]
}

// Run returns once ctx has ended.
func (a *Agent) Run(ctx context.Context, store Store) {
	h := &host{Agent: a, ctx: ctx, store: store, began: time.Now()}
	h.node = standby.NewNode(h)
	a.running.Store(h)
	defer h.links.closeAll()
	h.node.Run()
}

// Status is that of a cluster.SiteAgent.
func (a *Agent) Status() *standby.Status {
	if s := a.status.Load(); s != nil && s.Site.Role != placement.Alone {
		return s
	}
	return nil
}

// host shows an agent to its standby.Node.
type host struct {
	*Agent
	ctx   context.Context
	store Store
	node  *standby.Node
	began time.Time
	links links
}

func (h *host) View() *placement.View { return h.Member.View() }
func (h *host) Now() time.Duration    { return time.Since(h.began) }
func (h *host) Time() int64           { return h.store.AgreedTime().UnixMilli() }
func (h *host) TailBytes() int64      { return h.Agent.TailBytes() }
func (h *host) Go(work func())        { go work() }

// Sleep ends at a beat if it is long, since each further instant at which a timer ends costs an idle node several wake-ups.
func (h *host) Sleep(d time.Duration) bool {
	if d >= 100*time.Millisecond {
		return pause.Until(h.ctx, pause.Beat(d))
	}
	return pause.For(h.ctx, d)
}

func (h *host) Visit(visit func(*engine.Engine)) bool { return h.store.Visit(h.ctx, visit) == nil }

func (h *host) Submit(requests ...*group.Request) bool {
	answered := make(group.Signal, len(requests))
	for _, req := range requests {
		req.Caller = answered
	}
	h.store.Submit(requests...)
	for range requests {
		select {
		case <-answered:
		case <-h.ctx.Done():
			return false
		}
	}
	return true
}

func (h *host) Change(c controller.Change) (*placement.Map, error) {
	ctx, cancel := context.WithTimeout(h.ctx, changeTimeout)
	defer cancel()
	return h.Member.TryChange(ctx, c)
}

func (h *host) Issue() placement.Mark {
	if cut, _, issued := h.Member.Cut(h.ctx, marks.Progress{Dates: marks.Dates{Time: h.Time()}}); issued {
		return cut.Mark
	}
	return 0
}

func (h *host) Publish(s standby.Status) {
	last := h.status.Swap(&s)
	if last == nil || last.Site.Role != s.Site.Role {
		h.Log.Info("the site has a new role", "role", s.Site.Role, "other", s.Site.Other, "era", s.Site.Era)
	}
	if why := s.Refusal(); last == nil || last.Refusal() != why {
		if h.TurnAway(why); s.Lapsed {
			h.Log.Warn("the node serves no clients until the standby is within standby-lag", "standby-lag", s.Lag)
		}
	}
}
