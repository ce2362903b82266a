package cluster

import (
	"context"
	"fmt"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// A TimeReset is the argument of "reset-time", which goes to the group's leader.
type TimeReset struct {
	Cluster string            `json:"cluster"`
	Group   placement.GroupID `json:"group"`
}

// resetTime returns the number of slots that have forgotten a TIME.
func (m *Member) resetTime(ctx context.Context, r TimeReset) (slots int64, _ error) {
	if err := m.CheckAddressee(Addressee{Cluster: r.Cluster}); err != nil {
		return 0, err
	}
	if r.Group == placement.Meta || !m.View().Map.Lives(r.Group) {
		return 0, fmt.Errorf("the cluster has no group %d with data", r.Group)
	}
	req := &group.Request{Group: r.Group, Batch: command.New[string](command.ResetTime)}
	if err := m.submit(ctx, req); err != nil {
		return 0, err
	}
	if req.Outcome != group.Done || req.Reply.Err != command.OK {
		return 0, fmt.Errorf("%s cannot serve it now", m.config.Name)
	}
	answer := req.Reply.First()
	if answer.Kind == reply.Error {
		return 0, fmt.Errorf("%s", answer.Bytes)
	}
	if answer.Int > 0 {
		m.config.Log.Warn("an operator has reset TIME, which now goes back", "group", r.Group, "slots", answer.Int)
	}
	return answer.Int, nil
}
