package front

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/lab/forms"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// A guardedRig has users, who may change.
type guardedRig struct {
	*rig
	users     atomic.Pointer[security.Users]
	passwords map[string]string
}

// newGuardedRig takes each user's rights as the file of users has them. It adds the admin root.
func newGuardedRig(t testing.TB, config Config, rights map[string]string) *guardedRig {
	g, users := new(guardedRig), new(security.Users)
	g.passwords = map[string]string{"root": users.Add("root", security.Admin)}
	g.users.Store(users)
	config.Users = g.users.Load
	for name, text := range rights {
		g.passwords[name] = users.Grant(name, parseRights(t, text))
	}
	g.rig = newRig(t, config)
	return g
}

func parseRights(t testing.TB, text string) security.Rights {
	rights, err := security.ParseRights(text)
	must(t, err)
	return rights
}

func (g *guardedRig) as(name string) user {
	return g.dialWith(resp.Dialer{Username: name, Password: g.passwords[name]})
}

func (g *guardedRig) change(name, rights string) {
	g.users.Store(g.users.Load().With(security.NewLogin(name, g.passwords[name]), parseRights(g.t, rights)))
}

// askAll sends some commands, and returns their replies.
func (u user) askAll(commands ...[]string) (replies []string) {
	var text []byte
	for _, words := range commands {
		text = resp.AppendCommand(text, words...)
	}
	u.send(string(text))
	for range commands {
		replies = append(replies, u.reply())
	}
	return replies
}

// askRaw returns the bytes of the replies, which may be in the forwarders' version of the protocol.
func (u user) askRaw(commands ...[]string) string {
	var text, replies []byte
	for _, words := range commands {
		text = resp.AppendCommand(text, words...)
	}
	u.send(string(text) + "ECHO the-end\r\n")
	for room := make([]byte, 1<<10); !bytes.HasSuffix(replies, []byte("the-end\r\n")); {
		n, err := u.Read(room)
		must(u.t, err)
		replies = append(replies, room[:n]...)
	}
	return string(replies)
}

// shapesOf returns ways to send a command, each of which has one of the hidden keys in one place. It knows nothing of where keys belong.
func shapesOf(name string, arity int, hidden ...string) (shapes [][]string) {
	words := strings.Split(name, "|")
	least, most := max(arity, -arity)-len(words), max(arity, 2-arity)-len(words)
	if least <= 0 {
		shapes = append(shapes, words)
	}
	for n := max(least, 1); n <= most; n++ {
		own, ones := slices.Repeat([]string{"{t}a"}, n), slices.Repeat([]string{"1"}, n)
		for _, filling := range [][]string{own, ones, append([]string{"1"}, own[1:]...), append([]string{"{t}a"}, ones[1:]...)} {
			for at := range n {
				for _, key := range hidden {
					shapes = append(shapes, slices.Concat(words, filling[:at], []string{key}, filling[at+1:]))
				}
			}
		}
	}
	return shapes
}

// onEveryPath sends a command in a transaction, in a script, as a forwarder does, and by itself.
func onEveryPath(words []string) [][]string {
	b := command.New(strings.ToLower(words[0]), words[1:]...)
	commands := [][]string{
		{"MULTI"}, words, {"EXEC"},
		slices.Concat([]string{"EVAL", "return redis.pcall(unpack(ARGV))", "1", "{t}a"}, words),
		{"BATCH", "{t}a", fmt.Sprint(resp.AsTransaction), string(b.Encoded())},
	}
	if b.MayBlock() {
		return commands
	}
	return append(commands, words)
}

func (r *row) isOfStore() bool { return r.Run != nil && r.local == nil && r.slow == nil }

// The same commands go to a store that has other users' keys, and to one that lacks them. A user with limits must see no difference, and make none.
func TestNoCommandReachesPastAUsersLimits(t *testing.T) {
	const fillHidden = `
		SET {t}b SECRET -> OK
		RPUSH {t}c SECRET -> 1
		MSET {t}3 SECRET {t}2 SECRET -> OK
		SET {t}unnamed SECRET -> OK`
	now := time.Now()
	config, limits := Config{AgreedTime: func() time.Time { return now }}, map[string]string{"crm": "read-write ~{t}a ~{t}/? ~{t}1"}
	full, empty := newGuardedRig(t, config, limits), newGuardedRig(t, config, limits)
	full.mu.Lock()
	full.wall = empty.wall
	full.mu.Unlock()
	full.as("root").play(fillHidden)
	hiddenOf := func(g *guardedRig) string {
		root := g.as("root")
		root.askAll([]string{"DEL", "{t}a", "{t}/\x00", "{t}1"})
		return fmt.Sprint(root.askAll([]string{"KEYS", "*"}, []string{"MGET", "{t}b", "{t}3", "{t}2", "{t}unnamed"}, []string{"LRANGE", "{t}c", "0", "-1"},
			[]string{"PTTL", "{t}b"}, []string{"PTTL", "{t}c"}))
	}
	before := hiddenOf(full) + hiddenOf(empty)

	inFull, inEmpty, refused := full.as("crm"), empty.as("crm"), 0
	compare := func(shapes [][]string) {
		for some := range slices.Chunk(shapes, 50) {
			var commands [][]string
			for _, words := range some {
				commands = append(commands, onEveryPath(words)...)
			}
			got, want := inFull.askRaw(commands...), inEmpty.askRaw(commands...)
			if got != want {
				t.Fatalf("%q got\n%q beside the hidden keys, and\n%q without them", some, got, want)
			}
			refused += strings.Count(got, "No permissions to access")
		}
	}
	// Front's own commands may change the connection, and their replies vary.
	alone := func(words []string) {
		u := full.as("crm")
		defer u.Close()
		if got := u.askAll(words)[0]; strings.Contains(got, "SECRET") || strings.Contains(got, "unnamed") {
			t.Fatalf("%q got %s", words, got)
		}
	}

	rows := slices.Collect(maps.Values(commands))
	for _, cmd := range commands {
		rows = slices.AppendSeq(rows, maps.Values(cmd.subcommands))
	}
	for _, cmd := range rows {
		switch {
		case cmd.subscribes != nil: // The rig has no forwarder. These name no key, and are tried on a cluster, in package e2e/plain.
		case !cmd.isOfStore():
			for _, words := range shapesOf(cmd.Name, cmd.Arity, "*", "0", "15891") { // That is the slot of {t}.
				alone(words)
			}
		default:
			compare(shapesOf(cmd.Name, cmd.Arity, "{t}b", "{t}c"))
		}
	}
	for _, family := range slices.Concat(slices.Collect(maps.Values(forms.OfValkey)), slices.Collect(maps.Values(forms.OfRedis))) {
		compare(slices.DeleteFunc(forms.Draw(1, now, family), func(words []string) bool {
			cmd := rowOf([][]byte{[]byte(words[0])})
			return cmd == nil || !cmd.isOfStore()
		}))
	}
	if after := hiddenOf(full) + hiddenOf(empty); after != before || refused < 10_000 {
		t.Errorf("after %d refusals, the hidden keys are\n%s\nand were\n%s", refused, after, before)
	}
}

// Valkey 9.1 gives the same replies, except that it lists every key, and that its scripts' errors end with a line number.
func TestLimits(t *testing.T) {
	g := newGuardedRig(t, Config{}, map[string]string{"crm": "read-write ~{t}crm:* ~{t}l[0-9] &crm:*", "news": "read-write ~* &news"})
	g.as("root").play(`MSET {t}crm:a 1 {t}other 2 -> OK`)
	g.as("crm").play(`
		ACL WHOAMI -> "crm"
		GET {t}crm:a -> "1"
		MGET {t}crm:a {t}other -> NOPERM No permissions to access a key
		WATCH {t}other -> NOPERM No permissions to access a key
		BLPOP {t}other 0 -> NOPERM No permissions to access a key
		PUBLISH other 1 -> NOPERM No permissions to access a channel
		SPUBLISH {t}crm:a 1 -> NOPERM No permissions to access a channel
		SUBSCRIBE crm:a other -> NOPERM No permissions to access a channel
		PSUBSCRIBE crm:a* -> NOPERM No permissions to access a channel
		SSUBSCRIBE {t}crm:a -> NOPERM No permissions to access a channel
		EVAL "return 1" 1 {t}other -> NOPERM No permissions to access a key
		EVAL "return redis.pcall('get','{t}other')" 0 -> ERR ACL failure in script: No permissions to access a key
		EVAL "return redis.pcall('publish','other',1)" 0 -> ERR ACL failure in script: No permissions to access a channel
		EVAL "return {redis.acl_check_cmd('get','{t}other'),redis.acl_check_cmd('get','{t}l1')}" 0 -> [nil 1]
		SORT {t}l1 BY {t}crm:* -> ERR BY option of SORT denied due to insufficient ACL permissions.
		SORT {t}l1 GET # -> ERR GET option of SORT denied due to insufficient ACL permissions.
		SORT {t}l1 BY nosort -> []
		SORT {t}l1 STORE {t}other -> NOPERM No permissions to access a key
		MULTI -> OK
		GET {t}other -> NOPERM No permissions to access a key
		EXEC -> EXECABORT Transaction discarded because of previous errors.
		KEYS * -> ["{t}crm:a"]
		RANDOMKEY -> "{t}crm:a"
		SCAN 0 MATCH {t}* -> ["0" ["{t}crm:a"]]
		CLUSTER GETKEYSINSLOT 15891 10 -> ["{t}crm:a"]
		CLUSTER FEEDS 15891 -> NOPERM…
		FEED {t}crm:feed PREFIX {t} -> NOPERM No permissions to access a key
		FEED {t}crm:feed MAXBYTES 1000 PREFIX {t}l1 -> NOPERM No permissions to access a key
		FEED {t}crm:feed PREFIX {t}crm:seat: -> OK
		SCRIPT FLUSH -> NOPERM…
		ACL LIST -> NOPERM…
		ACL LOG -> NOPERM…`)
	g.as("news").play(`SORT {t}l1 BY {t}* -> []`)
	g.as("root").play(`
		AUTH crm wrong -> WRONGPASS…
		AUTH hunter2 crm -> WRONGPASS…
		ACL USERS -> ["crm" "news" "root"]
		ACL LIST -> ["user crm on ~{t}crm:* ~{t}l[0-9] &crm:* +@all -@admin" "user news on ~* &news +@all -@admin" "user root on ~* &* +@all"]
		ACL DRYRUN crm get x -> "User crm has no permissions to access the 'x' key"
		ACL DRYRUN crm get {t}l1 -> OK
		ACL DRYRUN crm publish x 1 -> "User crm has no permissions to access the 'x' channel"
		ACL DRYRUN crm flushall -> "User crm has no permissions to run the 'flushall' command"
		ACL DRYRUN nobody get x -> ERR User 'nobody' not found
		ACL DRYRUN crm foo x -> ERR Command 'foo' not found
		ACL DRYRUN crm get -> ERR wrong number of arguments for 'get' command
		ACL LOG 1 -> [["count" 1 "reason" "auth" "context" "toplevel" "object" "auth" "username" "(unknown)" "age-seconds" "0…
		ACL LOG x -> ERR value is not an integer or out of range
		ACL LOG -1 -> []`)
	log := g.as("root").askAll([]string{"ACL", "LOG", "100"})[0]
	for _, want := range []string{`"key" "context" "multi" "object" "{t}other"`, `"channel" "context" "lua" "object" "other"`, `"command" "context" "toplevel" "object" "acl|list"`} {
		if !strings.Contains(log, want+` "username" "crm"`) {
			t.Errorf("ACL LOG lacks %s: %s", want, log)
		}
	}
	g.as("root").play("ACL LOG RESET -> OK\nACL LOG -> []")
}

func TestALimitedUserCannotRecallAnothersReply(t *testing.T) {
	g := newGuardedRig(t, Config{}, map[string]string{"crm": "read-write ~{t}a"})
	once := fmt.Sprintf(`ONCE {t}a %08x-%04x-7000-8000-000000000001 EVAL "redis.call('set',KEYS[1],1) return redis.call('get','{t}b')" 1 {t}a`, g.wall>>16, g.wall&0xffff)
	g.as("root").play("SET {t}b SECRET -> OK\n" + once + ` -> "SECRET"`)
	g.as("crm").play(once + " -> UNCERTAIN this token has run for a user with no limits…")
}

func TestNewLimitsHoldForWhatIsQueued(t *testing.T) {
	g := newGuardedRig(t, Config{tick: 10 * time.Millisecond}, map[string]string{"crm": "read-write"})
	u, other := g.as("crm"), g.as("crm")
	u.play("MULTI -> OK\nSET {t}b 1 -> QUEUED")
	g.change("crm", "read-write ~{t}a")
	for other.askAll([]string{"GET", "{t}b"})[0] == "nil" {
	}
	u.play("EXEC -> EXECABORT Transaction discarded because of: NOPERM No permissions to access a key")
}

// B2031
func TestNewLimitsHoldForTheNextCommandWithNoTick(t *testing.T) {
	g := newGuardedRig(t, Config{tick: time.Hour}, map[string]string{"crm": "read-write"})
	u := g.as("crm")
	u.play("GET {t}b -> nil")
	g.change("crm", "read-write ~{t}a")
	u.play("GET {t}b -> NOPERM…")
}

// B1765
func TestAReaderCannotFlushScripts(t *testing.T) {
	g := newGuardedRig(t, Config{}, map[string]string{"reader": "read-only", "app": "read-write"})
	const exists = "SCRIPT EXISTS e0e1f9fabfc9d4800c877a703b823ac0578ff8db -> "
	app, reader, flush := g.as("app"), g.as("reader"), command.New("script", "flush")
	app.play(`SCRIPT LOAD "return 1" -> "…`)
	reader.play("SCRIPT FLUSH -> NOPERM…\nMULTI -> OK\nSCRIPT FLUSH ASYNC -> NOPERM…\nDISCARD -> OK")
	reader.askAll([]string{"BATCH", "{t}", "0", string(flush.Encoded())})
	app.play(exists + "[1]\nSCRIPT FLUSH -> OK\n" + exists + "[0]")
}

func BenchmarkLimits(b *testing.B) {
	for _, rights := range []string{"read-write", "read-write ~crm:* ~{crm}:* ~{train:*"} {
		b.Run(rights, func(b *testing.B) {
			const depth = 100
			u := newGuardedRig(b, Config{}, map[string]string{"app": rights}).as("app")
			batch := []byte(strings.Repeat(encode("SET", "{train:12}:seat:4", bigValue[:64], "XX", "PX", "600000"), depth))
			replies := make([]byte, depth*len("$-1\r\n"))
			b.ReportAllocs()
			for i := 0; i < b.N; i += depth {
				u.Write(batch)
				_, err := io.ReadFull(u.Conn, replies)
				must(b, err)
			}
		})
	}
}

// B3082
func TestASubscriberCannotKeepTopicsThatItsNewLoginMayNotHave(t *testing.T) {
	g := newGuardedRig(t, Config{}, map[string]string{"app": "read-write", "crm": "read-write &crm:*", "shop": "read-write &sales"})
	u := g.as("app")
	u.play("HELLO 3 -> {…")
	u.listen("0", "sales", "1")
	u.play("AUTH crm " + g.passwords["crm"] + " -> NOPERM…\nAUTH shop " + g.passwords["shop"] + " -> OK")
	g.change("shop", "read-write &shop:*")
	u.play("PING -> NOAUTH…")
}

// B3765.
func TestALimitedUserSeesNoWordOfOthersErrors(t *testing.T) {
	g := newGuardedRig(t, Config{}, map[string]string{"crm": "read-write ~{t}a"})
	g.as("root").askRaw([]string{"EVAL", "return redis.error_reply('BANKRUPT ann')", "1", "{t}"})
	for name, sees := range map[string]bool{"root": true, "crm": false} {
		if info := fmt.Sprint(g.as(name).askAll([]string{"INFO", "errorstats"})); strings.Contains(info, "BANKRUPT") != sees {
			t.Errorf("%s got %s", name, info)
		}
	}
}
