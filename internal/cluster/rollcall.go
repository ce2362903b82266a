package cluster

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Nodes that `tappet recover` gave up may be started together, and hear each other sooner than the survivors. So a node that
// starts sends nothing for its replicas until it has asked the others whether it was given up (F12 of spec/recover.md).

const (
	// rollCallMax is three round trips of 500 ms, for TCP, TLS and the hello. The disk is read meanwhile.
	rollCallMax = 1500 * time.Millisecond
	// Every survivor knows of a recovery, so a large cluster need not be asked in full.
	rollCallNodesMax = 64
)

// callRoll ends the roll call once each peer has answered or failed to, unless one says that this node was given up.
// A welcome from a peer that is past its own ends it sooner; see dial.
func (m *Member) callRoll(ctx context.Context, seeds []string) {
	var addrs []string
	for _, n := range m.admission.Map.Present() {
		if n.ID != m.admission.Self && !m.admission.Map.IsLost(n.ID) {
			addrs = append(addrs, n.Peer)
		}
	}
	if m.admission.Found || len(addrs) == 0 {
		m.endRollCall()
		return
	}
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	addrs = append(addrs[:min(len(addrs), rollCallNodesMax)], seeds...)
	slices.Sort(addrs)
	var asking sync.WaitGroup
	for _, addr := range slices.Compact(addrs) {
		asking.Go(func() {
			if conn, _, err := m.dial(ctx, addr, hello{Purpose: forRollCall}); err == nil {
				conn.Close()
			}
		})
	}
	defer time.AfterFunc(rollCallMax, m.endRollCall).Stop()
	asking.Wait()
	m.endRollCall()
}

func (m *Member) endRollCall() { m.rollCall.Do(func() { close(m.rollCalled) }) }

// noteGivenUp has the node end. If its roll call is not over, it never will be.
func (m *Member) noteGivenUp() {
	m.rollCall.Do(func() {})
	offer(m.lost, struct{}{})
}
