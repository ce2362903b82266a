package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/pause"
)

// Wiped nodes that no survivor could reach may have founded a second cluster, which sells the first one's
// seats again. The first goes on calling for them, so a node that a stranger calls asks it what it misses;
// and in case their addresses are new, a founder asks its seeds too. Addresses are reused, though, so the
// node takes its own cluster for a second one only if all of these hold:
//
//   - The other cluster serves. One that has lost its majority is rightly replaced.
//   - It is the older.
//   - It misses nodes just where most of this cluster's founders began, and still run; or, if it is a seed's, of their
//     names. A later node at such an address does not count: the other cluster may have come and gone in between.
//   - This cluster has not been restored from a backup, which is an operator's word that it is meant.
//
// The node then stops for good, keeps its data, and tells every member that calls it, which does the same.

const (
	stopFile     = "stopped" // names the cluster, and says why on the next line
	inquireEvery = time.Second
)

// A Second is the error with which a node of a second cluster stops. Its last line is the reason, in words.
type Second string

func (s Second) Error() string { return string(s[strings.LastIndex(string(s), "\n")+1:]) }

// A rival is what a cluster tells a node of another about itself.
type rival struct {
	Cluster string           `json:"cluster"`
	Founded time.Time        `json:"founded,omitzero"`
	Serves  bool             `json:"serves,omitempty"` // some keys, at least
	Misses  []placement.Node `json:"misses,omitempty"`
	Nodes   []placement.Node `json:"nodes,omitempty"` // for another branch of it
}

func (l lookout) asRival() *rival {
	commits := func(lead news.Lead) bool { return lead.Commits }
	r := &rival{Cluster: l.Map.Cluster, Founded: l.Map.Founding.At, Serves: slices.ContainsFunc(l.leads[placement.Meta+1:], commits)}
	for _, n := range l.Map.Present() {
		if p := l.Peer(n.ID); p.Down {
			r.Misses = append(r.Misses, placement.Node{Name: n.Name, Addrs: p.Addrs})
		}
	}
	return r
}

// missesOneLike reports whether the node could be one of the rival's own, wiped.
func (r *rival) missesOneLike(n placement.Node) bool {
	return slices.ContainsFunc(r.Misses, func(missed placement.Node) bool {
		return missed.Peer == n.Peer && (missed.Client == n.Client || missed.Name == n.Name)
	})
}

// isSecondTo is the rule at the head of this file.
func (m *Member) isSecondTo(r *rival, seeded bool) bool {
	l := m.lookout()
	// A process that has had its address since before the founding needs no clock to know who was there first.
	// Nor does it trust one against a seed's cluster: that may be the younger, but a stop can be undone.
	sawFounding := m.admission.Found && !m.admission.Late && (seeded || r.missesOneLike(*l.Map.Node(l.Self)))
	older := sawFounding || r.Founded.Before(l.Map.Founding.At)

	wiped := 0
	for i, peer := range l.Map.Founding.Peers {
		founder := l.Map.Nodes[i]
		now := l.Peer(founder.ID)
		byAddress := !now.Down && now.Peer == peer && r.missesOneLike(founder)
		byName := slices.ContainsFunc(r.Misses, func(missed placement.Node) bool { return missed.Name == founder.Name })
		if byAddress || seeded && byName {
			wiped++
		}
	}
	return r.Cluster != l.Map.Cluster && r.Serves && older && 2*wiped > len(l.Map.Founding.Peers) && l.unrestored()
}

// unrestored is false until some group serves: only its leader knows whether it has been restored.
func (l lookout) unrestored() bool {
	return !slices.ContainsFunc(l.leads, func(lead news.Lead) bool { return lead.Restored }) && l.asRival().Serves
}

// inquire returns the cluster of the node at addr, if that answers, and an error if this one is second to it.
func (m *Member) inquire(ctx context.Context, addr string, seeded bool) (cluster string, _ error) {
	conn, a, err := m.dial(ctx, addr, hello{Purpose: forInquiry})
	if err != nil {
		return "", nil
	}
	if conn.Close(); a.Rival == nil {
		return "", nil
	}
	if m.isSecondTo(a.Rival, seeded) {
		err = Second(fmt.Sprintf("cluster %s has stopped, as it was founded on wiped nodes of cluster %s, which still serves, with a node at %s; "+
			"see 'A second cluster' in docs/operating.md", m.admission.Map.Cluster, a.Rival.Cluster, addr))
	} else if own := m.lookout().strayNodes(a.Rival); own != nil {
		err = strayed(own, addr)
	}
	return a.Rival.Cluster, err
}

func (m *Member) heedStrangers(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case addr := <-m.stranger:
			if _, err := m.inquire(ctx, addr, false); err != nil {
				return err
			}
			pause.For(ctx, inquireEvery)
		}
	}
}

// heedSeeds has a founder ask each seed in turn, until that turns out to be of its own cluster. A restart forgets
// which did. So if others have joined, it asks none: any may have been one of those, and have passed to a stranger.
func (m *Member) heedSeeds(ctx context.Context) error {
	ours := m.admission.Map
	if len(ours.Nodes) > len(ours.Founding.Peers) {
		return nil
	}
	seeds := slices.DeleteFunc(slices.Clone(m.config.Seeds), func(seed string) bool { return slices.Contains(ours.Founding.Peers, seed) })
	for ; len(seeds) > 0 && pause.For(ctx, inquireEvery); seeds = seeds[1:] {
		cluster, err := m.inquire(ctx, seeds[0], true)
		if err != nil {
			return err
		}
		if cluster != ours.Cluster {
			seeds = append(seeds, seeds[0])
		}
	}
	return nil
}

// Stop keeps the node from serving after any later Open. It is for when Run has returned the reason.
func (m *Member) Stop(why Second) error {
	err := wal.WriteFile(m.config.FS, filepath.Join(m.config.Dir, stopFile), "", func(w io.Writer) error {
		_, err := fmt.Fprintf(w, "%s\n%s\n", m.admission.Map.Cluster, string(why))
		return err
	})
	if err != nil {
		return fmt.Errorf("%s; do not start this node again, as it could not note that: %w", why.Error(), err)
	}
	return nil
}

// readStop returns the reason that Stop was given, if any. A note is void if another cluster's files have been put beside it.
func readStop(disk wal.FS, dir string, saved *placement.Map) (why Second, _ error) {
	err := wal.ReadFile(disk, filepath.Join(dir, stopFile), func(r *io.SectionReader) error {
		text, err := io.ReadAll(io.LimitReader(r, helloBytesMax))
		if reason, ours := strings.CutPrefix(strings.TrimSpace(string(text)), saved.Cluster+"\n"); ours && Second(reason).concerns(tipOf(saved)) {
			why = Second(reason)
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return why, err
}
