package front

import (
	"maps"
	"net/netip"
	"sync"
	"time"
)

// A load balancer sends clients to an address until that has failed several health checks, and may hang up on them if the port is closed.
// So a plain address fails those checks from the start of its drain, and keeps its port open until each host that makes them has had enough.
// A check is a PING that is all that a connection sends after its login, but for INFO and QUIT.
// Only a host that has made such checks gets the error, since programs begin with PING too.

const (
	// By default, HAProxy checks every 2 s. It takes a server for up after two checks, and for down after three.
	checkGapMax                = 3 * time.Second
	checksToPass, checksToFail = 2, 3
	// lastArrivalTime is for the connections that a load balancer has begun before its last check failed.
	lastArrivalTime = 100 * time.Millisecond

	checksTimeMax = checksToFail*checkGapMax + lastArrivalTime

	checkersMax = 256
)

// checkers are the hosts that have made a check within checkGapMax. Any goroutine may use them.
type checkers struct {
	mu  sync.Mutex
	all map[netip.Prefix]checker
}

type checker struct {
	passed, failed int
	hasPrograms    bool          // Its programs' PINGs cannot be told from checks in time, so failures are not counted.
	dueBy          time.Duration // If it has not checked again by then, it is not waited for.
}

// failsCheck answers a health check if that is to fail. It hangs up too, since HAProxy would wait for the reply that it expects until its timeout.
func (c *conn) failsCheck() bool {
	fails := c.server.checkers.note(c.origin.source, c.loop.now, c.server.draining.hasBegun.Load())
	if c.seemsCheck = true; fails {
		c.refuse(errComeBack)
		c.end(sentAway)
	}
	return fails
}

// noteProgram is for each command, which may show that a PING before it was no check.
func (c *conn) noteProgram(cmd *row) {
	if !c.seemsCheck || cmd.Name == "quit" || cmd.Name == "info" {
		return
	}
	c.seemsCheck = false
	cs := &c.server.checkers
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if host, isKnown := cs.all[c.origin.source]; isKnown {
		host.passed, host.hasPrograms = max(0, host.passed-1), true
		cs.all[c.origin.source] = host
	}
}

func (cs *checkers) note(host netip.Prefix, now time.Duration, isDraining bool) (fails bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	maps.DeleteFunc(cs.all, func(_ netip.Prefix, c checker) bool { return c.dueBy <= now })
	c, isKnown := cs.all[host]
	switch fails = isDraining && c.passed >= checksToPass; {
	case !isKnown && len(cs.all) == checkersMax, c.failed == checksToFail, isDraining && !fails:
		return fails
	case !fails:
		c.passed++
	case !c.hasPrograms:
		c.failed++
	}
	if c.dueBy = now + checkGapMax; c.failed == checksToFail {
		c.dueBy = now + lastArrivalTime
	}
	cs.all[host] = c
	return fails
}

// areAwaited reports whether any of them may still be sending clients here.
func (cs *checkers) areAwaited(now time.Duration) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, c := range cs.all {
		if c.passed >= checksToPass && now < c.dueBy {
			return true
		}
	}
	return false
}
