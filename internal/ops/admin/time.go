package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/harrowgate/tappet/internal/cluster"
)

// ResetTime has every slot forget a TIME that is ahead of its group's clocks, and returns the number that did.
// A group that cannot be reached does not keep it from the others.
func (a Admin) ResetTime(ctx context.Context, addr string) (slots int64, _ error) {
	o, err := a.Overview(ctx, addr)
	if err != nil {
		return 0, err
	}
	groups := slices.DeleteFunc(o.LiveGroups(), func(g cluster.GroupOverview) bool { return g.Slots == "" })
	var forgotten atomic.Int64
	err = each(len(groups), func(i int) error {
		var n int64
		err := errors.New("it has no leader")
		if at := slices.IndexFunc(o.Nodes, func(n cluster.NodeOverview) bool { return n.ID == groups[i].Leader }); at >= 0 {
			err = a.Call(ctx, o.Nodes[at].Client, "reset-time", cluster.TimeReset{Cluster: o.Cluster, Group: groups[i].ID}, &n)
		}
		if err != nil {
			return fmt.Errorf("group %d: %w", groups[i].ID, err)
		}
		forgotten.Add(n)
		return nil
	})
	return forgotten.Load(), err
}
