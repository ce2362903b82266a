package archiver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/place"
)

// A clone of a cluster has its id, its settings and its key, so the label cannot keep it out of the place. This file is rules A9 and A10 of spec/archive.md.

const (
	// stillFor is how long a new history watches the others before its first manifest. One that is being written gains a cut every second.
	stillFor        = 3 * time.Second
	cloneCheckEvery = time.Minute
	// damagedMax is how many of a history's last manifests are tried before it is passed over.
	damagedMax = 4
)

var errGivenUp = errors.New("the cluster has given up its archive")

func newSealerID() placement.SealerID { return placement.SealerID(rand.Uint64() | 1) }

// giveUp has the cluster forget the key of the place's label, so that no node of it can write or prune there again.
func (s *sealing) giveUp(ctx context.Context, reason string) error {
	end := &placement.HistoryEnd{History: string(s.history), At: time.Now().UnixMilli(), Signer: newSeed()}
	m, err := s.Member.ChangeMap(ctx, controller.Change{Leave: end})
	if err != nil {
		return err
	}
	if m.Archive.Signer == end.Signer { // Otherwise the cluster had left the history already, and the later one may be its own.
		s.Log.Error("the cluster gives up its archive; set 'archive' to another place, or to off", "place", s.ways.own.where, "reason", reason)
	}
	return errGivenUp
}

// enlist notes this sealer in the map before it writes. It fails if the newest manifest, which may be nil, is not from this cluster.
func (s *sealing) enlist(ctx context.Context, newest *archive.Manifest) error {
	turn := &placement.SealerTurn{History: string(s.history), Sealer: s.id}
	if newest != nil {
		turn.After = newest.Sealer
	}
	m, err := s.Member.ChangeMap(ctx, controller.Change{Seal: turn})
	if err == nil && !m.Archive.Allows(*turn) {
		return s.giveUp(ctx, "a clone of the cluster has written the newest manifest")
	}
	return err
}

// checkHistories fails if the place has a later history than the cluster's own, since a restore would take that one.
func (s *sealing) checkHistories(ctx context.Context, c archive.Catalog) (all []archive.History, _ error) {
	all, err := c.Histories()
	if err == nil && len(all) > 0 && all[len(all)-1] > s.history {
		return nil, s.giveUp(ctx, "a clone of the cluster has begun a later history")
	}
	return all, err
}

func (s *sealing) watchHistories(ctx context.Context) {
	for pause.For(ctx, cloneCheckEvery) {
		if site, err := s.ways.reach(ctx); err == nil {
			_, _ = s.checkHistories(ctx, site.catalog(ctx)) // The manifests report a place that fails.
		}
	}
}

// lastWritten returns the latest manifest of the histories that can be read, or nil. Damage must not keep a new history from beginning,
// and a history in cold storage has no writer.
func lastWritten(c archive.Catalog, histories []archive.History) (*archive.Manifest, error) {
	for _, h := range slices.Backward(histories) {
		end, err := c.End(h)
		if err != nil {
			return nil, err
		}
		for n := end; n > 0 && n+damagedMax > end; n-- {
			m, err := c.Manifest(h, n)
			if errors.Is(err, place.ErrCold) {
				return nil, nil
			} else if !errors.Is(err, archive.ErrSignature) && !errors.Is(err, fs.ErrNotExist) {
				return m, err
			}
		}
	}
	return nil, nil
}

// checkAddresses fails until a node has answered from an address that the last manifest lists (A10). The original may only be down.
func (s *sealing) checkAddresses(last *archive.Manifest) error {
	v := s.Member.View()
	isOurs := func(address string) bool {
		_, heard := s.heardAt.Load(address)
		return heard || address == addressOf(v, v.Self)
	}
	if last == nil || len(last.Nodes) == 0 || slices.ContainsFunc(last.Nodes, isOurs) {
		return nil
	}
	return fmt.Errorf("no node answers at an address from which %s was last written, such as %s, so this may be a clone of that cluster; set 'archive' to another place, or to off", s.ways.own.where, last.Nodes[0])
}

func addressesIn(v *placement.View) (all []string) {
	for _, n := range v.Map.Present() {
		all = append(all, addressOf(v, n.ID))
	}
	return all
}

// addressOf returns a node's address for its peers. Every machine has the same loopback addresses, so those get its name too.
func addressOf(v *placement.View, id placement.NodeID) string {
	address := v.Peer(id).Peer
	if host, _, _ := net.SplitHostPort(address); host == "localhost" || net.ParseIP(host).IsLoopback() {
		return address + " on " + machineName()
	}
	return address
}

var machineName = sync.OnceValue(func() string {
	name, _ := os.Hostname() // Without one, the address must do.
	return name
})

// awaitStillness fails if the history before this one gains a cut that was issued after this sealer began. Its own cluster issues none by then.
func (s *sealing) awaitStillness(ctx context.Context, c archive.Catalog, before *archive.Manifest) error {
	since := s.store.AgreedTime()
	if !pause.For(ctx, stillFor) {
		return ctx.Err()
	}
	after, err := lastWritten(c, []archive.History{before.History})
	if err == nil && after != nil && after.History != s.history && after.Latest.Mark > before.Latest.Mark && after.Latest.Time.After(since) {
		return s.giveUp(ctx, "a clone of the cluster is writing another history")
	}
	return err
}
