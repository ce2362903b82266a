package sites

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/standby"
	"github.com/harrowgate/tappet/internal/format"
)

// This file is a node's end of `tappet standby`.

// reachPatience is how long a site looks for the other, when an operator asks.
const reachPatience = 3 * time.Second

// A Description is the answer to "site". It comes from group 0, so it is current.
type Description struct {
	standby.Speaker
	Level format.Level     `json:"level"`
	Shape *placement.Shape `json:"shape"`
	// Status is nil unless the node has one for the site's present turn.
	Status *standby.Status `json:"status,omitempty"`
	// Clients has its nodes' addresses for those.
	Clients []string `json:"clients"`
	// RoomBytes is the most data that it could hold, counting one copy. It is 0 if some node's limit is not known.
	RoomBytes int64 `json:"room_bytes"`
}

// An order is the argument of the other verbs.
type order struct {
	Cluster string `json:"cluster"`
	// From and To are for "site-change". "site-greet" and "site-record" have the node call the other site that To names.
	From placement.Site `json:"from,omitzero"`
	To   placement.Site `json:"to,omitzero"`
	// Group and After are for "site-log".
	Group placement.GroupID `json:"group,omitempty"`
	After uint64            `json:"after,omitempty"`
}

// A greeting is the answer to "site-greet". It has the other site, or else why that was not reached.
type greeting struct {
	Other   *standby.Speaker `json:"other,omitempty"`
	Failure string           `json:"failure,omitempty"`
}

// Verbs returns the administrative commands.
func (a *Agent) Verbs() map[string]cluster.Verb {
	return map[string]cluster.Verb{
		"site":          a.Member.Running(a.describe),
		"site-change":   ordered(a, (*host).changeSite),
		"site-greet":    ordered(a, (*host).greet),
		"site-has-keys": ordered(a, (*host).hasKeys),
		"site-record":   ordered(a, (*host).askRecord),
		"site-log":      ordered(a, (*host).readLog),
	}
}

func ordered[Result any](a *Agent, do func(*host, order) (Result, error)) cluster.Verb {
	return a.Member.Running(cluster.WithArg(func(_ context.Context, o order) (none Result, _ error) {
		h := a.running.Load()
		if err := a.Member.CheckAddressee(cluster.Addressee{Cluster: o.Cluster}); err != nil {
			return none, err
		} else if h == nil {
			return none, errors.New("the node is starting")
		}
		return do(h, o)
	}))
}

func (a *Agent) describe(ctx context.Context, _ []byte) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	m, err := a.Member.LatestMap(ctx)
	if err != nil {
		return nil, err
	}
	v := a.Member.View()
	d := &Description{Speaker: standby.SpeakerOf(placement.NewView(m, 0)), Level: m.Level, Shape: m.Shape()}
	if s := a.Status(); s != nil && s.Site.Turn == m.Site.Turn {
		d.Status = s
	}
	nodes, known := m.Present(), true
	for _, n := range nodes {
		limit := v.Peer(n.ID).Memory.Limit
		d.Clients, d.RoomBytes, known = append(d.Clients, n.Client), d.RoomBytes+limit/int64(min(len(nodes), placement.Replicas)), known && limit > 0
	}
	if !known {
		d.RoomBytes = 0
	}
	return d, nil
}

func (h *host) changeSite(o order) (struct{}, error) {
	_, err := h.Change(controller.Change{Site: &placement.SiteChange{From: o.From, To: o.To}})
	return struct{}{}, err
}

func (h *host) greet(o order) (greeting, error) {
	other, err := h.node.Greet(o.To, reachPatience)
	if err != nil {
		return greeting{Failure: err.Error()}, nil
	}
	return greeting{Other: &other}, nil
}

func (h *host) askRecord(o order) (placement.Mark, error) {
	return h.node.AskRecord(o.To, reachPatience)
}

func (h *host) hasKeys(order) (has bool, _ error) {
	h.Visit(func(e *engine.Engine) { has = standby.HasKeys(e) })
	return has, h.ctx.Err()
}

func (h *host) readLog(o order) (r *standby.Remnant, _ error) {
	if !h.Visit(func(e *engine.Engine) { r = standby.RemnantOf(&e.Map.Site, e.Group(o.Group), o.After) }) || r == nil {
		return nil, fmt.Errorf("the node has no fenced replica of group %d", o.Group)
	}
	return r, nil
}
