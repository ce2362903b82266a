package cluster

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Nodes that `tappet recover` gave up may be started together, and hear each other sooner than the survivors. So a node that
// starts serves no client until it has asked the others whether it was given up (F12 of spec/recover.md).

const (
	// rollCallMax is three round trips of 500 ms, for TCP, TLS and the hello. The disk is read and leaders are elected meanwhile.
	rollCallMax = 1500 * time.Millisecond
	// Every survivor knows of a recovery, so a large cluster need not be asked in full.
	rollCallNodesMax = 64
)

// callRoll begins the roll call, which ends once each peer and the archive have answered or failed to, unless one says that this node was given up.
// A welcome from a peer that is past its own ends it sooner; see dial.
func (m *Member) callRoll(ctx context.Context, seeds []string) {
	if m.admission.Found || len(m.peersToCall(nil)) == 0 {
		m.endRollCall()
		return
	}
	time.AfterFunc(rollCallMax, m.endRollCall)
	go func() {
		var asking sync.WaitGroup
		asking.Go(func() { m.askArchive(ctx) })
		m.callPeers(ctx, m.peersToCall(seeds), func(string, answer, error) {})
		asking.Wait()
		m.endRollCall()
	}()
}

// askArchive is for nodes that are cut off from the survivors, and not from the archive's place. A running peer's welcome outranks it.
func (m *Member) askArchive(ctx context.Context) {
	if m.archiver == nil {
		return
	}
	if err := m.archiver.Overruled(ctx, m.admission.Map, m.admission.Self); err != nil && !m.welcomed.Load() {
		m.rollCall.Do(func() {})
		offer(m.overruled, err)
	}
}

// peersToCall returns the seeds, and the addresses of the other nodes, or of some of them if there are many.
func (m *Member) peersToCall(seeds []string) (addrs []string) {
	for _, n := range m.admission.Map.Present() {
		if n.ID != m.admission.Self && !m.admission.Map.IsLost(n.ID) {
			addrs = append(addrs, n.Peer)
		}
	}
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	addrs = append(addrs[:min(len(addrs), rollCallNodesMax)], seeds...)
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// callPeers says hello to all the addresses at once, and returns when it has handed over each answer.
func (m *Member) callPeers(ctx context.Context, addrs []string, take func(addr string, a answer, err error)) {
	var asking sync.WaitGroup
	for _, addr := range addrs {
		asking.Go(func() {
			conn, a, err := m.dial(ctx, addr, hello{Purpose: forRollCall, Waiting: m.waiting()})
			if err == nil {
				conn.Close()
			}
			take(addr, a, err)
		})
	}
	asking.Wait()
}

// MayServe returns a channel that is closed once the roll call is over.
func (m *Member) MayServe() <-chan struct{} { return m.rollCalled }

func (m *Member) endRollCall() { m.rollCall.Do(func() { close(m.rollCalled) }) }

// noteGivenUp has the node end. If its roll call is not over, it never will be.
func (m *Member) noteGivenUp() {
	m.rollCall.Do(func() {})
	offer(m.lost, struct{}{})
}
