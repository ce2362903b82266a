// Package loop runs an engine against the real disk, network and clock.
//
// One goroutine, the loop, owns the engine and the sockets of peers. Clients' requests come to it in lists, from a
// thread of their own. All else that runs beside it (workers that wait for the disk, admin commands) leaves its input in the inbox.
package loop

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/leading"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/net/peer"
	"github.com/harrowgate/tappet/internal/net/poll"
)

const (
	defaultLogBytes   = 64 << 20
	statusInterval    = 50 * time.Millisecond
	statusIntervalMin = 5 * time.Millisecond
	waitLogInterval   = 5 * time.Second
	showMapInterval   = 500 * time.Millisecond
)

// A Clock reads a node's monotonic and wall clocks.
type Clock func() engine.Time

var started = time.Now()

// RealClock is the machine's.
func RealClock() engine.Time {
	now := time.Now()
	return engine.Time{Monotonic: now.Sub(started), Wall: now.UnixMilli()}
}

// Config describes a node that knows its cluster.
type Config struct {
	Dir        string // the caller has locked it
	WitnessDir string // "" for a folder on the memory file system
	Self       placement.NodeID
	Map        *placement.Map

	OtherFiles []disk.File // to be scrubbed with the store's

	Found, Late bool // see engine.Config
	// FirstSync, if set, is called before the engine hears that anything is on the disk, and so before it promises anything.
	FirstSync func() error

	Poller   *poll.Poller // the loop's, during Run
	Clients  Clients
	Listener net.Listener
	Dial     func(context.Context, placement.NodeID) (net.Conn, error)
	FS       wal.FS // nil for the real one
	Clock    Clock  // nil for the real one
	Gauge    Gauge  // nil for the real one

	// Greeted, if set, returns the time that has gone to strangers since the last call; see Engine.Greeted.
	Greeted        func() time.Duration
	Door           func() leading.Door  // see engine.Config
	LeadersChanged func()               // Status has news of them; it must not block
	Announce       func(group.Bulletin) // see engine.Config
	// LatestMap returns a map that is no older than any that was committed before the call.
	LatestMap func(context.Context) (*placement.Map, error)

	Helpers     int          // threads that may help the loop with a full turn
	Seats       *poll.Seats  // for those; may be nil
	ClientLoops poll.Pollers // Idle helpers send their replies.
	Leases      bool         // see engine.Config
	LogBytesMin int64        // see engine.Config; 0 for the default
	Memory      Memory
	Log         *slog.Logger
}

// A Loop's methods may be called from any goroutine.
type Loop struct {
	config    Config
	engine    *engine.Engine
	disk      *disk.Disk
	transport *peer.Transport
	inbox     inbox
	posted    inputs           // taken from it
	taken     []*group.Request // from the clients, and not yet given to the engine
	portions  portions
	appender  appender
	aside     aside
	crew      crew
	shared    sync.Mutex // of the engine, while its groups run side by side
	founding  singleflight.Group
	replacing *semaphore.Weighted // see replacedUnitsMax
	probe     probe
	meter     workMeter
	stopwatch stopwatch
	status    atomic.Pointer[datedStatus]
	scrubbed  atomic.Value // a disk.ScrubReport

	ctx     context.Context // ends with Run
	stop    context.CancelCauseFunc
	workers sync.WaitGroup
}

// Open reads the node's disk. Nothing is sent or answered before Run.
func Open(c Config) (*Loop, error) {
	if c.FS == nil {
		c.FS = wal.OS{}
	}
	if c.Clock == nil {
		c.Clock = RealClock
	}
	if c.Gauge == nil {
		c.Gauge = RealGauge
	}
	var rushLogBytes int64
	if c.LogBytesMin == 0 {
		c.LogBytesMin, rushLogBytes = defaultLogBytes, min(4*defaultLogBytes, c.Memory.DataBytesMax/4)
	}
	d, stored, err := openDisk(&c)
	if err != nil {
		return nil, err
	}
	l := &Loop{config: c, disk: d, stopwatch: newStopwatch(), replacing: semaphore.NewWeighted(replacedUnitsMax)}
	if err := l.startCrew(); err != nil {
		d.Close()
		return nil, err
	}
	l.ctx, l.stop = context.WithCancelCause(context.Background())
	l.transport = peer.New(l.ctx, peer.Config{Self: c.Self, Dial: c.Dial, Bulk: l.receiveSnapshot, Poller: c.Poller, Log: c.Log})
	l.inbox.wake = c.Poller.Wake
	l.engine = engine.New(engine.Config{
		Self: c.Self, Map: c.Map, World: world{l}, Stored: stored, LastBatch: d.LastBatch(), LogBytes: d.LogBytes(), Incomplete: d.Incomplete(),
		SparesRetired: true, Announce: c.Announce, CoreTime: coreTime, Door: c.Door,
		Found: c.Found, Late: c.Late, Leases: c.Leases, LogBytesMin: c.LogBytesMin, RushLogBytes: rushLogBytes, BlockBytes: wal.BlockBytes,
		MemoryBytesMax: c.Memory.DataBytesMax, RoomBytes: c.Memory.RoomBytes, ParallelWorkMin: parallelWorkMin * time.Duration(min(c.Helpers, 1)), Random: rand.Uint64, Log: c.Log,
	}, c.Clock())
	l.engine.SetSpace(c.Gauge(c.Dir))
	l.describe()
	return l, nil
}

// Run serves until ctx ends, or until the disk fails in a way that leaves its contents unknown.
func (l *Loop) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { l.stop(nil) })()
	if fd, ok := l.disk.Descriptor(); ok {
		if err := l.config.Poller.WakeOn(fd); err != nil {
			l.stop(err)
		}
	}
	l.workers.Go(func() { l.transport.Serve(l.config.Listener) })
	l.workers.Go(l.logWaits)
	l.workers.Go(l.tidy)
	l.workers.Go(l.showMap)
	l.workers.Go(l.watchSpace)
	l.workers.Go(l.keepWitness)
	l.workers.Go(l.scrub)
	l.host(l.takeTurns)
	refuse(append(l.posted.requests, l.inbox.close()...))
	l.engine.Close()
	l.endCrew()
	l.workers.Wait()
	l.transport.Close()
	l.disk.Close()
	l.probe.close()
	if err := context.Cause(l.ctx); err != context.Canceled {
		return err
	}
	return nil
}

// logWaits tells the operator what the node is waiting for, for as long as it does.
func (l *Loop) logWaits() {
	for pause.Until(l.ctx, pause.Beat(waitLogInterval)) {
		waiting := map[string]int{}
		for _, g := range l.Status().Groups {
			waiting[g.Waiting]++
		}
		delete(waiting, "")
		for reason, groups := range waiting {
			l.config.Log.Warn("waiting "+reason, "groups", groups)
		}
	}
}

// showMap reads the map from group 0 once the engine asks for it.
func (l *Loop) showMap() {
	for pause.Until(l.ctx, pause.Beat(showMapInterval)) {
		if !l.status.Load().AwaitsMap {
			continue
		}
		latest, err := l.config.LatestMap(l.ctx)
		if err == nil {
			l.inbox.addEvent(func(e *engine.Engine) { e.MapShown(latest.Version) })
			return
		}
	}
}

// tidy deletes the damaged files that were set aside, once each group's log has had the node vote again.
// It waits out every move: a group that is leaving may need those files, and the node may have no replica to say so.
// The files cannot say which map they have seen, so it goes by none that is older than group 0's.
func (l *Loop) tidy() {
	if paths, _ := l.disk.SetAside(); len(paths) == 0 {
		return
	}
	behind := func(g group.Status) bool { return !g.Voting || !g.Settled || g.Leader == 0 }
	for pause.Until(l.ctx, pause.Beat(waitLogInterval)) {
		latest, err := l.config.LatestMap(l.ctx)
		s := l.status.Load()
		if err != nil || s.plan.Version < latest.Version || s.plan.Moving() > 0 || len(s.Groups) == 0 || slices.ContainsFunc(s.Groups, behind) {
			continue
		}
		if deleted, err := l.disk.DeleteSetAside(); len(deleted) > 0 {
			l.config.Log.Info("has caught up, and deletes the damaged files that it had set aside", "files", deleted, "error", err)
		}
		return
	}
}

// Submit hands requests to their groups, in order, from outside the loop.
// Once the node has stopped, they are answered on the caller's goroutine.
func (l *Loop) Submit(requests ...*group.Request) {
	if !l.inbox.addRequests(requests) {
		refuse(requests)
	}
}

func refuse(requests []*group.Request) {
	for _, req := range requests {
		req.Answer(group.Busy, 0)
	}
}

// SetMap tells the node where groups should now be.
func (l *Loop) SetMap(m *placement.Map) {
	l.inbox.addEvent(func(e *engine.Engine) {
		e.SetMap(m)
		e.MapUnsaved = false
	})
}

// MapUnsaved has the node act as if its disk were full, until it is given a map.
func (l *Loop) MapUnsaved() { l.inbox.addEvent(func(e *engine.Engine) { e.MapUnsaved = true }) }

// Vouch takes an operator's word that this node's disk has forgotten nothing; with force, even against the evidence.
// It returns the groups as they were just before and just after.
func (l *Loop) Vouch(ctx context.Context, force bool) (before, after []group.Status, err error) {
	var was, is *engine.Status
	if err := l.await(ctx, func(e *engine.Engine) {
		if was = e.Status(); force {
			e.ForceVouch()
		} else {
			e.Vouch()
		}
		is = e.Status()
	}); err != nil {
		return nil, nil, err
	}
	return was.Groups, is.Groups, nil
}

// await has the loop run an event. After an error that may still happen.
func (l *Loop) await(ctx context.Context, event func(*engine.Engine)) error {
	done := make(chan struct{})
	l.inbox.addEvent(func(e *engine.Engine) {
		event(e)
		close(done)
	})
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
}

// Memory is what a node may use, and whether it is running short. The first two are as in engine.Config.
type Memory struct {
	DataBytesMax, RoomBytes int64
	Short                   bool // The node is to act as if its data were at the limit.
}

// SetMemory replaces it.
func (l *Loop) SetMemory(m Memory) {
	l.inbox.addEvent(func(e *engine.Engine) {
		e.MemoryBytesMax, e.RoomBytes, e.ShortOfMemory = m.DataBytesMax, m.RoomBytes, m.Short
	})
}

// Drain hands over the groups that the node leads. It returns when that is
// done, when nobody is there to take them, or when ctx ends.
func (l *Loop) Drain(ctx context.Context) {
	l.inbox.addEvent((*engine.Engine).Drain)
	couldHandOver := func(g group.Status) bool {
		return g.Leader == l.config.Self && slices.ContainsFunc(g.Followers, func(f consensus.Follower) bool { return f.Live })
	}
	for l.ctx.Err() == nil && slices.ContainsFunc(l.Status().Groups, couldHandOver) && pause.For(ctx, statusInterval) {
	}
}
