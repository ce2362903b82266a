package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

// R8 of spec/README.md.
var errSingleForLife = errors.New("a single node takes in no others; to grow, found a cluster of at least three, and restore a backup of this one into it")

var errRestoring = errors.New("the cluster is being restored; split it once 'tappet restore' has finished")

// A Change is what a node or an operator asks of the controller.
type Change struct {
	Join *placement.Node `json:"join,omitempty"` // with an ID if it has been a node before
	// Replaces is the node that bore the joiner's name when it asked, so a request that comes late replaces nobody.
	Replaces placement.NodeID `json:"replaces,omitempty"`
	Remove   string           `json:"remove,omitempty"` // a name, as Map.Find takes it
	// Groups is the number of data groups into which the cluster is to split.
	Groups int         `json:"groups,omitempty"`
	Set    *Assignment `json:"set,omitempty"`
	// Level is the format level to which the cluster is to be raised.
	Level format.Level    `json:"level,omitempty"`
	Loss  *placement.Loss `json:"loss,omitempty"`
	// Signer is the seed of the key that is to sign the archive, unless the cluster has one.
	Signer string `json:"signer,omitempty"`
	// Leave has the archive begin a new history.
	Leave *placement.HistoryEnd `json:"leave,omitempty"`
	// Seal notes who writes the archive's manifests.
	Seal *placement.SealerTurn `json:"seal,omitempty"`
	// Fleet notes on which machines the archive's cluster runs.
	Fleet *placement.FleetChange `json:"fleet,omitempty"`
	// Site changes the cluster's part in a pair of sites.
	Site *placement.SiteChange `json:"site,omitempty"`
	// Read changes nothing, but is answered from the meta group and not from gossip.
	Read bool `json:"read,omitempty"`
}

// OnlyJoins reports whether the change is one that a node may ask for before it belongs to the cluster.
func (c Change) OnlyJoins() bool {
	return c == Change{Join: c.Join, Replaces: c.Replaces, Read: c.Read}
}

// Request returns the update that carries out the change.
func (c *Controller) Request(change Change) *Update {
	return c.Edit(func(next *placement.Map) error { return change.apply(c.host.View(), c.host.News(), next) })
}

func (c Change) apply(v *placement.View, heard *news.News, next *placement.Map) error {
	if c.Read {
		return nil
	}
	if c.Set != nil {
		return c.Set.apply(next)
	}
	if c.Signer != "" {
		return next.SetSigner(c.Signer)
	}
	if c.Leave != nil {
		next.EndHistory(*c.Leave)
		return nil
	}
	if c.Seal != nil {
		next.Archive.TakeTurn(*c.Seal)
		return nil
	}
	if c.Fleet != nil {
		next.Archive.ChangeFleet(*c.Fleet)
		return nil
	}
	if c.Site != nil {
		return next.ChangeSite(*c.Site, v)
	}
	if c.Loss != nil {
		return next.Abandon(*c.Loss, v)
	}
	if c.Level != 0 {
		return raiseLevel(next, c.Level)
	}
	if c.Groups != 0 {
		if slices.ContainsFunc(heard.Leads(), func(l news.Lead) bool { return l.Restoring }) {
			return errRestoring
		}
		return next.Split(c.Groups, v)
	}
	if c.Join == nil {
		leads := heard.Leads()
		return next.Retire(c.Remove, v, func(g placement.GroupID) (bool, []placement.NodeID) {
			if v.Peer(leads[g].Node).Down {
				return false, nil
			}
			return leads[g].Commits, leads[g].Lacks
		})
	}
	switch bearer := cmp.Or(next.Named(c.Join.Name), &placement.Node{}); {
	case bearer.ID != c.Replaces:
		return fmt.Errorf("the name %q has just changed hands", c.Join.Name)
	case !v.Peer(bearer.ID).Down: // if gossip misses it nothing is lost: it votes until each group's log lets it go
		return fmt.Errorf("a node named %q is running at %s; give this one its own --name", bearer.Name, v.Peer(bearer.ID).Peer)
	case next.Sole():
		return errSingleForLife
	}
	if next.Node(c.Join.ID) == nil {
		if err := next.Add(*c.Join); err != nil || c.Replaces == 0 {
			return err
		}
	}
	next.Replace(c.Replaces, cmp.Or(c.Join.ID, placement.NodeID(len(next.Nodes))))
	return nil
}
