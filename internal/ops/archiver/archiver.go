// Package archiver writes the continuous archive. It gives package archiving, which makes the decisions, a clock, a place and the other nodes.
//
// No request waits for anything here. A write to a place may hang for ever, so nothing waits for one either, except the next write of its kind.
package archiver

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/archiving"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
)

// A Store is the node's replicas.
type Store interface {
	Submit(...*group.Request)
	Status() *engine.Status
	Visit(context.Context, func(*engine.Engine)) error
	AgreedTime() time.Time
	Monotonic() time.Duration // This is the clock by which the engine runs.
}

// An Archiver is one node's part in the archive.
type Archiver struct {
	Member         *cluster.Member
	MemoryBytesMax int64 // This is the node's limit on data.
	ShortOfMemory  func() bool
	Hardware       disk.Hardware
	Log            *slog.Logger

	shipping atomic.Pointer[shipping] // It is nil while the archive is off.
	errands  atomic.Int32             // These are being run for other nodes.
}

// RoomBytes bounds the spool, and likewise the log that the replicas keep for the archive. It gives way when the node is short of memory.
func (a *Archiver) RoomBytes() int64 {
	if a.ShortOfMemory() {
		return 8 << 20
	}
	return min(max(a.MemoryBytesMax/8, 32<<20), 256<<20)
}

// Run writes one history after another, as the map says, until ctx ends.
func (a *Archiver) Run(ctx context.Context, store Store) {
	go a.followFleet(ctx)
	for pause.Until(ctx, pause.Beat(controller.CutEvery)) {
		if m := a.Member.View().Map; m.IssuesMarks() {
			a.write(ctx, store, m)
		}
	}
}

// write returns once the map has left the history.
func (a *Archiver) write(ctx context.Context, store Store, m *placement.Map) {
	writing, stop := context.WithCancel(ctx)
	defer stop()
	a.Log.Info("writing the archive", "place", m.Settings.Archive, "history", m.Archive.History)
	s := newShipping(a, store, m)
	a.shipping.Store(s)
	defer a.shipping.Store(nil)
	go s.ways.mend(writing)
	go s.storePieces(writing)
	go s.storeBases(writing)
	go s.sealWhileLeading(writing)
	for s.isCurrent() && s.awaitPoll(writing) {
		s.collect(writing)
	}
	s.locked(func() { s.shipper.SetRoom(0) }) // A write that hangs would otherwise keep the spool.
}

// Overview says how the archive stands, or returns nil while it is off.
func (a *Archiver) Overview() *archiving.Overview {
	if s := a.shipping.Load(); s != nil && s.isCurrent() {
		return s.overview()
	}
	return nil
}

// wake is a channel with room for one signal.
type wake chan struct{}

func newWake() wake { return make(wake, 1) }

func (w wake) signal() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// await reports whether a signal came before ctx ended.
func (w wake) await(ctx context.Context) bool {
	select {
	case <-w:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
