// Package cluster makes a process a member of a cluster and keeps it informed.
//
// It gets the node its identity (founding.go, admission.go, twin.go, record.go), guards the peer port (port.go, tip.go), and gives
// packages view (watch.go) and controller (control.go) their clock, store and gossip. None of this is on the path of a request.
package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/net/lobby"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/traffic"
	"github.com/harrowgate/tappet/internal/wire"
)

// Config describes the process.
type Config struct {
	FS         wal.FS
	Dir        string
	WitnessDir string // which must exist
	// Name is the node's label. An empty directory replaces the node that bears it, if that is down.
	// Default: the one in Dir, or else the peer address.
	Name  string
	Zone  string
	Addrs placement.Addrs // as advertised
	Seeds []string        // peer addresses of any members
	// HasData says that Dir holds replicas. Such a node neither founds nor
	// joins anew, even if it has lost the record of who it is.
	HasData bool
	Owner   disk.Owner // of those replicas, if they say

	Listener net.Listener // the peer port
	Lobby    *lobby.Lobby
	Secure   func(net.Conn) (net.Conn, error) // if set, puts TLS on what the port accepts
	Dial     func(ctx context.Context, addr string) (net.Conn, error)
	Log      *slog.Logger
	Traffic  func() traffic.Recent // if set, gives samples of the node's requests
}

// A Store is the node's replicas.
type Store interface {
	Submit(...*group.Request)
	SetMap(*placement.Map)
	MapUnsaved()
	SpareRetired(bool)
	Status() *engine.Status
	Vouch(ctx context.Context, force bool) (before, after []group.Status, err error)
}

// An Admission is a node's place in a cluster.
type Admission struct {
	Self placement.NodeID
	Map  *placement.Map
	// Found is true only in a process that init itself saw to be empty, or else, if Late, that has found that one's
	// reservation. Its replicas have promised nothing yet, so they may begin as voters.
	Found, Late bool
}

// A Member is this process as the cluster knows it. Open it, start Serve, wait
// for Admission, open the store, and Run.
type Member struct {
	config Config
	opened time.Time
	// nonce is drawn by this process. No other can have it, so without its reservation no other
	// can take the place that this one is given, or found the same replicas again.
	nonce    string
	reserved atomic.Pointer[reservation]

	admitting sync.Mutex
	admitted  chan struct{} // closed once the next two are set
	admission Admission
	gossip    *gossip.Gossip
	caller    chan string           // the address of a member that has called here for whoever bears the name
	twin      chan string           // the address in a report of this node that another process has made
	dismissed chan error            // a peer's word that this node runs elsewhere too
	lost      chan struct{}         // the cluster has given this node up
	obstacle  atomic.Pointer[error] // the latest thing that has kept it out of a cluster

	muster atomic.Pointer[muster] // nil unless the node waits for its peers to have this build too

	overruled  chan error  // the archive says that this node was given up
	welcomed   atomic.Bool // by a peer that is past its own roll call
	rollCall   sync.Once   // decides whether the next is closed; see rollcall.go
	rollCalled chan struct{}

	unheardSince time.Time // since when group 0 has not answered its request to join

	running    chan struct{} // closed once the next two are set
	store      Store
	controller *controller.Controller
	updating   sync.Mutex    // guards the controller
	roundDue   atomic.Int64  // when the controller's round counts as stuck, by its clock; 0 between rounds
	vouches    atomic.Uint64 // that this process has taken

	view    atomic.Pointer[placement.View]
	looked  atomic.Bool                   // see HasLooked
	saved   atomic.Pointer[placement.Map] // the latest on the disk
	newMap  chan struct{}                 // the view has a map that the store lacks
	streams *streams
	movers  movers
	relayed map[string]Verb // see AcceptRelayed

	archiver  Archiver // see SetArchiver
	siteAgent SiteAgent
	warnings  warnings
	vouching  vouching
	lull      func() // It is nil if the node has no plain address.

	backupUntil  atomic.Int64 // see NoteBackup
	outage       outage
	peersChanged atomic.Int64 // see Steady

	applicants applicants

	strangers, otherBuilds rate.Sometimes // they try twice a second
	outages                outages

	summing sync.Mutex
	leads   []news.Lead // Load is called every second, and uses their memory again.

	alarmMu sync.Mutex
	alarm   *poll.Poller // of watch, while that runs
}

// Open reads from the directory which cluster the node belongs to, if any.
func Open(config Config) (*Member, error) {
	m := &Member{
		config: config, nonce: rand.Text(), opened: time.Now(), streams: newStreams(config.Listener.Addr()),
		strangers: rate.Sometimes{Interval: time.Minute}, otherBuilds: rate.Sometimes{Interval: time.Minute},
		admitted: make(chan struct{}), running: make(chan struct{}), rollCalled: make(chan struct{}), caller: make(chan string, 1),
		twin: make(chan string, 1), dismissed: make(chan error, 1), lost: make(chan struct{}, 1), overruled: make(chan error, 1), newMap: make(chan struct{}, 1),
	}
	if err := m.readReservation(); err != nil {
		return nil, err
	}
	self, saved, err := ReadRecord(config.FS, config.Dir)
	if errors.Is(err, wire.ErrDamaged) {
		config.Log.Warn("the record of this node's identity is damaged; it will be fetched again from the other nodes", "reason", err)
		m.config.HasData = true
	} else if err != nil {
		return nil, err
	}
	if saved == nil {
		m.config.Name = cmp.Or(config.Name, config.Addrs.Peer)
		return m, nil
	}
	me := saved.Node(self)
	m.config.Name = me.Name
	if config.Name != "" && config.Name != me.Name {
		return nil, fmt.Errorf("%s belongs to the node %q, not to %q; correct --dir or --name", config.Dir, me.Name, config.Name)
	}
	if err := m.checkZone(me); err != nil {
		return nil, err
	}
	if saved.IsLost(self) {
		return nil, m.errGivenUp()
	}
	if err := checkNotStopped(config.FS, config.Dir, saved.Cluster); err != nil {
		return nil, err
	}
	if saved.TooSmall() && me.State != placement.Removed {
		return nil, fmt.Errorf("%s is of a cluster that has two nodes, or is on its way to or from fewer than three: %w", config.Dir, placement.ErrTooFewNodes)
	}
	// The store says best which node this is: it may have been put back since the record was written.
	m.enter(m.admissionAs(cmp.Or(m.place(saved), me), saved))
	if saved.Raised {
		m.muster.Store(&muster{waiting: map[placement.NodeID]bool{m.admission.Self: true}})
	}
	return m, nil
}

// Removed is the error of a node whose cluster has no more use for it.
type Removed struct{ error }

func (m *Member) errRemoved() error {
	if by := m.successor(m.View()); by != nil {
		return Removed{fmt.Errorf("%s has been replaced by the directory at %s; to use this machine again, delete %s", by.Name, by.Peer, m.config.Dir)}
	}
	return Removed{fmt.Errorf("%s was removed from its cluster; to use this machine again, delete %s", m.config.Name, m.config.Dir)}
}

func (m *Member) errNotAdmitted() error {
	switch obstacle := m.obstacle.Load(); {
	case m.config.HasData:
		return fmt.Errorf("the node has data, but %s is missing or damaged; another node will supply it, and a cluster's only node needs it put back, or a backup restored",
			filepath.Join(m.config.Dir, recordFile))
	case obstacle != nil:
		return *obstacle
	}
	return errNoCluster
}

func (m *Member) enter(a Admission) {
	m.config.Log.Info("member of a cluster", "cluster", a.Map.Cluster, "name", m.config.Name, "id", a.Self, "founding", a.Found)
	m.admission = a
	m.gossip = gossip.New(gossip.Config{
		Self: a.Self, Addrs: m.config.Addrs, Map: a.Map, Seeds: m.config.Seeds, Dial: m.dialGossip, Log: m.config.Log,
		Outbid: func(by placement.Addrs) { offer(m.twin, by.Peer) },
	})
	m.saved.Store(a.Map)
	m.view.Store(placement.NewView(a.Map, a.Self))
	close(m.admitted)
}

// Run keeps the store and the view in step with the cluster, until ctx ends or the node is removed.
func (m *Member) Run(ctx context.Context, store Store) error {
	m.store, m.controller = store, controller.New(host{m})
	close(m.running)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { m.gossip.Run(ctx); return nil })
	tasks.Go(func() error { return m.watch(ctx) })
	tasks.Go(func() error { m.control(ctx); return nil })
	tasks.Go(func() error { return m.followMap(ctx) })
	tasks.Go(func() error { return m.stay(ctx) })
	tasks.Go(func() error { return m.endIfLost(ctx) })
	return tasks.Wait()
}

// started returns nil once Run has begun, and until then the reason why not.
func (m *Member) started() error {
	switch {
	case !closed(m.admitted):
		return m.errNotAdmitted()
	case m.muster.Load() != nil:
		return *cmp.Or(m.obstacle.Load(), &errStarting)
	case !closed(m.running):
		return errStarting
	}
	return nil
}

// followMap hands each new map to the store, but only once it is saved: after
// a restart the store must not be given an older one than it has acted on.
func (m *Member) followMap(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-m.newMap:
		}
		latest := m.View().Map
		if latest.IsLost(m.admission.Self) {
			m.noteGivenUp()
		} else if err := writeRecord(m.config.FS, m.config.Dir, m.admission.Self, latest); errors.Is(err, wal.ErrFatal) {
			return err
		} else if err != nil {
			m.config.Log.Error("cannot save the cluster's map; trying again", "reason", err)
			m.store.MapUnsaved()
			pause.For(ctx, time.Second)
			offer(m.newMap, struct{}{})
		} else {
			m.saved.Store(latest)
			m.store.SetMap(latest)
		}
	}
}

// offer sends v unless that would block.
func offer[T any](c chan<- T, v T) {
	select {
	case c <- v:
	default:
	}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
