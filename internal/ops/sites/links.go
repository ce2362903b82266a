package sites

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/standby"
)

// A call has a connection to itself, which later calls use again. Its answer is two frames: the JSON, and then the data as it is.

const (
	frameBytesMax = 32 << 20
	// dataTimeout is for an answer's data, which may have a long way to go.
	dataTimeout = time.Minute
	// The caller lets go of an idle connection well before the other end does.
	idleMax, idleTimeout = 10 * time.Second, 30 * time.Second
)

type destination struct{ cluster, addr string }

type idleConn struct {
	net.Conn
	since time.Time
}

// links has the connections that no call is using, with the latest last.
type links struct {
	mu   sync.Mutex
	idle map[destination][]idleConn
}

// take returns nil if there is none.
func (l *links) take(to destination) net.Conn {
	l.closeIdle(idleMax)
	l.mu.Lock()
	defer l.mu.Unlock()
	conns := l.idle[to]
	if len(conns) == 0 {
		return nil
	}
	l.idle[to] = conns[:len(conns)-1]
	return conns[len(conns)-1].Conn
}

func (l *links) put(to destination, conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.idle == nil {
		l.idle = map[destination][]idleConn{}
	}
	l.idle[to] = append(l.idle[to], idleConn{conn, time.Now()})
}

func (l *links) closeIdle(after time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for to, conns := range l.idle {
		for ; len(conns) > 0 && time.Since(conns[0].since) >= after; conns = conns[1:] {
			go conns[0].Close() // With TLS, that can wait.
		}
		if l.idle[to] = conns; len(conns) == 0 {
			delete(l.idle, to)
		}
	}
}

func (l *links) closeAll() { l.closeIdle(0) }

func (h *host) Call(calls ...*standby.Call) {
	var calling sync.WaitGroup
	for _, c := range calls {
		calling.Go(func() { c.Answer, c.Err = h.exchange(c) })
	}
	calling.Wait()
}

func (h *host) exchange(c *standby.Call) (a standby.Answer, err error) {
	if v := h.View(); c.Cluster == v.Map.Cluster && c.Addr == v.Peer(v.Self).Peer {
		return h.node.Answer(&c.Question), nil
	}
	to, due := destination{c.Cluster, c.Addr}, time.Now().Add(c.Patience)
	if conn := h.links.take(to); conn != nil { // The node may have restarted since.
		if a, err = h.ask(conn, to, &c.Question, due); err == nil || time.Now().After(due) {
			return a, err
		}
	}
	ctx, cancel := context.WithDeadline(h.ctx, due)
	defer cancel()
	conn, err := h.Member.DialSite(ctx, c.Cluster, c.Addr)
	if err != nil {
		return a, err
	}
	return h.ask(conn, to, &c.Question, due)
}

// ask closes the connection if it fails.
func (h *host) ask(conn net.Conn, to destination, q *standby.Question, due time.Time) (a standby.Answer, err error) {
	defer context.AfterFunc(h.ctx, func() { conn.Close() })()
	_ = conn.SetDeadline(due) // If the connection is broken, the write says so.
	if err = gossip.WriteFrame(conn, q); err == nil {
		err = gossip.ReadFrame(conn, &a, frameBytesMax)
	}
	if err == nil {
		a.Data, err = gossip.ReadBytes(&steadyReader{conn}, frameBytesMax, nil)
	}
	if err != nil {
		conn.Close()
		return standby.Answer{}, err
	}
	h.links.put(to, conn)
	return a, nil
}

// A steadyReader waits for as long as bytes keep coming.
type steadyReader struct{ net.Conn }

func (r *steadyReader) Read(b []byte) (int, error) {
	const silenceMax = 3 * time.Second
	_ = r.SetDeadline(time.Now().Add(silenceMax)) // As above.
	return r.Conn.Read(b)
}

// Serve is that of a cluster.SiteAgent.
func (a *Agent) Serve(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for h := a.running.Load(); h != nil; {
		var q standby.Question
		_ = conn.SetDeadline(time.Now().Add(idleTimeout)) // As above.
		if gossip.ReadFrame(conn, &q, frameBytesMax) != nil {
			return
		}
		answer := h.node.Answer(&q)
		_ = conn.SetDeadline(time.Now().Add(dataTimeout))
		data := net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(answer.Data))), answer.Data}
		if gossip.WriteFrame(conn, answer) != nil {
			return
		} else if _, err := data.WriteTo(conn); err != nil {
			return
		}
	}
}
