package front

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func init() {
	register(
		row{Row: named("role", 1), role: security.ReadOnly, local: tellRole},
		row{Row: named("reset", 1), role: security.Nobody, local: reset},
		row{Row: named("client|info", 2), role: security.ReadOnly, local: clientInfo},
		row{Row: named("client|list", -2), role: security.ReadOnly, slow: clientList, weight: surveyWeight, ofProcess: true},
		row{Row: named("client|kill", -3), role: security.Admin, slow: clientKill, weight: surveyWeight, ofProcess: true},
	)
}

// This file has the commands that list and end the connections of one address.

// visitsMax is how many connections such a command looks at in one turn of a loop.
const visitsMax = 128

// lister lets one such command run at a time, so that together they take little of each turn.
var lister = make(core, 1)

const errBusyLooking resp.ServerError = "TRYAGAIN too many clients are listing the connections, or the node is stopping"

// A profile is what a connection keeps only for people to see.
type profile struct {
	openedAt                time.Duration
	library, libraryVersion string
	latest                  *command.Row // It is nil before the first command.
	commands                uint64
	user                    *Tally // It is nil until it is needed, and again after each login.
	ownLabel, relayedLabel  string // See call.Label.
}

// setInfo is CLIENT SETINFO.
func (c *conn) setInfo(attribute, value []byte) error {
	var w command.Word
	field := map[string]*string{"lib-name": &c.library, "lib-ver": &c.libraryVersion}[string(w.Of(attribute))]
	if field == nil {
		return fmt.Errorf("ERR Unrecognized option '%.64s'", attribute)
	}
	// Redis refuses what would break a line of CLIENT LIST. Earlier releases of Tappet took anything, so this keeps the rest.
	*field = string(bytes.Map(func(r rune) rune {
		if unfitForName(r) {
			return '_'
		}
		return r
	}, value[:min(len(value), clientNameBytesMax)]))
	return nil
}

// kind is the connection's type in CLIENT LIST and CLIENT KILL.
func (c *conn) kind() string {
	if c.subscriber.HasTopics() {
		return "pubsub"
	}
	return "normal"
}

// appendLine appends the connection's line of CLIENT LIST.
func (c *conn) appendLine(b []byte) []byte {
	flags, queued, latest, now := "", -1, "NULL", c.loop.now
	if c.inMulti() {
		flags, queued = "x", c.txn.Len()
	}
	if c.subscriber.HasTopics() {
		flags += "P"
	}
	if c.waits() {
		flags += "b"
	}
	if c.latest != nil {
		latest = c.latest.Name
	}
	return fmt.Appendf(b, "id=%d addr=%s laddr=%s name=%s age=%d idle=%d flags=%s db=%d sub=%d psub=%d ssub=%d multi=%d qbuf=%d omem=%d tot-mem=%d "+
		"cmd=%s user=%s resp=%d lib-name=%s lib-ver=%s tot-cmds=%d\n",
		c.session, c.socket.RemoteAddr(), c.socket.LocalAddr(), c.name, (now-c.openedAt)/time.Second, (now-max(c.openedAt, c.readableAt))/time.Second,
		cmp.Or(flags, "N"), c.database, c.subscriber.Count(pubsub.Channel), c.subscriber.Count(pubsub.Pattern), c.subscriber.Count(pubsub.ShardChannel),
		queued, len(c.in)+c.aheadBytes, len(c.socket.Unsent())+c.subscriber.Behind(), c.held[budget.Buffers],
		latest, c.login.Name(), c.version, c.library, c.libraryVersion, c.commands)
}

func clientInfo(c *conn, _ [][]byte, b []byte) []byte {
	return c.version.AppendText(b, string(c.appendLine(nil)))
}

// A filter picks the connections that pass all of its tests.
type filter []func(*conn) bool

func (f filter) passes(c *conn) bool {
	return !slices.ContainsFunc(f, func(test func(*conn) bool) bool { return !test(c) })
}

// parseFilter reads the options that CLIENT LIST and CLIENT KILL share.
func (t task) parseFilter(args [][]byte, skipsSelf bool) (f filter, err error) {
	for len(args) > 0 {
		if len(args) < 2 {
			return nil, command.ErrSyntax
		}
		var w command.Word
		option, value, used := string(w.Of(args[0])), string(args[1]), 2
		lower := strings.ToLower(value)
		switch n, isNumber := resp.ParseInt(args[1]); {
		case option == "id":
			ids := map[int64]bool{}
			for ; isNumber && n > 0; used++ {
				if ids[n], isNumber = true, false; used < len(args) {
					n, isNumber = resp.ParseInt(args[used])
				}
			}
			if used--; len(ids) == 0 {
				return nil, resp.ServerError("ERR client-id should be greater than 0")
			}
			f = append(f, func(c *conn) bool { return ids[int64(c.session)] })
		case option == "type" && slices.Contains([]string{"normal", "pubsub", "master", "primary", "replica", "slave"}, lower):
			f = append(f, func(c *conn) bool { return c.kind() == lower })
		case option == "type":
			return nil, fmt.Errorf("ERR Unknown client type '%.64s'", value)
		case option == "addr":
			f = append(f, hasAddr(value))
		case option == "laddr":
			f = append(f, func(c *conn) bool { return c.socket.LocalAddr().String() == value })
		case option == "user":
			f = append(f, func(c *conn) bool { return c.login.Name() == value })
		case option == "name":
			f = append(f, func(c *conn) bool { return c.name == value })
		case option == "maxage" && isNumber && n > 0:
			f = append(f, func(c *conn) bool { return int64((c.loop.now-c.openedAt)/time.Second) >= n })
		case option == "skipme" && (lower == "yes" || lower == "no"):
			skipsSelf = lower == "yes"
		default:
			return nil, command.ErrSyntax
		}
		if args = args[used:]; len(f) > filterTestsMax {
			return nil, command.ErrSyntax
		}
	}
	return append(f, func(c *conn) bool { return !skipsSelf || c.session != t.session }), nil
}

const filterTestsMax = 16

func hasAddr(addr string) func(*conn) bool {
	return func(c *conn) bool { return c.socket.RemoteAddr().String() == addr }
}

// clientList shows an admin or a monitor every connection, and any other user only its own.
func clientList(t task, args [][]byte) ([]byte, error) {
	f, err := t.parseFilter(args[2:], false)
	if err != nil {
		return nil, err
	}
	type line struct {
		session uint64
		text    string
	}
	var lines []line
	err = t.visit(f, func(c *conn) {
		if t.maySee(c.login.Name()) || t.rights.HasDuty(security.Monitor) {
			lines = append(lines, line{c.session, string(c.appendLine(nil))})
		}
	})
	slices.SortFunc(lines, func(a, b line) int { return cmp.Compare(a.session, b.session) })
	var text strings.Builder
	for _, l := range lines {
		text.WriteString(l.text)
	}
	return t.version.AppendText(nil, text.String()), err
}

// maySee reports whether the task's sender may see the commands of a user.
func (t task) maySee(user string) bool {
	return t.rights.Role == security.Admin || t.login.Name() == user
}

func clientKill(t task, args [][]byte) ([]byte, error) {
	if len(args) == 3 { // This is the old form, which has only an address.
		killed, err := t.kill(filter{hasAddr(string(args[2]))})
		if err == nil && killed == 0 {
			err = resp.ServerError("ERR No such client")
		}
		return []byte(ok), err
	}
	f, err := t.parseFilter(args[2:], true)
	if err != nil {
		return nil, err
	}
	killed, err := t.kill(f)
	return resp.AppendInt(nil, killed), err
}

// kill closes connections at once, so their commands that have begun may still take effect. Only its own, and one that is blocked, get their replies first.
func (t task) kill(f filter) (killed int64, err error) {
	err = t.visit(f, func(c *conn) {
		if killed++; c.session == t.session || c.waits() && t.isPlain() {
			c.end(sentAway)
		} else {
			c.end(dropped)
		}
	})
	return killed, err
}

// visit calls do for each open connection that passes the filter, on that one's loop. The first loop comes last, so a connection that moves is not missed.
func (s *Server) visit(f filter, do func(*conn)) error {
	hasEnded, seen := false, map[*conn]bool{}
	lister.run(func() {
		for _, l := range slices.Backward(s.loops) {
			hasEnded = l.visit(func(c *conn) {
				if !seen[c] && f.passes(c) {
					seen[c] = true
					do(c)
				}
			})
			if !hasEnded {
				return
			}
		}
	})
	if !hasEnded {
		return errBusyLooking
	}
	return nil
}

// visit takes a few of the loop's open connections in each turn. It reports false if the loop has stopped first.
func (l *loop) visit(do func(*conn)) bool {
	var left []*conn // See poll.keepThread for why this is not an iterator.
	more := true
	some := func() {
		if left == nil {
			left = slices.Collect(maps.Keys(l.conns))
		}
		n := min(len(left), visitsMax)
		for _, c := range left[:n] {
			if l.conns[c] && c.phase == serving {
				do(c)
			}
		}
		left, more = left[n:], n < len(left)
	}
	for l.await(some) && more {
	}
	return !more
}

// await runs an errand on the loop, for another goroutine. It reports false if the loop has stopped first.
func (l *loop) await(errand func()) bool {
	done := make(chan struct{})
	l.soon(func() {
		if !l.ended {
			l.readClock()
			errand()
			close(done)
		}
	})
	select {
	case <-done:
		return true
	case <-l.stopped:
		return false
	}
}

// reset is RESET. The connection goes on naming its cluster, since it still leads to the same one.
func reset(c *conn, _ [][]byte, b []byte) []byte {
	c.endTransaction()
	if c.subscriber != nil { // It has no topics by now, but a listener is also told of gaps.
		c.subscriber.LeaveAll()
	}
	c.version, c.database, c.name, c.ownLabel, c.unordered = resp.V2, 0, "", "", false
	if c.server.config.Users != nil {
		c.login, c.user, c.credentials = security.Login{}, nil, new(Credentials)
		c.setRights(security.Rights{})
	}
	return resp.AppendStatus(b, "RESET")
}

// tellRole is ROLE. As in CLUSTER SLOTS, every node is a master with no replicas.
func tellRole(_ *conn, _ [][]byte, b []byte) []byte {
	return resp.AppendArray(resp.AppendInt(resp.AppendBulk(resp.AppendArray(b, 3), "master"), 0), 0)
}
