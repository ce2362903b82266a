package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/resp"
)

// Configure makes the assignment, unless that is nil, and returns the cluster's settings.
func (a Admin) Configure(ctx context.Context, addr string, set *controller.Assignment) (placement.Settings, error) {
	return a.ConfigureAs(ctx, addr, cluster.Configure{Set: set})
}

// ConfigureAs is Configure with all its options. It fills in the cluster.
func (a Admin) ConfigureAs(ctx context.Context, addr string, c cluster.Configure) (s placement.Settings, _ error) {
	o, err := a.Overview(ctx, addr)
	if err == nil {
		c.Cluster = o.Cluster
		err = a.Call(ctx, addr, "config", c, &s)
	}
	return s, err
}

// TakeOver has the cluster serve the clients that name some others, whose ids are between commas, and returns once no node turns them away.
// A node that is down hears of it when it is back.
func (a Admin) TakeOver(ctx context.Context, addr, oldIDs string) error {
	o, err := a.Overview(ctx, addr)
	if err == nil {
		_, err = a.Configure(ctx, addr, &controller.Assignment{Name: placement.FormerIDSetting, Value: oldIDs})
	}
	if err != nil {
		return err
	}
	_, secret := clusterid.Split(a.Dialer.Password)
	oldID, _, _ := strings.Cut(oldIDs, ",")
	a.Dialer.Password = clusterid.Password(oldID, secret)
	ctx, cancel := context.WithTimeout(ctx, savingMax)
	defer cancel()
	return each(len(o.Nodes), func(i int) error {
		for a.isTurnedAway(ctx, o.Nodes[i].Client) {
			if !pause.For(ctx, pollEvery) {
				return fmt.Errorf("%s has not heard of the takeover", o.Nodes[i].Name)
			}
		}
		return nil
	})
}

// Find returns one of the addresses at which a node of the cluster with that id answers, or "". It asks with the same credentials.
// It fails if it finds none, and some address neither refuses connections nor belongs to another cluster.
func (a Admin) Find(ctx context.Context, id string, addrs []string) (at string, _ error) {
	_, secret := clusterid.Split(a.Dialer.Password)
	a.Dialer.Password = clusterid.Password(id, secret)
	answers, doubts := make([]bool, len(addrs)), make([]error, len(addrs))
	_ = each(len(addrs), func(i int) error {
		o, err := a.Overview(ctx, addrs[i])
		if answers[i] = err == nil && o.Cluster == id; !errors.Is(err, syscall.ECONNREFUSED) && !namesAnother(err) {
			doubts[i] = err
		}
		return nil
	})
	if i := slices.Index(answers, true); i >= 0 {
		return addrs[i], nil
	}
	return "", cmp.Or(doubts...)
}

// isTurnedAway reports whether a node refuses the login for naming another cluster.
func (a Admin) isTurnedAway(ctx context.Context, addr string) bool {
	_, err := a.Overview(ctx, addr)
	return namesAnother(err)
}

func namesAnother(err error) bool {
	var refusal resp.ServerError
	return errors.As(err, &refusal) && strings.HasPrefix(string(refusal), "READONLY")
}
