package front

import (
	"fmt"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// A staffedRig has the users ann and bob, who may write, and root.
type staffedRig struct {
	*rig
	passwords map[string]string
}

func newStaffedRig(t *testing.T, config Config) staffedRig {
	var users security.Users
	passwords := map[string]string{
		"ann": users.Add("ann", security.ReadWrite), "bob": users.Add("bob", security.ReadWrite), "root": users.Add("root", security.Admin),
	}
	config.Users = func() *security.Users { return &users }
	return staffedRig{newRig(t, config), passwords}
}

func (r staffedRig) logIn(name string) user {
	u := r.dialWith(resp.Dialer{Username: name, Password: r.passwords[name]})
	u.play("PING -> PONG") // It has reached the loop.
	return u
}

func (u user) ask(command string) string {
	u.t.Helper()
	u.send(command + "\r\n")
	return u.reply()
}

func (u user) expectMatch(command, pattern string) {
	u.t.Helper()
	if got := u.ask(command); !regexp.MustCompile(pattern).MatchString(got) {
		u.t.Fatalf("%s: got %q, want %s", command, got, pattern)
	}
}

func TestClientListShowsOnlyAnAdminOtherUsers(t *testing.T) {
	r := newStaffedRig(t, Config{})
	ann, bob, root := r.logIn("ann"), r.logIn("bob"), r.logIn("root")
	ann.play(`
		CLIENT SETNAME till -> OK
		CLIENT SETINFO LIB-NAME "my lib" -> OK
		CLIENT SETINFO colour red -> ERR Unrecognized…
		MULTI -> OK
		SET k secret -> QUEUED`)
	annsLine := `id=1 addr=` + ann.LocalAddr().String() + ` laddr=` + r.addr + ` name=till age=\d+ idle=\d+ flags=x db=0 .* multi=1 .* cmd=set user=ann resp=2 lib-name=my_lib .*\n`
	root.expectMatch("CLIENT LIST", `^"`+annsLine+`id=2 .* user=bob .*\nid=3 .* cmd=client\|list user=root .*\n"$`)
	root.expectMatch("CLIENT LIST ID 7 1 TYPE normal", `^"`+annsLine+`"$`)
	bob.expectMatch("CLIENT LIST", `^"id=2 .* user=bob .*\n"$`)
	bob.expectMatch("CLIENT INFO", `^"id=2 .* flags=N .* cmd=client\|info user=bob .* tot-cmds=2\n"$`)
	bob.play(`
		CLIENT LIST ID 1 -> ""
		CLIENT LIST USER ann -> ""
		CLIENT LIST TYPE replica -> ""
		CLIENT LIST TYPE odd -> ERR Unknown client type…
		CLIENT LIST ID x -> ERR client-id…
		CLIENT LIST ID -> ERR syntax error
		CLIENT KILL ID 1 -> NOPERM…`)
}

func TestClientListTakesManyTurns(t *testing.T) {
	r := newRig(t, Config{})
	const count = loops * (3*visitsMax + 1)
	var u user
	for range count {
		u = r.dial()
		u.play("PING -> PONG")
	}
	if got := strings.Count(u.ask("CLIENT LIST"), "\n"); got != count {
		t.Errorf("%d lines for %d connections", got, count)
	}
	u.play(fmt.Sprint("CLIENT KILL TYPE normal -> ", count-1))
}

// B620. A poller ties its loop to a thread once that is busy, and Go ends a process that then resumes an earlier coroutine.
func TestAVisitOutlastsTheLoopsBecomingBusy(t *testing.T) {
	r := newRig(t, Config{})
	const count = 3*visitsMax + 1
	for range count {
		r.dial().play("PING -> PONG")
	}
	var visited atomic.Int64
	var stayBusy func(*loop)
	stayBusy = func(l *loop) {
		runtime.LockOSThread() // The rig's poller undoes this before each turn.
		if visited.Load() < count {
			l.soon(func() { stayBusy(l) })
		}
	}
	var isBusy loopSet
	must(t, r.visit(nil, func(c *conn) {
		if visited.Add(1); !isBusy[c.loop.index] {
			isBusy[c.loop.index] = true
			c.loop.soon(func() { stayBusy(c.loop) })
		}
	}))
	if visited.Load() != count {
		t.Errorf("%d visits to %d connections", visited.Load(), count)
	}
}

func TestClientKill(t *testing.T) {
	r := newStaffedRig(t, Config{})
	ann, bob, waiting, root := r.logIn("ann"), r.logIn("bob"), r.logIn("bob"), r.logIn("root")
	seen, release := r.stall("k")
	defer release()
	waiting.send("SET k v\r\n")
	await(t, "the write has reached its group", func() bool { return seen() == 1 })
	root.play(`
		CLIENT KILL 127.0.0.1:1 -> ERR No such client
		CLIENT KILL USER bob MAXAGE 1000 -> 0
		CLIENT KILL USER bob -> 2
		CLIENT KILL USER root -> 0
		CLIENT KILL USER root SKIPME perhaps -> ERR syntax error`)
	bob.expect("EOF")
	waiting.expect("EOF")
	ann.play("PING -> PONG")
	root.play("CLIENT KILL " + ann.LocalAddr().String() + " -> OK")
	ann.expect("EOF")
	root.play("CLIENT KILL USER root SKIPME no -> 1")
	root.expect("EOF")
}

func TestReset(t *testing.T) {
	newRig(t, Config{}).dial().play(`
		HELLO 3 SETNAME till -> {…
		MULTI -> OK
		SET k v -> QUEUED
		RESET -> RESET
		EXEC -> ERR EXEC without MULTI
		GET k -> nil
		CLIENT GETNAME -> nil
		CONFIG GET timeout -> ["timeout" "0"]
		ROLE -> ["master" 0 []]`)

	r := newStaffedRig(t, Config{})
	r.dial().play("RESET -> RESET\nGET k -> NOAUTH…")
	u := r.logIn("root")
	u.play("RESET -> RESET")
	for name, cmd := range commands {
		if cmd.role != security.Nobody {
			u.play(name + " k -> NOAUTH…")
		}
	}
	u.play("AUTH ann " + r.passwords["ann"] + " -> OK\nSET k v -> OK\nCLIENT KILL ID 1 -> NOPERM…")
}

// takeLong has each request for the key seem to have run for 20 ms.
func (r *rig) takeLong(key string) {
	r.setIntercept(func(req *group.Request) bool {
		if strings.Contains(string(req.Encoded()), key) {
			req.Took = 20 * time.Millisecond
		}
		return false
	})
}

func TestSlowlog(t *testing.T) {
	r := newStaffedRig(t, Config{})
	r.takeLong("slow")
	ann, bob, root := r.logIn("ann"), r.logIn("bob"), r.logIn("root")
	ann.play(`
		CLIENT SETNAME till -> OK
		SET quick v -> OK
		SET slow ` + strings.Repeat("s", 130) + ` -> OK`)
	whole := `^\[\[\d+ \d+ 20000 \["set" "slow" "s{128}\.\.\. \(2 more bytes\)"\] "` + ann.LocalAddr().String() + `" "till"\]\]$`
	ann.expectMatch("SLOWLOG GET", whole)
	root.expectMatch("SLOWLOG GET -1", whole)
	bob.expectMatch("SLOWLOG GET", `^\[\[\d+ \d+ 20000 \["set" "\(redacted\)"\] "" ""\]\]$`)

	ann.play("DEL" + strings.Repeat(" slow", 40) + " -> 1")
	ann.expectMatch("SLOWLOG GET 1", `\["del"( "slow"){30} "\.\.\. \(10 more arguments\)"\]`)
	for range slowEntriesMax {
		ann.ask("GET slow")
	}
	bob.play(`
		SLOWLOG LEN -> 128
		SLOWLOG GET 0 -> []
		SLOWLOG GET -2 -> ERR count…
		SLOWLOG RESET -> NOPERM…`)
	root.play("SLOWLOG RESET -> OK\nSLOWLOG LEN -> 0")
}

func TestAQuitWaitsFromItsArrivalAndNotFromTheServersStart(t *testing.T) {
	r := newStaffedRig(t, Config{tick: 10 * time.Millisecond})
	time.Sleep(200 * time.Millisecond)
	start := time.Now()
	r.dialWith(resp.Dialer{Username: "ann", Password: r.passwords["ann"]}).play("QUIT -> OK")
	await(t, "the QUIT is counted", func() bool { return r.Usage().Commands["quit"].Calls == 1 })
	if wait, most := r.Usage().Commands["quit"].Wait, time.Since(start); wait > most {
		t.Errorf("it is said to have waited %v, on a connection that is %v old", wait, most)
	}
}

func TestEachCommandIsCountedOnceForItsNameAndItsUser(t *testing.T) {
	r := newStaffedRig(t, Config{tick: 10 * time.Millisecond})
	u := r.dialWith(resp.Dialer{Username: "ann", Password: r.passwords["ann"]})
	u.play(`
		SET k 1 -> OK
		MULTI -> OK
		INCR k -> QUEUED
		INCR k -> QUEUED
		EXEC -> [2 3]
		INCR -> ERR…
		AUTH bob ` + r.passwords["bob"] + ` -> OK
		GET k -> "3"`)
	u.expectMatch("INFO commandstats", `^"# Commandstats\r\n`+
		`cmdstat_auth:calls=1,.*\ncmdstat_exec:calls=1,.*\ncmdstat_get:calls=1,.*\ncmdstat_incr:calls=2,.*\ncmdstat_multi:calls=1,.*\ncmdstat_set:calls=1,.*\n"$`)
	await(t, "the users' counts are published", func() bool {
		users := r.Usage().Users
		return users["ann"].Calls == 5 && users["bob"].Calls == 3
	})
}

func TestOnlySoManyUsersAreCountedApart(t *testing.T) {
	m := newMeter(new(names))
	for i := range 3 * usersMax {
		m.tallyOf(fmt.Sprint("user", i)).Calls++
	}
	if users := m.usage().Users; len(users) != usersMax+1 || users[otherUsers].Calls != 2*usersMax {
		t.Errorf("%d users, and %d calls of others", len(users), users[otherUsers].Calls)
	}
}
