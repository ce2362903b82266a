package server

import (
	"context"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/security"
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
		if name != "auth" && name != "quit" {
			u.play(name + " -> NOAUTH…")
		}
	}
	u.play(passwords.Replace(`
		AUTH a $R -> WRONGPASS…
		HELLO 3 AUTH nobody "" -> WRONGPASS…
		GET k -> NOAUTH…
		HELLO 3 AUTH r $R -> {…
		GET k -> nil`))
	for name, cmd := range commands {
		if cmd.translate != nil && !strings.Contains("get mget exists type ttl pttl strlen", name) {
			u.play(name + " k -> NOPERM…")
		}
	}
	u.play(passwords.Replace(`
		AUTH $W -> OK
		SET k v -> OK
		TAPPET x -> NOPERM…
		AUTH a $A -> OK
		TAPPET x -> "1"`))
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

func TestTLS(t *testing.T) {
	set := security.Set(filepath.Join(t.TempDir(), "credentials"))
	must(t, set.Create())
	node, err := security.OpenNode(set.NodeDir())
	must(t, err)
	login, err := security.OpenClient(set.LoginDir("app"))
	must(t, err)
	r := newRig(t, Config{TLS: node.ClientPort(), Users: node.Users, ConnectionsMax: 20})

	r.dial().play("GET seat -> ERR this port requires TLS")
	for range 100 { // handshakes that never finish
		stalled, err := net.Dial("tcp", r.addr)
		must(t, err)
		defer stalled.Close()
		stalled.Write([]byte{22, 3, 1, 1, 0})
	}

	// Records then straddle reads, and replies outrun the socket.
	u := r.dialWith(resp.Dialer(login))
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
