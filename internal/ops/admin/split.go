package admin

import (
	"context"
	"fmt"

	"github.com/harrowgate/tappet/internal/cluster"
)

// BeginSplit has the cluster start to split. It returns an overview from before that, and the version of a map that has the new groups.
func (a Admin) BeginSplit(ctx context.Context, addr string, groups int) (o *cluster.Overview, version uint64, err error) {
	o, err = a.Overview(ctx, addr)
	if err == nil {
		err = a.Call(ctx, addr, "split", cluster.Split{Cluster: o.Cluster, Groups: groups}, &version)
	}
	return o, version, err
}

// Split raises the number of data groups, and returns once each has its share of the slots. The work goes on if the caller goes away.
func (a Admin) Split(ctx context.Context, addr string, groups int) error {
	o, version, err := a.BeginSplit(ctx, addr, groups)
	if err != nil {
		return err
	}
	addrs := []string{addr}
	for _, n := range o.Nodes {
		addrs = append(addrs, n.Client)
	}
	return a.await(ctx, o.Cluster, addrs, func(now *cluster.Overview) (string, bool) {
		if now.Version < version || now.Splitting.Slots == 0 {
			return "", now.Version >= version
		}
		line := now.Splitting.String()
		if stopped := count(now.Groups, func(g cluster.GroupOverview) bool { return !g.Commits && g.Needed() }); stopped > 0 {
			line += fmt.Sprintf("; %d groups cannot commit", stopped)
		}
		return line, false
	})
}
