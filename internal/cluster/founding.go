package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/wire"
)

// Init founds on no node before it has reserved them all. A reservation keeps other inits off for a while. It is also
// on the disk, until just before the node first votes. So a later process that finds it may found in this one's
// stead; but only as a suspect, as the directory may have been rolled back to that moment.

const (
	reservationFile = "reserved" // in the format of the record
	// ReservedFor is how long an init has to reserve its nodes, and to found on the first.
	ReservedFor = 30 * time.Second
)

// A reservation is a place in the first map of a cluster. It is immutable.
type reservation struct {
	cluster string
	nonce   string    // of the process that was reserved
	until   time.Time // zero in a later one
}

// has reports whether the node is the one that was reserved, in a cluster that is still being founded.
func (r *reservation) has(in *placement.Map, n *placement.Node) bool {
	return r != nil && in.Version == 1 && in.Cluster == r.cluster && n.Nonce == r.nonce
}

func (r *reservation) stands(cluster string) bool {
	return r != nil && r.cluster == cluster && time.Now().Before(r.until)
}

// readReservation finds one that an earlier process has neither spent nor been released from.
func (m *Member) readReservation() error {
	self, first, err := readPlace(m.config.FS, m.reservationPath())
	if errors.Is(err, wire.ErrDamaged) {
		return nil
	} else if first == nil {
		return err
	}
	found := &reservation{cluster: first.Cluster, nonce: first.Node(self).Nonce}
	note, err := m.config.FS.Open(m.spentPath(found), false)
	if errors.Is(err, fs.ErrNotExist) {
		m.reserved.Store(found)
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(note.Close(), m.dropReservation())
}

func (m *Member) reservationPath() string { return filepath.Join(m.config.Dir, reservationFile) }

// spentPath is of the witness's note, which exposes a directory that goes back to when it was reserved.
func (m *Member) spentPath(r *reservation) string {
	return filepath.Join(m.config.WitnessDir, "founded-"+r.nonce)
}

func (m *Member) reserve(_ context.Context, encoded []byte) (any, error) {
	first, err := placement.Decode(encoded)
	if err != nil {
		return nil, err
	}
	m.admitting.Lock()
	defer m.admitting.Unlock()
	me, held := m.place(first), m.reserved.Load()
	switch {
	case closed(m.admitted):
		return nil, m.errBelongs()
	case me == nil || me.Nonce != m.nonce:
		return nil, errRestarted
	case held != nil && held.cluster != first.Cluster && time.Now().Before(held.until):
		return nil, fmt.Errorf("another init is at work on %s; if that has ended, try again in %v", m.config.Name, ReservedFor)
	}
	if err := m.checkID(first.Cluster); err != nil {
		return nil, err
	}
	if err := writePlace(m.config.FS, m.reservationPath(), me.ID, first); err != nil {
		return nil, err
	}
	m.reserved.Store(&reservation{first.Cluster, m.nonce, time.Now().Add(ReservedFor)})
	return nil, nil
}

// checkID refuses to found a cluster that would serve the clients of other clusters, unless they are on this machine.
func (m *Member) checkID(id string) error {
	host, _, _ := net.SplitHostPort(m.config.Addrs.Client)
	switch {
	case clusterid.MustBeNamed(id):
		return nil
	case !clusterid.IsDev(id):
		return errors.New("this init is of an earlier release, whose clusters serve clients that do not name them; run the nodes' own release")
	case host != "localhost" && !net.ParseIP(host).IsLoopback():
		return fmt.Errorf("a dev cluster stays on loopback, but %s advertises %s", m.config.Name, m.config.Addrs.Client)
	}
	return nil
}

// release is for an init that could not reserve every node, and so has founded on none.
func (m *Member) release(_ context.Context, cluster string) (any, error) {
	m.admitting.Lock()
	defer m.admitting.Unlock()
	if held := m.reserved.Load(); held == nil || held.cluster != cluster {
		return nil, nil
	}
	return nil, m.dropReservation()
}

func (m *Member) found(_ context.Context, encoded []byte) (any, error) {
	first, err := placement.Decode(encoded)
	if err != nil {
		return nil, err
	}
	if me := m.place(first); me != nil && me.Nonce != m.nonce {
		return nil, errRestarted
	}
	// The first node was reserved before the others, so while its reservation lasts no other init can have taken them.
	if !m.reserved.Load().stands(first.Cluster) && !closed(m.admitted) {
		return nil, fmt.Errorf("%s is no longer reserved for this init, which has taken too long; run it again", m.config.Name)
	}
	return nil, m.admit(first)
}

var errRestarted = errors.New("the node has been restarted since init saw it empty")

// SpendReservation must succeed before any replica gives a vote or an acknowledgement. No later process will found.
func (m *Member) SpendReservation() error {
	held := m.reserved.Load()
	if held == nil {
		return nil
	}
	note, err := m.config.FS.Open(m.spentPath(held), true)
	if err != nil {
		return err
	}
	return errors.Join(note.Close(), m.dropReservation())
}

func (m *Member) dropReservation() error {
	m.reserved.Store(nil)
	if err := m.config.FS.Remove(m.reservationPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return wal.SyncDir(m.config.FS, m.config.Dir)
}
