// Package patience says how long a forwarder keeps a client waiting, and which writes it must not run because they may be copies.
//
// No client says how long it will wait. Some send a write again if its reply is late, and others wait without end but
// take any error as fatal. Until their timeouts they send the same bytes, so the rule never asks who a client is:
//
//  1. Patience is a setting, whose default depends only on the address and the request. It counts from the last progress.
//  2. Nothing is begun for a client that has given up.
//  3. A write that may be a copy of a stalled one does not run.
//  4. A node answers before its client can resend a write elsewhere, or else warns the other nodes. If it freezes or dies, package tally stands in.
//
// spec/patience.md states the rule in full. The package has no I/O and no clock: a time is a reading of any one monotonic clock.
package patience

import (
	"math"
	"time"
)

const (
	// Usual leaves time to notice a deadline and to write the error, within the promised 1.8 s.
	Usual = 1700 * time.Millisecond
	// Brief does the same within 0.9 s, and so before the shortest timeout of a client that resends: redis-rb's 1 s.
	Brief = 800 * time.Millisecond
	// Unlimited lasts for as long as the client stays.
	Unlimited time.Duration = math.MaxInt64
	// WhileHeard does too, unless the connection IsUnheard.
	WhileHeard = Unlimited - 1
)

// Circumstances are all that a request's patience depends on.
type Circumstances struct {
	Login, Listener time.Duration // These are the settings. Each is 0 if there is none.

	AtProxy bool // The forwarder is a proxy, and not a node's plain address.
	Tallied bool // It is a node whose writes have tallies.
	OfQueue bool // The request is in a numbered database, or for a slot that holds a queue of BullMQ's.
	Blocks  bool
	// NearWrite says that its client would resend a write if it timed out: its volley has one, or has more input, which may be one.
	NearWrite bool
}

// For returns how long a request may go without progress, not counting the timeout of a command that blocks.
//
// Plain addresses stand behind load balancers, so a copy may arrive at another node. What has stalled the first write may keep
// a Warning from getting there too, so an error before the client's timeout is the surest way to keep the write from running twice.
// But a job queue takes an error as fatal. So it waits where tallies recognise the copy of a client that has closed its connection.
func For(c Circumstances) time.Duration {
	switch {
	case c.Login != 0:
		return c.Login
	case c.Listener != 0:
		return c.Listener
	case c.OfQueue && (c.AtProxy || c.Blocks):
		return Unlimited
	case c.OfQueue && c.Tallied:
		return WhileHeard
	case c.NearWrite && !c.AtProxy:
		return Brief
	}
	return Usual
}
