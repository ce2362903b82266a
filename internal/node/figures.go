package node

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/harrowgate/tappet/internal/base/phases"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/traffic"
)

// keys counts those of the groups that the node leads.
func (n *node) keys() (count front.KeyCount) {
	l := n.loop.Load()
	if l == nil {
		return count
	}
	for _, r := range l.Status().Groups {
		if n.expired.Note(r.Group, r.Expired); r.Serving && r.Group != placement.Meta {
			count.Groups++
			count.Databases[0].Keys += r.Keys
			count.Databases[0].Expiring += r.Expiring
			for _, d := range r.Databases {
				count.Databases[d.Number].Keys, count.Databases[d.Number].Expiring = d.Keys, d.Expiring
				count.Databases[0].Keys -= d.Keys
				count.Databases[0].Expiring -= d.Expiring
			}
		}
	}
	count.Expired = n.expired.Total()
	return count
}

func (n *node) dataBytes() int64 {
	if l := n.loop.Load(); l != nil {
		return l.Status().Bytes
	}
	return 0
}

// phases says where the time has gone, in requests and in the engine's loop.
func (n *node) phases() []phases.Table {
	if l := n.loop.Load(); l != nil {
		return append(n.exchange.Phases(), l.Phases()...)
	}
	return nil
}

// traffic can be given to the member before the server has been made.
func (n *node) traffic() traffic.Recent { return n.server.Traffic() }

// top is `TAPPET top`.
func (n *node) top(ctx context.Context, arg []byte) (any, error) {
	var to cluster.Addressee
	if err := json.Unmarshal(arg, &to); err != nil {
		return nil, err
	}
	if v := n.member.View(); v == nil || to != (cluster.Addressee{Cluster: v.Map.Cluster, Node: v.Self}) {
		return nil, errors.New("another node is at this address now")
	}
	report := n.traffic().Report()
	if l := n.loop.Load(); l != nil {
		keys, err := l.Largest(ctx, traffic.RowsMax)
		if err != nil {
			return nil, err
		}
		for _, k := range keys {
			report.Largest = append(report.Largest, traffic.NewLargeKey(int(placement.DatabaseOf(k.Slot)), k.Key, k.Type.String(), k.Bytes))
		}
	}
	return traffic.Merge(report), nil
}
