package dispatch

import (
	"slices"
	"time"
)

// This file says when a link writes, and who does it. Each connection has a goroutine for that. But to wake it
// takes longer than the write does, so a forwarder's loop writes by itself when it has only a few calls there.
// A crowd's are left to the goroutine, which then seldom sleeps, and writes fuller packets. See journal/a-faster-proxy.md.

const (
	batchBytesMax = 128 << 10

	// A packet costs both ends far more than a call in it does. The more links share a
	// client's calls, the further apart each one writes, so that a large cluster does
	// not cost a packet for each call.
	gapPerBusyLink = 50 * time.Microsecond
	gapMin         = time.Millisecond // a shorter sleep often lasts this long too
	gapMax         = 5 * time.Millisecond

	// A forwarder's link that is owed many replies serves a crowd, of which more are sure to come soon. It too spaces its writes.
	crowdMin    = 16
	gapPerCall  = 8 * time.Microsecond
	crowdGapMax = 400 * time.Microsecond
)

// sendSoon is queue, but may write before it returns.
func (l *link) sendSoon(calls []*Call) {
	long := len(calls) < crowdMin && slices.ContainsFunc(calls, func(call *Call) bool { return len(call.request.body) > batchBytesMax })
	if conn, backlog := l.add(calls); conn == nil || long || backlog >= crowdMin || !l.writeAtOnce(conn) {
		signal(l.wake)
	}
}

// writeAtOnce reports whether it has left nothing for the connection's writer to do.
func (l *link) writeAtOnce(conn *connection) bool {
	if !conn.unblocked || !conn.writing.TryLock() {
		return false
	}
	defer conn.writing.Unlock()
	if now := time.Now(); conn.outlet.IsClogged() || l.gather(now) > 0 || conn.ticket.isAhead(now) {
		return false
	}
	conn.batch = l.takeBatch(conn.batch[:0], &conn.ticket)
	if _, err := conn.Write(conn.batch); err != nil {
		conn.Close()
	}
	l.keepTime(&conn.ticket, time.Now())
	return len(conn.batch) < batchBytesMax && !conn.outlet.IsClogged()
}

// write is the connection's writer. It returns once the connection is of no more use.
func (l *link) write(conn *connection, readDone <-chan struct{}) {
	idle := time.NewTicker(idleMax)
	defer idle.Stop()
	for sent := 0; ; {
		if sent < batchBytesMax {
			time.Sleep(l.gather(time.Now()))
		}
		var usable bool
		if sent, usable = l.writeBatch(conn); !usable {
			return
		} else if sent > 0 {
			continue
		}
		select {
		case <-l.wake:
		case <-idle.C:
			if time.Since(l.lastUsed()) >= idleMax {
				return
			}
		case <-readDone:
			return
		}
	}
}

func (l *link) lastUsed() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.usedAt
}

// writeBatch waits for the network. It writes in pieces, so that the outlet need not keep a copy of a large value.
func (l *link) writeBatch(conn *connection) (sent int, usable bool) {
	conn.writing.Lock()
	defer conn.writing.Unlock()
	if conn.outlet.Drain() != nil || conn.ticket.isAhead(time.Now()) {
		return 0, false
	}
	conn.batch = l.takeBatch(conn.batch[:0], &conn.ticket)
	for piece := range slices.Chunk(conn.batch, 2*batchBytesMax) {
		if _, err := conn.Write(piece); err != nil || conn.outlet.Drain() != nil {
			return 0, false
		}
	}
	if len(conn.batch) > 0 {
		l.keepTime(&conn.ticket, time.Now())
	}
	return len(conn.batch), true
}

// keepTime asks the node for the time now and then, if tokens go by that.
func (l *link) keepTime(t *ticket, now time.Time) {
	if c := l.node.client; c.options.ClusterTime && now.Sub(t.askedAt) > askTimeEvery && !c.closed.Load() {
		t.askedAt = now
		l.askGreeting(now, t.learnTime)
	}
}

// gather returns how much longer to let calls gather. Unless there is a crowd, a call
// waits only behind earlier ones, and for at most half as long as they have.
func (l *link) gather(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if crowd := l.sent.unanswered(); l.takesNumbers && crowd >= crowdMin {
		return min(time.Duration(crowd)*gapPerCall, crowdGapMax) - now.Sub(l.usedAt)
	}
	gap := min(time.Duration(l.node.client.busyLinks.Load())*gapPerBusyLink, gapMax)
	if gap < gapMin || l.unsent.len() == 0 || l.sent.len() == 0 {
		return 0
	}
	sent := l.sent.all()
	oldest, newest := sent[0].at, sent[len(sent)-1].at
	return min(gap-now.Sub(newest), now.Sub(oldest)/2)
}

// takeBatch moves calls from unsent to sent, and returns their bytes.
func (l *link) takeBatch(batch []byte, ticket *ticket) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unsent.len() == 0 {
		return batch
	}
	now := time.Now()
	batch = l.checkStale(batch, now)
	for l.unsent.len() > 0 && len(batch) < batchBytesMax {
		warmAhead(l.unsent.all(), 0)
		call := l.unsent.pop()
		var number int64
		if l.takesNumbers && call.takesNumber() {
			number = l.sent.nextNumber()
		}
		batch = call.appendAttempt(batch, ticket, number, now, l.node.client.options.Recorder)
		l.sent.push(attempt{call: call, slot: call.slot, large: call.request.isLarge(), batch: call.Batch != nil, at: now})
	}
	return batch
}
