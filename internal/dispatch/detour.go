package dispatch

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
)

// A leader that its peers reach keeps its groups, whether or not this client can reach it. The client then
// goes round: it sends that leader's calls to another node's plain address, which forwards them with their tokens.
// A node's own forwarder may go round too. It says what it is, and the next node then forwards only to leaders, so no call goes in a circle.

const (
	// detourAfter is longer than most elections take, and leaves a proxy time to answer before its deadline.
	detourAfter = 600 * time.Millisecond
	// detourPace is how often the leader is probed, and another way sought if there is none.
	detourPace = 100 * time.Millisecond
)

// A detour is the way round one node.
type detour struct {
	sought atomic.Bool          // A goroutine is in goRound.
	via    atomic.Pointer[node] // This is a plain address, or nil while calls go straight.
}

// target returns where a call goes now.
func (r *routes) target(call *Call) *node {
	leader := r.leader(call.slot)
	if via := leader.detour.via.Load(); via != nil && (call.Batch == nil || !call.Batch.CameRound) {
		return via
	}
	return leader
}

// stranded is told of a node that has kept calls waiting for detourAfter.
func (r *routes) stranded(n *node) {
	switch {
	case n.isPlain.Load():
		n.failed.Store(true)
	case !n.detour.sought.Swap(true):
		go r.goRound(n)
	}
}

// goRound keeps a detour open until the leader answers or leads nothing. The probe has a link of its own,
// since the trouble may be only with one connection, or with a large command on a thin network.
func (r *routes) goRound(leader *node) {
	d := &leader.detour
	defer d.sought.Store(false)
	defer d.via.Store(nil)
	unreached, reached := context.WithCancel(r.client.ctx)
	defer reached()
	go func() {
		for !leader.answersPing(unreached) && pause.For(unreached, detourPace) {
		}
		reached()
	}()
	for pause.For(r.client.ctx, detourPace) && unreached.Err() == nil && r.leadsAny(leader) {
		if via := d.via.Load(); via == nil || via.failed.Swap(false) {
			d.via.Store(r.findPlain(unreached))
		}
	}
}

func (r *routes) leadsAny(n *node) bool {
	for slot := range r.leaders {
		if r.leaders[slot].Load() == n {
			return true
		}
	}
	return false
}

// findPlain returns the plain address of a random node, or nil if that node has none that serves.
func (r *routes) findPlain(ctx context.Context) *node {
	ctx, cancel := context.WithTimeout(ctx, r.client.options.AttemptTimeout)
	defer cancel()
	greeting, err := r.client.Greeting(ctx)
	if err != nil || greeting.Plain == "" {
		return nil
	}
	r.mu.Lock()
	plain := r.node(greeting.Plain)
	r.mu.Unlock()
	if plain.isWayRound.Store(true); !plain.answersPing(ctx) {
		return nil
	}
	return plain
}

// isWayRound reports whether an address serves only for detours.
func (r *routes) isWayRound(addr string) bool {
	r.mu.Lock()
	n := r.byAddr[addr]
	r.mu.Unlock()
	return n != nil && n.isWayRound.Load() && !r.leadsAny(n)
}

func (n *node) answersPing(ctx context.Context) bool {
	if ctx.Err() != nil {
		return false
	}
	answered := make(chan bool, 1)
	n.probeLink().ask(time.Now(), func(r *Reply, err error) { answered <- err == nil && r.kind != '-' }, "PING")
	select {
	case yes := <-answered:
		return yes
	case <-ctx.Done():
		return false
	}
}
