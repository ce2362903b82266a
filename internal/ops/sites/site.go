package sites

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/standby"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

const (
	// patience is how long a site may fail to answer, which outlasts its elections and a node's restart.
	patience  = 20 * time.Second
	lookEvery = 50 * time.Millisecond
)

// A Site is a cluster as the operator's commands see it. They reach it through whichever of its nodes answers.
type Site struct {
	Admin admin.Admin
	// Description is the latest.
	Description

	addrs []string
}

// Open asks the node at an address about its site.
func Open(ctx context.Context, a admin.Admin, addr string) (*Site, error) {
	a.Timeout = reachPatience + time.Second
	o, err := a.Overview(ctx, addr)
	if err != nil {
		return nil, err
	}
	if !o.Level.HasSites() {
		return nil, fmt.Errorf("the cluster at %s is not at the newest format level; upgrade every node, and run 'tappet upgrade finish'", addr)
	}
	s := &Site{Admin: a, addrs: []string{addr}}
	if s.Cluster = o.Cluster; security.Client(a.Dialer).Cluster() == "" && clusterid.MustBeNamed(o.Cluster) {
		return nil, fmt.Errorf("the cluster at %s serves only clients that name it: give the URL that 'tappet init' printed", addr)
	}
	for _, n := range o.Nodes {
		s.addrs = append(s.addrs, n.Client)
	}
	return s, s.refresh(ctx)
}

// insist tries one node after another until the work succeeds.
func (s *Site) insist(ctx context.Context, work func(addr string) error) error {
	for began := time.Now(); ; s.addrs = append(s.addrs[1:], s.addrs[0]) {
		err := work(s.addrs[0])
		if err == nil || errors.As(err, new(refusal)) {
			return err
		}
		if time.Since(began) > patience || !pause.For(ctx, 2*lookEvery) {
			return fmt.Errorf("cluster %s cannot be asked; see 'tappet status': %w", s.Cluster, errors.Join(err, ctx.Err()))
		}
	}
}

// A refusal is an error that trying again would not change.
type refusal struct{ error }

func (s *Site) refresh(ctx context.Context) error {
	return s.insist(ctx, func(addr string) error { return s.describe(ctx, addr) })
}

func (s *Site) describe(ctx context.Context, addr string) error {
	var d Description
	if err := s.Admin.Call(ctx, addr, "site", nil, &d); err != nil {
		return err
	} else if d.Cluster != s.Cluster {
		return fmt.Errorf("%s now belongs to another cluster, %s", addr, d.Cluster)
	}
	s.Description = d
	return nil
}

// order changes the site as the function says, given the site as it then is.
func (s *Site) order(ctx context.Context, next func() (placement.Site, error)) error {
	return s.insist(ctx, func(addr string) error {
		if err := s.describe(ctx, addr); err != nil {
			return err
		}
		to, err := next()
		if err != nil {
			return refusal{err}
		} else if to == s.Site {
			return nil
		} else if err := s.Admin.Call(ctx, addr, "site-change", order{Cluster: s.Cluster, From: s.Site, To: to}, nil); err != nil {
			return err
		}
		s.Site, s.Status = to, nil
		return nil
	})
}

// greet has the site call another.
func (s *Site) greet(ctx context.Context, cluster, addrs string) (g greeting, _ error) {
	err := s.insist(ctx, func(addr string) error {
		return s.Admin.Call(ctx, addr, "site-greet", order{Cluster: s.Cluster, To: placement.Site{Other: cluster, Addrs: addrs}}, &g)
	})
	return g, err
}

// AskRecord has the node at an address ask its standby at which cut that could be promoted. The node's own site needs no majority.
func AskRecord(ctx context.Context, a admin.Admin, addr string, m *placement.Map) (cut placement.Mark, _ error) {
	a.Timeout = reachPatience + time.Second
	err := a.Call(ctx, addr, "site-record", order{Cluster: m.Cluster, To: m.Site}, &cut)
	return cut, err
}

// await watches the site until the judge is content, or fails. What that says meanwhile is shown now and then.
func (s *Site) await(ctx context.Context, judge func() (progress string, done bool, _ error)) error {
	said, saidAt := "", time.Now()
	for {
		if err := s.refresh(ctx); err != nil {
			return err
		}
		line, done, err := judge()
		if done || err != nil {
			return err
		}
		if line != said && line != "" && time.Since(saidAt) > time.Second && s.Admin.Progress != nil {
			s.Admin.Progress(line)
			said, saidAt = line, time.Now()
		}
		if !pause.For(ctx, lookEvery) {
			return fmt.Errorf("stopped watching, but the sites carry on; see 'tappet standby status': %w", ctx.Err())
		}
	}
}

// groups returns what the leaders of all its data groups say, once every one has answered and satisfies the function.
func (s *Site) groups(ctx context.Context, ready func(admin.GroupStatus) bool) (groups []admin.GroupStatus, _ error) {
	err := s.insist(ctx, func(addr string) error {
		status, err := s.Admin.Status(ctx, addr)
		if err != nil {
			return err
		}
		groups = slices.DeleteFunc(status.Groups, func(g admin.GroupStatus) bool { return g.ID == placement.Meta || g.Founding })
		if i := slices.IndexFunc(groups, func(g admin.GroupStatus) bool { return !g.Led() || !ready(g) }); i >= 0 {
			return fmt.Errorf("group %d is not ready", groups[i].ID)
		}
		return nil
	})
	return groups, err
}

// awaitOpen is for a site that has just become the primary.
func (s *Site) awaitOpen(ctx context.Context) error {
	_, err := s.groups(ctx, func(g admin.GroupStatus) bool { return !g.Closed })
	return err
}

// Report returns the site's status, once the node that is asked has heard how far the standby is, or has had time to.
func (s *Site) Report(ctx context.Context) (standby.Status, error) {
	began := time.Now()
	err := s.await(ctx, func() (string, bool, error) {
		return "", s.Site.Role == placement.Alone || s.Status != nil && (s.Status.Heard || time.Since(began) > time.Second), nil
	})
	if s.Status == nil {
		return standby.Status{Site: s.Site}, err
	}
	return *s.Status, err
}
