package front

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// The commands that Redis 7 has are compared with it in package e2e. These are the others.
func TestConditions(t *testing.T) {
	newRig(t, Config{}).dial().play(`
		SET k ann IFEQ ann -> nil
		SET k ann IFNE bob PX 1500 -> OK
		TTL k -> 2
		SET k bob IFEQ cat GET -> "ann"
		SET k bob ifeq ann KEEPTTL -> OK
		PTTL k -> 1500
		SET k x NX IFEQ bob -> ERR syntax error
		SET k x IFEQ -> ERR syntax error
		DELIFEQ k ann -> 0
		DELEX k IFNE bob -> 0
		DELEX k IFEQ -> ERR wrong number…
		DELEX k IFGT 1 -> ERR syntax error
		DELEX k IFEQ bob -> 1
		DELEX k IFNE bob -> 0
		SET k ann -> OK
		DELIFEQ k ann -> 1
		SET k ann -> OK
		DELEX k -> 1`)
}

func TestParty(t *testing.T) {
	newRig(t, Config{}).dial().play(`
		MSETEX 2 {t}1 ann {t}2 ann NX PX 9000 -> 1
		MSETEX 2 {t}2 bob {t}3 bob NX PX 9000 -> 0
		MGET {t}1 {t}2 {t}3 -> ["ann" "ann" nil]
		MSETEX 2 {t}2 sold {t}3 sold IFEQ ann -> 0
		MSETEX 2 {t}1 sold {t}2 sold IFEQ ann -> 1
		TTL {t}2 -> -1
		MDELIFEQ 2 {t}1 {t}3 sold -> 0
		MDELIFEQ 2 {t}1 {t}2 sold -> 1
		EXISTS {t}1 {t}2 -> 0
		MSETEX 2 a 1 b 2 -> 1
		BLPOP c d 1 -> CROSSSLOT…
		MSETEX 2 a 1 -> ERR syntax error
		MSETEX 0 a 1 -> ERR invalid numkeys…
		MSETEX 9223372036854775807 a 1 -> ERR invalid numkeys…
		MSETEX 1 a 1 GET -> ERR syntax error
		MDELIFEQ 2 a v -> ERR invalid numkeys…`)
}

func TestOnce(t *testing.T) {
	token := func(age time.Duration, n int) string {
		ms := time.Now().Add(-age).UnixMilli()
		return fmt.Sprintf("%08x-%04x-7000-8000-%012X", ms>>16, ms&0xffff, n)
	}
	newRig(t, Config{}).dial().play(strings.NewReplacer("$A", token(0, 10), "$B", token(0, 11), "$C", token(0, 12), "$Z", token(time.Hour, 0)).Replace(`
		ONCE n $A INCR n -> 1
		ONCE n $A INCR n -> 1
		ONCE n $A INCRBY n 2 -> ERR this token was used…
		SET k v NX ONCE $B -> OK
		SET k v NX ONCE $B -> OK
		ONCE k $C MDELIFEQ 1 k v -> 1
		ONCE k $C MDELIFEQ 1 k v -> 1
		ONCE n $Z INCR n -> UNCERTAIN…
		ONCE other $A INCR n -> ERR the key after ONCE…
		ONCE n $A GET n -> ERR ONCE wraps one write…
		ONCE n $A ECHO n -> ERR ONCE wraps one write…
		ONCE n $A ONCE n $B INCR n -> ERR ONCE wraps one write…
		ONCE n $A SET n 1 ONCE $B -> ERR ONCE wraps one write…
		ONCE n $A SET n -> ERR wrong number of arguments for 'set' command
		ONCE n 01941f29-7c00-43e4-a310-744d2167fc5b INCR n -> ERR a token must be a UUIDv7…
		ONCE n 01941f29-7c00-73e4-a310-744d2167fc5x INCR n -> ERR a token must be a UUIDv7…
		GET n -> "1"`))
}

func TestAFirstAttemptRunsOnlyOnItsOwnConnection(t *testing.T) {
	r := newRig(t, Config{})
	own, other := r.dial(), r.dial()
	own.send(encode("CLIENT", "TICKET"))
	words := strings.NewReplacer("$T", strings.Trim(own.reply(), `"`), "$A", uuid.Must(uuid.NewV7()).String())
	own.play(words.Replace(`
		SET k ann -> OK
		FIRST $T ONCE k $A SET k bob NX -> nil
		FIRST $T TWICE k $A SET k bob NX -> ERR FIRST takes…
		ONCE k $A FIRST $T ONCE k $A SET k bob NX -> ERR ONCE wraps one write…
		DEL k -> 1`))
	other.send(encode("FIRST", "", "ONCE", "k", words.Replace("$A"), "DEL", "k"))
	other.expect("UNCERTAIN…")
	other.play(words.Replace(`
		FIRST $T ONCE k $A SET k bob NX -> UNCERTAIN…
		CLIENT TICKET -> "…
		FIRST $T ONCE k $A SET k bob NX -> UNCERTAIN…
		GET k -> nil`))
	own.play(words.Replace(`ONCE k $A SET k bob NX -> OK`))
}

// A proxy may also repeat a command on the connection that it has.
func TestAFirstAttemptRunsOnlyOnce(t *testing.T) {
	c := newRig(t, Config{}).dial()
	c.send(encode("CLIENT", "TICKET"))
	token := func() string { return uuid.Must(uuid.NewV7()).String() }
	c.play(strings.NewReplacer("$T", strings.Trim(c.reply(), `"`), "$A", token(), "$B", token()).Replace(`
		SET k ann -> OK
		FIRST $T ONCE k $A SET k bob NX -> nil
		DEL k -> 1
		FIRST $T ONCE k $A SET k bob NX -> UNCERTAIN…
		FIRST $T ONCE n $B INCR n -> 1
		FIRST $T ONCE k $A SET k bob NX -> UNCERTAIN…
		GET k -> nil`))
}

func TestWhatClientsSend(t *testing.T) {
	newRig(t, Config{}).dial().play(`
		HELLO 4 -> NOPROTO…
		HELLO -> ["server" "redis" "version" "7.2.0" "proto" 2…
		HELLO 3 SETNAME till -> {"server" "redis" "version" "7.2.0" "proto" 3 "id" 1 "mode" "cluster" "role" "master" "modules" []}
		CLIENT GETNAME -> "till"
		CLIENT SETINFO LIB-NAME x -> OK
		CLIENT TRACKING ON -> ERR client-side caching is not supported…
		CLIENT TRACKING ON OPTIN -> OK
		CLIENT CACHING YES -> ERR client-side caching is not supported…
		GET k -> ERR client-side caching is not supported…
		CLIENT MAINT_NOTIFICATIONS ON -> ERR unknown subcommand…
		AUTH secret -> ERR AUTH <password> called without any password configured for the default user…
		AUTH default secret -> OK
		AUTH ann secret -> WRONGPASS…
		HELLO 3 AUTH default secret -> {"server"…
		SET k v -> OK
		SELECT 0 -> OK
		SELECT 1 -> ERR SELECT is not allowed in cluster mode
		READONLY -> OK
		INFO cluster -> "# Cluster…
		COMMAND INFO MSET nosuch -> [["mset" -3 [write] 1 -1 2 [] [] [] []] nil]
		COMMAND -> [["acl" -2…
		CONFIG GET maxmemory-P* nothing appendonly -> {"appendonly" "yes" "maxmemory-policy" "noeviction"}
		CONFIG SET save 1 -> ERR unknown subcommand 'SET', or wrong number of arguments; Tappet has CONFIG GET
		CONFIG SET notify-keyspace-events Ex -> ERR Tappet has no keyspace notifications; use FEED…
		CONFIG GET notify-keyspace-events -> {"notify-keyspace-events" ""}
		CLIENT NO-TOUCH on -> OK
		CLIENT NO-TOUCH maybe -> ERR syntax error
		BGSAVE -> ERR unknown command 'BGSAVE'; every answered write is already on disk…
		WAIT x 0 -> ERR value is not an integer or out of range
		PFADD h 1 -> ERR unknown command 'PFADD'; Tappet has no HyperLogLog…
		ZADD z 1 a -> 1
		OBJECT ENCODING z -> "skiplist"
		OBJECT REFCOUNT none -> nil
		MEMORY USAGE z SAMPLES 0 -> 39
		DEL z -> 1
		"LPUSH\r\n+OK" a b -> ERR unknown command 'LPUSH  +OK'…
		PING -> PONG
		QUIT -> OK
		PING -> EOF`)
}

func TestEachReplyKeepsTheVersionInWhichItWasAsked(t *testing.T) {
	u := newRig(t, Config{}).dial()
	u.send("GET k\r\nHELLO 3\r\nGET k\r\nQUIT\r\n")
	got, err := io.ReadAll(u)
	if err != nil || !strings.HasPrefix(string(got), "$-1\r\n%7\r\n") || !strings.HasSuffix(string(got), "\r\n_\r\n+OK\r\n") {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestOutcomes(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	for _, c := range []struct {
		key     string
		outcome group.Outcome
		leader  placement.NodeID
		want    string
	}{
		{"foo", group.Moved, 3, "MOVED 12182 10.0.0.3:7001"},
		{"foo", group.Moved, 0, "MOVED 12182 10.0.0.2:7001"},
		{"b", group.Moved, 0, "MOVED 3300 10.0.0.2:7001"}, // never to itself, though the view says so
		{"foo", group.CutOff, 3, "MOVED 12182 10.0.0.3:7001"},
		{"foo", group.Unavailable, 0, "CLUSTERDOWN…"},
		{"foo", group.Busy, 0, "TRYAGAIN…"},
		{"foo", group.Full, 0, "OOM…"},
		{"foo", group.Uncertain, 0, "UNCERTAIN…"},
	} {
		r.setIntercept(func(req *group.Request) bool { req.Answer(c.outcome, c.leader); return true })
		u.play("SET " + c.key + " v -> " + c.want)
	}
}

// Taking the group to be another node's, or sending the client there, would give a wrong count.
func TestCutOffNodeRefusesToCountOrScan(t *testing.T) {
	r := newRig(t, Config{})
	r.setIntercept(func(req *group.Request) bool { req.Answer(group.CutOff, 3); return true })
	r.dial().play(`
		DBSIZE -> CLUSTERDOWN…
		SCAN 0 -> CLUSTERDOWN…`)
}

func TestOnlyLeadersAreShown(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	one, two, three := redisID(r.view.Map.Cluster, 1), redisID(r.view.Map.Cluster, 2), redisID(r.view.Map.Cluster, 3)
	u.send("CLUSTER MYID\r\nCLUSTER KEYSLOT foo\r\nCLUSTER INFO\r\nCLUSTER SHARDS\r\nCLUSTER NODES\r\n")
	u.expect(`"`+one+`"`, "12182", `"cluster_state:ok…`,
		`[["slots" [2731 5461 8192 10922 13654 16383] "nodes" [["id" "`+one+`" "port" 7001 "ip" "10.0.0.1" "endpoint" "10.0.0.1" "role" "master"…`,
		`"`+one+" 10.0.0.1:7001@9001 myself,master - 0 0 1 connected 2731-5461 8192-10922 13654-16383\n"+
			two+" 10.0.0.2:7001@9001 master - 0 0 1 connected 0-2730 5462-8191 10923-13653\n"+
			three+" 10.0.0.3:7001@9001 master - 0 0 1 connected\n"+`"`)

	slots, err := u.Do(t.Context(), "CLUSTER", "SLOTS")
	must(t, err)
	covered := int64(0)
	for _, item := range slots.Items {
		first, last := item.Items[0].Int, item.Items[1].Int
		leader := r.view.Leaders[r.view.Map.GroupOf(uint16(first))]
		if covered += last - first + 1; len(item.Items) != 3 || item.Items[2].Items[0].Text+":7001" != r.view.ClientAddr(leader) {
			t.Errorf("%s should name only node %d", show(item), leader)
		}
	}
	if covered != placement.Slots {
		t.Errorf("%d slots are covered", covered)
	}
}

func TestALeaderThatIsDownIsShownLast(t *testing.T) {
	r := newRig(t, Config{})
	view := placement.NewView(r.view.Map, 3)
	view.Peers[0].Down = true
	if masters := mastersOf(view, "c"); masters[0].Down || len(masters[2].ranges) != groups/2 {
		t.Errorf("the masters are %+v", masters)
	}
}

func TestScanCoversTheGroupsThatTheNodeLeads(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	led, matching := 0, map[string]bool{}
	for i := range 500 {
		key := fmt.Sprint("seat/", i)
		u.send(encode("SET", key, "v"))
		u.expect("OK")
		if r.view.Leaders[r.view.Map.GroupOf(placement.Slot([]byte(key)))] == 1 {
			if led++; i%10 < 5 {
				matching[key] = true
			}
		}
	}
	r.setIntercept(func(req *group.Request) bool {
		if r.view.Leaders[req.Group] == 1 {
			return false
		}
		req.Answer(group.Moved, 2)
		return true
	})
	u.play(fmt.Sprint("DBSIZE -> ", led))
	for cursor, first := "0", true; first || cursor != "0"; first = false {
		v, err := u.Do(t.Context(), "SCAN", cursor, "MATCH", "s?a*[0-4]", "COUNT", "7")
		must(t, err)
		cursor = v.Items[0].Text
		for _, key := range v.Items[1].Items {
			if _, ok := matching[key.Text]; !ok {
				t.Errorf("%s should not have come", key.Text)
			}
			matching[key.Text] = false
		}
	}
	for key, missed := range matching {
		if missed {
			t.Errorf("%s was missed", key)
		}
	}
}

func TestNodeWithNoCluster(t *testing.T) {
	newLoneRig(t, Config{Admin: map[string]AdminFunc{
		"identify": func(_ context.Context, argument []byte) (any, error) { return []string{string(argument)}, nil },
		"found":    func(context.Context, []byte) (any, error) { return nil, errors.New("no") },
	}}).dial().play(`
		PING -> PONG
		GET k -> CLUSTERDOWN…
		DBSIZE -> CLUSTERDOWN…
		CLUSTER SLOTS -> CLUSTERDOWN…
		CLUSTER INFO -> "cluster_state:fail…
		TAPPET IDENTIFY hi -> "["hi"]"
		TAPPET found -> ERR no
		TAPPET what -> ERR unknown subcommand 'what', or wrong number of arguments; Tappet has TAPPET found, identify`)
}

func TestEveryCommandIsDocumented(t *testing.T) {
	var page []byte
	for _, name := range []string{"commands.md", "types.md", "queues.md", "publishing.md"} {
		text, err := os.ReadFile("../../docs/" + name)
		must(t, err)
		page = append(page, text...)
	}
	for name := range commands {
		if !regexp.MustCompile("`" + strings.ToUpper(name) + "[ `]").Match(page) {
			t.Errorf("%s is not", name)
		}
	}
}
