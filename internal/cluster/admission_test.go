package cluster

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/format"
)

// answering is a Dial that leads to a node that answers so.
func answering(to func(hello) answer) func(context.Context, string) (net.Conn, error) {
	return func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			var h hello
			if gossip.ReadFrame(far, &h, helloBytesMax) == nil {
				_ = gossip.WriteFrame(far, to(h))
			}
		}()
		return near, nil
	}
}

// Group 0 is down. The directory is empty, or has lost only its record.
func TestANodeThatIsLetInCanRestartWithItsFlags(t *testing.T) {
	offered := foundWith(t, "").Next()
	offered.Node(1).Zone = "a"
	for _, owner := range []disk.Owner{{}, {Cluster: offered.Cluster, Node: 1}} {
		for zone, fits := range map[string]bool{"": true, "a": true, "f": false} {
			m := open(t, t.TempDir())
			m.config.Zone, m.config.Owner, m.unheardSince = zone, owner, time.Now().Add(-keepNumberAfter)
			m.config.Dial = answering(func(h hello) answer {
				if h.Change.Join != nil {
					return answer{Error: "group 0 has no leader"}
				}
				return answer{Levels: format.Spoken, Map: offered.Encode(), MayKeep: true}
			})
			if err := m.join(t.Context(), "seed"); closed(m.admitted) != fits || !fits && !strings.Contains(err.Error(), "zone") {
				t.Errorf("in zone %q, with the store of %v, joining gives %v", zone, owner, err)
			}
			if _, err := Open(m.config); err != nil {
				t.Errorf("in zone %q, with the store of %v, a restart gives %v", zone, owner, err)
			}
		}
	}
}

// Node 1 is dead, and a group that has stopped holds up its removal. Node 6 came under its name and address, and has been removed in its stead.
func TestTheSuccessorOfANodeThatIsLeavingLeavesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, stuck := open(t, t.TempDir()), foundWith(t, "").Next()
		stuck.Node(1).State = placement.Leaving
		stuck.StartMoves(placement.NewView(stuck, 0))
		_ = stuck.Add(placement.Node{Name: "n1"})
		stuck.Node(6).State = placement.Removed
		if !slices.Contains(stuck.Groups[1].Holders(), 1) || m.admitAs(stuck.Node(6), stuck) != nil {
			t.Fatalf("the map is %+v", stuck)
		}
		close(m.running)
		m.config.Dial = answering(func(hello) answer {
			t.Error("it asks to be let in again")
			return answer{Error: "no"}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		go func() {
			for ctx.Err() == nil {
				select {
				case m.caller <- "a peer that calls for node 1":
				case <-ctx.Done():
				}
			}
		}()
		if err := m.stay(ctx); !errors.As(err, new(Removed)) || !strings.Contains(err.Error(), "was removed") {
			t.Errorf("it ends with %v", err)
		}
	})
}

// Builds from before format levels name none.
var otherBuilds = []format.Range{{}, {Oldest: 1, Newest: format.Spoken.Oldest - 1}, {Oldest: format.Spoken.Newest + 1, Newest: 99}}

func TestANodeJoinsNoClusterOfAnotherBuild(t *testing.T) {
	for _, levels := range otherBuilds {
		m, offered := open(t, t.TempDir()), foundWith(t, "")
		m.config.Dial = answering(func(h hello) answer {
			if h.Change.Join != nil {
				t.Errorf("it asks a cluster of %v for a place", levels)
			}
			return answer{Levels: levels, Map: offered.Encode()}
		})
		if err := m.join(t.Context(), "seed"); err != errOtherBuild || closed(m.admitted) {
			t.Errorf("with %v it answers %v, and has %+v", levels, err, m.identity())
		}
	}
}

func TestANodeOfAnotherBuildIsGivenNoPlace(t *testing.T) {
	m := open(t, t.TempDir())
	if err := m.admit(foundWith(t, m.nonce)); err != nil {
		t.Fatal(err)
	}
	for _, levels := range otherBuilds {
		for _, h := range []hello{{Keep: 2}, {Change: m.joining(m.admission.Map, 0)}, {Cluster: "c", From: 2, Change: m.joining(m.admission.Map, 0)}} {
			h.Purpose, h.Levels = forChange, levels
			if err := m.screen(&h); !errors.Is(err, errOtherBuild) {
				t.Errorf("%+v gets %v", h, err)
			}
		}
	}
}

// The node must not take such a record for a damaged one, which it would fetch again and write over.
func TestANodeDoesNotStartAboveItsFormatLevel(t *testing.T) {
	m, later := open(t, t.TempDir()), foundWith(t, "")
	later.Level = format.Spoken.Newest + 1
	if err := writeRecord(m.config.FS, m.config.Dir, 1, later); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(m.config); !errors.Is(err, placement.ErrLevel) {
		t.Errorf("it opens with %v", err)
	}
}

type failingSyncs struct {
	wal.FS
	err error
}

func (f failingSyncs) SyncDir(string) error { return f.err }

// mapless is a store that is never to be given a map.
type mapless struct {
	Store
	told bool
}

func (s *mapless) MapUnsaved() { s.told = true }

func TestAFailedSyncOfTheMapEndsTheNodeAndAFullDiskDoesNot(t *testing.T) {
	for failure, want := range map[error]error{syscall.EIO: wal.ErrSync, syscall.ENOSPC: nil} {
		synctest.Test(t, func(t *testing.T) {
			m := open(t, t.TempDir())
			if err := m.admit(foundWith(t, m.nonce)); err != nil {
				t.Fatal(err)
			}
			store := &mapless{}
			m.config.FS, m.store = failingSyncs{m.config.FS, failure}, store
			offer(m.newMap, struct{}{})
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if err := m.followMap(ctx); !errors.Is(err, want) || err == nil && !store.told {
				t.Errorf("%v ends in %v, and the store was told: %v", failure, err, store.told)
			}
		})
	}
}
