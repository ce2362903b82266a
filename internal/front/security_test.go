package front

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/net/lobby"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestRoles(t *testing.T) {
	var users security.Users
	passwords := strings.NewReplacer("$R", users.Add("r", security.ReadOnly), "$W", users.Add("default", security.ReadWrite),
		"$A", users.Add("a", security.Admin))
	r := newRig(t, Config{
		Users: func() *security.Users { return &users },
		Admin: map[string]AdminFunc{"x": func(context.Context, []byte) (any, error) { return 1, nil }},
	})
	u := r.dial()
	for name := range commands {
		if name != "auth" && name != "quit" && name != "reset" {
			r.dial().play(name + " -> NOAUTH…") // One connection may send too little before it logs in.
		}
	}
	u.play(passwords.Replace(`
		AUTH a $R -> WRONGPASS…
		HELLO 3 AUTH nobody "" -> WRONGPASS…
		GET k -> NOAUTH…
		HELLO 3 AUTH r $R -> {…
		GET k -> nil`))
	for name, cmd := range commands {
		if cmd.Flags&(command.Write|command.Scripted) == command.Write { // Another test compares these flags with Valkey's.
			u.play(name + " k -> NOPERM…")
		}
	}
	u.play(passwords.Replace(`
		EVAL "return {redis.call('get','k'),redis.acl_check_cmd('set')}" 1 k -> [nil nil]
		SCRIPT LOAD "return redis.call('set','k',1)" -> "…
		EVAL "return redis.call('set','k',1)" 0 -> ERR ACL failure in script…
		EVALSHA 8cef838fa3692d655ea2deab5c310317dfd7878d 1 k -> ERR ACL failure in script…
		AUTH $W -> OK
		SET k v -> OK
		TAPPET x -> NOPERM…
		AUTH a $A -> OK
		TAPPET x -> "1"`))
}

// A refusal that may pass must use up the attempt, as any other answer does.
func TestAFirstAttemptRunsOnlyOnceThoughItsUsersRoleChanges(t *testing.T) {
	var users security.Users
	reader := resp.Dialer{Username: "r", Password: users.Add("r", security.ReadOnly)}
	writer := users.Add("w", security.ReadWrite)
	c := newRig(t, Config{Users: func() *security.Users { return &users }}).dialWith(reader)
	c.send(encode("CLIENT", "TICKET"))
	token := func() string { return uuid.Must(uuid.NewV7()).String() }
	words := strings.NewReplacer("$T", strings.Trim(c.reply(), `"`), "$A", token(), "$B", token(), "$C", token(), "$R", reader.Password, "$W", writer)
	c.play(words.Replace(`
		FIRST $T ONCE n $A INCR n -> NOPERM…
		AUTH w $W -> OK
		FIRST $T ONCE n $A INCR n -> UNCERTAIN…
		MULTI -> OK
		FIRST $T ONCE n $B INCR n -> ERR…
		DISCARD -> OK
		FIRST $T ONCE n $B INCR n -> UNCERTAIN…
		FIRST $T ONCE n $C INCR n -> 1
		AUTH r $R -> OK
		FIRST $T ONCE n $C INCR n -> UNCERTAIN…`))
}

func TestStrangersGetLittleTimeAndMemory(t *testing.T) {
	var users, none security.Users
	password := users.Add("ann", security.ReadOnly)
	var current atomic.Pointer[security.Users]
	current.Store(&users)
	r := newRig(t, Config{Users: current.Load, tick: 3 * shortTick})
	ann, silent, chatty, large := r.dialWith(resp.Dialer{Username: "ann", Password: password}), r.dial(), r.dial(), r.dial()

	large.send("*2\r\n$4\r\nAUTH\r\n$100000\r\n" + bigValue[:strangerBytesMax])
	large.expect("NOAUTH…", "EOF")
	for start := time.Now(); ; time.Sleep(shortTick) {
		if chatty.send("AUTH guess\r\n"); chatty.reply() == errNoAuth {
			break
		}
		if time.Since(start) > 20*time.Second {
			t.Fatal("guessing keeps a connection open")
		}
	}
	silent.expect("NOAUTH…", "EOF")

	ann.play("PING -> PONG")
	current.Store(&none)
	ann.expect("NOAUTH…", "EOF")
}

func TestOnlyWhatFollowsALoginReachesALoop(t *testing.T) {
	var users security.Users
	password := users.Add("default", security.ReadWrite)
	r := newRig(t, Config{Users: func() *security.Users { return &users }})
	blank, leaving, u := r.dial(), r.dial(), r.dial()
	blank.send(strings.Repeat("\n", strangerBytesMax) + "AUTH " + password + "\r\n")
	blank.expect("NOAUTH…", "EOF")
	leaving.send("AUTH\r\nQUIT\r\nAUTH " + password + "\r\n")
	leaving.expect("ERR wrong number…", "OK", "EOF")
	u.send("\r\nSET k early\r\nHELLO 3 AUTH default " + password + " SETNAME ann\r\nGET k\r\n" + encode("SET", "k", bigValue) + "CLIENT GETNAME\r\n")
	u.expect("NOAUTH…", "{…", "nil", "OK", `"ann"`)
	if s := r.Stats(); s.Commands != 3 || s.Connections != 1 {
		t.Errorf("the loops saw %d commands, and have %d connections", s.Commands, s.Connections)
	}
}

// This checks the lobby's estimate of what a guest holds.
func TestStrangersHoldBoundedMemory(t *testing.T) {
	hello := func(protocols int) []byte {
		near, far := net.Pipe()
		defer far.Close()
		go tls.Client(near, &tls.Config{InsecureSkipVerify: true, NextProtos: slices.Repeat([]string{"x"}, protocols)}).Handshake()
		record := make([]byte, 1<<16)
		n, _ := far.Read(record)
		return record[:n]
	}
	node, login := newCredentials(t)
	for name, tc := range map[string]struct {
		sent        []byte
		connections int
	}{
		"a record that is only announced": {[]byte{22, 3, 1, 0x40, 0}, 4000},
		"a whole hello":                   {hello(0), 2500},
		"a hello of many small parts":     {hello(7000), 1000},
	} {
		t.Run(name, func(t *testing.T) {
			if files, _ := lobby.Files(); files < 3*tc.connections {
				t.Skip("the limit on open files is too low")
			}
			r := newRig(t, Config{TLS: node.ClientPort(), Users: node.Users, tick: time.Hour})
			before := heapBytes(t)
			for range tc.connections {
				stranger, err := net.Dial("tcp", r.addr)
				for errors.Is(err, syscall.ECONNRESET) { // the port throws out some of so many, and may be quicker than the dial
					stranger, err = net.Dial("tcp", r.addr)
				}
				must(t, err)
				defer stranger.Close()
				stranger.Write(tc.sent)
			}
			await(t, "a user gets in behind them", func() bool {
				conn, err := login.Dial(t.Context(), r.addr)
				return err == nil && conn.Close() == nil
			})
			held := heapBytes(t) - before
			if t.Logf("they hold %d MiB", held>>20); held > 100<<20 {
				t.Fail()
			}
		})
	}
}

func newCredentials(t *testing.T) (*security.Node, resp.Dialer) {
	set := security.Set(filepath.Join(t.TempDir(), "credentials"))
	must(t, set.Create())
	node, err := security.OpenNode(set.NodeDir())
	must(t, err)
	login, err := security.OpenClient(set.LoginDir("app"))
	must(t, err)
	return node, resp.Dialer(login)
}

func TestTLS(t *testing.T) {
	node, login := newCredentials(t)
	r := newRig(t, Config{TLS: node.ClientPort(), Users: node.Users, ConnectionsMax: 20})

	r.dial().play("GET seat -> ERR this port requires TLS")
	for range 100 { // handshakes that never finish
		stalled, err := net.Dial("tcp", r.addr)
		must(t, err)
		defer stalled.Close()
		stalled.Write([]byte{22, 3, 1, 1, 0})
	}

	// Records then straddle reads, and replies outrun the socket.
	u := r.dialWith(login)
	const depth = 20_000
	go io.WriteString(u, encode("SET", "big", bigValue)+strings.Repeat("GET big\r\n", 20)+strings.Repeat("INCR n\r\n", depth)+"QUIT\r\n")
	u.expect("OK")
	for range 20 {
		u.expect(`"` + bigValue + `"`)
	}
	for i := range depth {
		u.expect(fmt.Sprint(i + 1))
	}
	u.expect("OK", "EOF")
}

// What TLS holds when a go ends is read later, though the kernel has nothing more to announce.
func TestNoRecordIsStrandedWhenAGoEnds(t *testing.T) {
	node, login := newCredentials(t)
	r := newRig(t, Config{TLS: node.ClientPort(), Users: node.Users})
	u := r.dialWith(login)
	u.play("PING -> PONG")
	for size := 1; size < 40; size += 3 {
		input := strings.Repeat(encode("GET", strings.Repeat("k", 100)), 20)
		r.mu.Lock()
		for record := range slices.Chunk([]byte(input), size) {
			u.send(string(record))
		}
		r.mu.Unlock()
		u.expect(slices.Repeat([]string{"nil"}, 20)...)
	}
}

func TestIdleConnectionsKeepNoRecords(t *testing.T) {
	const connections = 200
	node, login := newCredentials(t)
	login.TLS.DynamicRecordSizingDisabled = true
	r := newRig(t, Config{TLS: node.ClientPort(), Users: node.Users})
	users := make([]user, connections)
	for i := range users {
		users[i] = r.dialWith(login)
		users[i].play("PING -> PONG")
	}
	before := heapBytes(t)
	for _, u := range users {
		u.send(encode("SET", "k", bigValue[:50_000]))
		u.expect("OK")
	}
	if each := (heapBytes(t) - before) / connections; each > 4<<10 {
		t.Errorf("each keeps %d bytes more", each)
	}
	for _, u := range users {
		u.play("PING -> PONG")
	}
}

// logInOver puts TLS on a connection, whatever name it asks for.
func (r *rig) logInOver(wire net.Conn, login resp.Dialer) user {
	config := login.TLS.Clone()
	config.InsecureSkipVerify = true
	secure := tls.Client(wire, config)
	u := user{&resp.Conn{Conn: secure, Replies: resp.NewReader(secure)}, r.t}
	u.send(encode("AUTH", login.Username, login.Password))
	u.expect("OK")
	return u
}

func TestWhatIsKeptOfALongHelloIsCounted(t *testing.T) {
	const connections = 200
	keeps := func(pad func(*tls.Config)) (counted, uncounted int) {
		node, login := newCredentials(t)
		pad(login.TLS)
		r := newRig(t, Config{TLS: node.ClientPort(), Users: node.Users})
		r.setIntercept(func(req *group.Request) bool {
			counted = req.Caller.(*call).conn.loop.memory.Total(budget.Buffers)
			return false
		})
		before := heapBytes(t)
		for range connections {
			u := r.logInOver(r.dial(), login)
			u.send("GET k\r\n")
			u.expect("nil")
		}
		r.setIntercept(nil)
		return counted / connections, (heapBytes(t) - before - counted) / connections
	}
	counted, usual := keeps(func(*tls.Config) {})
	if counted > 100 {
		t.Errorf("an ordinary idle connection counts for %d bytes", counted)
	}
	for what, pad := range map[string]func(*tls.Config){
		"a long name": func(c *tls.Config) { c.ServerName = bigValue[:24_000] },
		"many protocols": func(c *tls.Config) {
			c.MinVersion, c.MaxVersion, c.NextProtos = tls.VersionTLS12, tls.VersionTLS12, slices.Repeat([]string{bigValue[:240]}, 100)
		},
	} {
		if _, uncounted := keeps(pad); uncounted > usual+12<<10 {
			t.Errorf("with %s, a connection keeps %d bytes that are not counted; an ordinary one keeps %d", what, uncounted, usual)
		}
	}
}
