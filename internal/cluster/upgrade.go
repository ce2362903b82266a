package cluster

import (
	"context"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/format"
)

// An Upgrade is the argument of "upgrade". Its sender has seen that every node speaks the level.
type Upgrade struct {
	Cluster string       `json:"cluster"`
	Level   format.Level `json:"level"`
}

// upgrade returns the level that the cluster then has.
func (m *Member) upgrade(ctx context.Context, u Upgrade) (format.Level, error) {
	raised, err := m.insist(ctx, u.Cluster, controller.Change{Level: max(u.Level, format.Spoken.Oldest)})
	if err != nil {
		return 0, err
	}
	return raised.Level, nil
}
