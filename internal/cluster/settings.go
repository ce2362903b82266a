package cluster

import (
	"context"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Configure is the argument of "config". With nothing to set, it only reads.
type Configure struct {
	Cluster string                 `json:"cluster"`
	Set     *controller.Assignment `json:"set,omitempty"`
	// AcceptLoss lets the assignment end a history of the archive that lacks writes.
	AcceptLoss bool `json:"accept_loss,omitempty"`
}

// configure returns the settings from group 0, since gossip may not yet have brought the latest.
func (m *Member) configure(ctx context.Context, c Configure) (placement.Settings, error) {
	if err := m.CheckAddressee(Addressee{Cluster: c.Cluster}); err != nil {
		return placement.Settings{}, err
	}
	if c.Set != nil && m.archiver != nil {
		if err := m.archiver.Vet(ctx, *c.Set, c.AcceptLoss); err != nil {
			return placement.Settings{}, err
		}
	}
	latest, err := m.insist(ctx, c.Cluster, controller.Change{Set: c.Set, Read: c.Set == nil})
	if err != nil {
		return placement.Settings{}, err
	}
	return latest.Settings, nil
}
