package front

import (
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/leading"
	"github.com/harrowgate/tappet/internal/net/lobby"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	connectionsDefault = 1 << 16
	// A client must leave as many connections free as it has, up to one part in so many of all.
	connectionParts = 16
	// A client must have logged in within so many bytes of commands.
	strangerBytesMax = 4 << 10
	// A loop that leaves a request unread for so long has more than it can do.
	queuedLong = 100 * time.Millisecond
)

// A census counts the connections that have logged in. The door keeps it, so that to be refused costs the loop nothing.
type census struct {
	all               atomic.Int64
	closed            atomic.Int64  // of those, the ones that count only until their calls are answered
	outgoing          atomic.Int64  // the connections that forwarders have to the nodes
	admitted, refused atomic.Uint64 // since the start
	mu                sync.Mutex
	of                map[origin]int
	spares            spares
}

func (c *census) open() int { return int(max(0, c.all.Load()-c.closed.Load())) }

func (c *census) add(from origin, n int) (all, own int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.of[from] += n; c.of[from] == 0 {
		delete(c.of, from)
	}
	return int(c.all.Add(int64(n))), c.of[from]
}

// Door counts the clients who have logged in at any of the process's addresses. Strangers have no say in who leads, so it leaves them out.
func (s *Server) Door() leading.Door {
	return leading.Door{Admitted: s.connections.admitted.Load(), Refused: s.connections.refused.Load()}
}

// probesFor says how the kernel finds out that the client of an idle connection has gone, as it may during a cut (B3013). All who have
// gone may come again at once, and two thirds of the room is enough for that. So those beyond the first third get less time.
// A connection is not idle until its replies are acknowledged, so none of those is lost in this way.
// One that subscribes or waits is probed for far longer, since its client sends nothing, and so would never learn of the end (B3593).
func probesFor(open, most int) net.KeepAliveConfig {
	if open > most/3 {
		return net.KeepAliveConfig{Enable: true, Idle: 3 * time.Second, Interval: time.Second, Count: 5}
	}
	return net.KeepAliveConfig{Enable: true, Idle: 8 * time.Second, Interval: 2 * time.Second, Count: 7}
}

// greet takes a new client as far as a loop, which it reaches only once it has logged in.
func (s *Server) greet(guest *lobby.Guest) {
	c := &conn{server: s, socket: poll.Wrap(guest), version: resp.V2, connLogin: connLogin{credentials: new(Credentials)}, session: s.sessions.Add(1)}
	var err error
	var handshake sync.WaitGroup // Its deep stack is not to outlast it.
	handshake.Go(func() { c.stream, err = s.config.TLS.Secure(c.socket) })
	if handshake.Wait(); err != nil {
		s.dropped.Add(1)
		return
	}
	if secure, ok := c.stream.(security.Conn); ok {
		c.stream, c.secure, c.footprint = secure.Conn, secure, secure.Footprint()
		if s.config.Users != nil && secure.IsEmpty() {
			guest.AwaitUse(spareBytes+secure.Shed(), patienceTicks*s.config.tick, seats{s})
		}
	}
	var replies []byte
	if s.config.Users == nil {
		c.setRights(security.Rights{Role: security.Admin})
	} else if replies = c.awaitLogin(guest); c.rights.Role == security.Nobody {
		if string(replies) != ok { // A lone QUIT is how peers see that this port can be reached.
			s.dropped.Add(1)
		}
		guest.SetDeadline(time.Now().Add(s.config.tick))
		c.stream.Write(replies)
		if c.isSecure() {
			c.secure.CloseWrite()
		}
		guest.CloseWrite()
		io.Copy(io.Discard, guest) // closing while input still arrives would reset the replies away
		return
	}

	guest.Admit()
	c.origin = origin{tcp.Source(guest), c.login}
	most := s.connectionsAllowed()
	all, own := s.connections.add(c.origin, 1)
	s.closeExcessSpares()
	_ = guest.SetKeepAliveConfig(probesFor(all, most)) // It fails only for a connection that has ended.
	if most-all < min(own-1, most/connectionParts) {
		s.dropped.Add(1)
		s.connections.refused.Add(1)
		guest.SetDeadline(time.Now().Add(s.config.tick))
		c.stream.Write(resp.AppendError(nil, "ERR max number of clients reached"))
		guest.Close()
	} else if c.socket.Detach() == nil && c.send(replies) == nil && s.emptiest().adopt(c) {
		s.connections.admitted.Add(1)
		return
	}
	s.connections.add(c.origin, -1)
	c.socket.Release()
}

// checkWaitForGo has newcomers wait if this connection's request has. One that has other calls under way may only be waiting for those.
func (c *conn) checkWaitForGo() {
	if c.loop.now-c.readableAt >= queuedLong && c.readable && c.head == nil && !c.paused {
		c.server.config.Lobby.Yield()
	}
}

// awaitLogin answers a stranger until it has logged in or has had its chance. It returns
// the replies that it has yet to send, and leaves the input that follows a login in c.in.
func (c *conn) awaitLogin(guest *lobby.Guest) (replies []byte) {
	room := make([]byte, strangerBytesMax)
	for read, taken := 0, 0; c.rights.Role == security.Nobody; {
		args, n, err := resp.ParseCommand(room[taken:read], nil)
		if err != nil {
			return resp.AppendError(replies, "ERR "+err.Error())
		}
		if taken += n; n == 0 {
			if read == len(room) || c.send(replies) != nil {
				return resp.AppendError(replies, errNoAuth)
			}
			replies = nil
			if n, err = c.stream.Read(room[read:]); n == 0 && err != nil {
				return resp.AppendError(nil, errNoAuth)
			}
			read += n
		} else if len(args) > 0 {
			var w command.Word
			switch cmd := commands[string(w.Of(args[0]))]; {
			case cmd == nil || cmd.role > security.Nobody:
				replies = resp.AppendError(replies, errNoAuth)
			case cmd.Name == "quit":
				return append(replies, ok...)
			default:
				if credentials, unknown := c.server.unknownLogin(cmd, args); unknown {
					// The question can take seconds, and only a write shows that the stranger's time is up, or that the lobby has closed.
					if c.send(replies) != nil {
						return resp.AppendError(replies, errNoAuth)
					}
					replies = nil
					c.loginUnchecked = c.server.learnLogin(guest, credentials)
				}
				replies = cmd.local(c, args, replies)
			}
		}
		if c.rights.Role != security.Nobody {
			c.in = slices.Clone(room[taken:read])
		}
	}
	return replies
}

// learnLogin charges a guest for the question's time, unless another has asked the same. A replaced password may be tried by many at once.
func (s *Server) learnLogin(guest *lobby.Guest, who Credentials) (err error) {
	ask := func() { err = s.config.Plain.LearnLogin(who) }
	if _, isAsked := s.loginsAsked.LoadOrStore(who, nil); isAsked {
		guest.Await(ask)
	} else {
		ask()
		s.loginsAsked.Delete(who)
	}
	return err
}

func (c *conn) send(replies []byte) (err error) {
	if len(replies) > 0 {
		_, err = c.stream.Write(replies)
	}
	return err
}
