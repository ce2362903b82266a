package plain

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// inDatabases has commands whose keys would hash to different slots. No reply depends on the order of keys.
var inDatabases = strings.Split(`SET a zero, SELECT 1, GET a, DBSIZE, RANDOMKEY, SCAN 0, KEYS *, SET a one, RANDOMKEY, SELECT 2, SET a two, SELECT 1
MSET b 2 c 3, MGET a b c d, RENAME c d, COPY d e DB 1, DEL b e, EXISTS a b d, DBSIZE, KEYS [d-z], SCAN 0 MATCH d COUNT 100
SADD s1 x y, SADD s2 y z, SINTERSTORE s3 s1 s2, SMEMBERS s3, RPUSH list 1 2, SCAN 0 TYPE LIST COUNT 100, MSET w1 9 w2 8, SORT list BY w* GET w*
BLPOP none list 1, BLMOVE list other LEFT LEFT 1, BRPOP none list 0.01, SCAN x, SCAN 0 COUNT 0, SCAN 0 TYPE, FLUSHDB NOW
MULTI, DBSIZE, INCR n1, INCR n2, SELECT 1, DBSIZE, KEYS n2, EXEC, MULTI, DBSIZE, EXEC
WATCH n1 n2, MULTI, INCR n1, INCR n3, EXEC, WATCH n1 n2, INCR n2, MULTI, INCR n1, EXEC
EVAL "redis.call('set',KEYS[1],1); return redis.call('incr','undeclared')" 1 declared, EVAL "return redis.call('get','a')" 0
EVAL "return #redis.call('keys','*')" 0, EVAL "redis.call('select',1); return redis.call('dbsize')" 0
SELECT 16, SELECT -1, GET a, WATCH a, FLUSHDB, MULTI, SET a again, EXEC, DBSIZE, MULTI, SET x 1, FLUSHDB ASYNC, SET y 2, KEYS *, EXEC, KEYS *
SELECT 0, KEYS *, DBSIZE, FLUSHDB, SELECT 2, GET a, SELECT 15, SET a fifteen, FLUSHALL, DBSIZE, SELECT 2, DBSIZE, SELECT 1, DBSIZE, CONFIG GET databases`, "\n")

func TestANumberedDatabaseAnswersAsAStandaloneRedisDoes(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{}, func(t *testing.T, c *lab.Cluster, addr string) {
		e2e.AwaitPreferredLeaders(t, c) // A change of leader would end a watch.
		valkey, s := connect(t, resp.Dialer{}, e2e.StartRedisAs(t, "/opt/valkey/bin/valkey-server")), connect(t, resp.Dialer{}, addr)
		commands := strings.Split(strings.Join(inDatabases, ", "), ", ")
		for _, line := range commands {
			s.expect(line, valkey.pipeline(line)[0])
		}
		if got, want := s.pipeline(commands...), valkey.pipeline(commands...); !slices.Equal(got, want) {
			t.Errorf("as one pipeline they got\n%q, and not\n%q", got, want)
		}

		// Nothing may run in a database that its sender did not mean.
		const other = "-ERR a transaction, a script or a command cannot use another database"
		s.expect("SELECT 3", "OK", "MULTI", "OK", "SELECT 4", other, "SET a v", "QUEUED", "EXEC", "-EXECABORT",
			`EVAL "redis.call('select',4); redis.call('set','a','v')" 0`, other, "COPY a b DB 4", other, "MOVE a 4", "-ERR", "DBSIZE", "0",
			"SELECT 0", "OK", `EVAL "return redis.call('keys','*')" 1 a`, "-ERR in database 0")
		for _, next := range []string{"SELECT 0", "SELECT 4"} { // B341
			s.expect("SELECT 3", "OK", "WATCH a", "OK", next, "OK", "MULTI", "OK", `EVAL "redis.call('set','a','v')" 0`, other, "EXEC", "-EXECABORT",
				"DBSIZE", "0", "SELECT 3", "OK", "DBSIZE", "0")
		}
		connect(t, resp.Dialer{}, c.Nodes[0].Addr).expect("SELECT 1", "-ERR SELECT is not allowed in cluster mode", "SELECT 0", "OK")
	})
}

func TestDatabasesOutlastMovesFailuresRestoresAndSalvage(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 1, Plain: true, Flags: []string{"--log-bytes", "1MiB"}})
	proxy := startProxy(t, c)
	var tellers []*teller
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer func() { stop(); running.Wait() }()
	for d := 1; d < placement.Databases; d++ {
		w := &teller{session: connectTo(t, proxy.Addr, d), database: d}
		w.expect(fmt.Sprint("SET name ", d, " EX 3600"), "OK")
		tellers = append(tellers, w)
		running.Go(func() { w.run(ctx) })
	}
	awaitMore := func() {
		for _, w := range tellers {
			wanted := w.done.Load() + 3
			e2e.Eventually(t, func() error { return w.hasDone(wanted) })
		}
	}
	waiter, woken := connectTo(t, proxy.Addr, 15), make(chan []string, 1)
	go func() { woken <- waiter.pipeline("BLPOP never bell 0") }()

	awaitMore()
	_, err := c.Tappet(t.Context(), "split", "--groups", "4", c.Nodes[0].Addr)
	e2e.NoError(t, err)
	awaitMore()
	c.Nodes[1].Kill()
	awaitMore()
	connectTo(t, proxy.Addr, 14).expect("RPUSH bell wrong", "1", "LPOP bell", "wrong")
	connectTo(t, proxy.Addr, 15).expect("RPUSH bell right", "1")
	if got := (<-woken)[0]; got != "[bell right]" {
		t.Errorf("a pop that waited through a move got %s", got)
	}
	stop()
	running.Wait()

	intact := func(c *lab.Cluster) {
		t.Helper()
		e2e.Eventually(t, func() error { return e2e.Attempt(t.Context(), resp.Dialer{}, c.Nodes[0].Plain, "DBSIZE") })
		connectTo(t, c.Nodes[0].Plain, 0).expect("DBSIZE", "0")
		for _, w := range tellers {
			w.checkAt(c.Nodes[0].Plain)
		}
	}
	c.Each((*lab.Node).Kill)
	e2e.Restart(t, c)
	intact(c)

	backup, salvaged := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "salvaged")
	_, err = c.Tappet(t.Context(), "backup", c.Nodes[0].Addr, backup)
	e2e.NoError(t, err)
	c.Each((*lab.Node).Kill)
	_, err = c.Tappet(t.Context(), "salvage", c.Nodes[0].Dir, c.Nodes[1].Dir, c.Nodes[2].Dir, salvaged)
	e2e.NoError(t, err)
	for _, dir := range []string{backup, salvaged} {
		fresh := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 3, Plain: true})
		_, err = fresh.Tappet(t.Context(), "restore", fresh.Nodes[0].Addr, dir)
		e2e.NoError(t, err)
		intact(fresh)
	}
}

func connectTo(t *testing.T, addr string, database int) session {
	s := connect(t, resp.Dialer{}, addr)
	s.expect(fmt.Sprint("SELECT ", database), "OK")
	return s
}

// A teller counts in a string and in a list, in one transaction. It is the only writer of its database.
type teller struct {
	session
	database   int
	done       atomic.Int64 // So many transactions were acknowledged.
	last, open int          // This is the last count that it saw, and how many transactions have been UNCERTAIN.
}

func (w *teller) run(ctx context.Context) {
	for ctx.Err() == nil {
		reply := w.pipeline("MULTI", "INCR count", "RPUSH list x", "EXEC")[3]
		var count, length int
		switch _, err := fmt.Sscanf(reply, "[%d %d]", &count, &length); {
		case strings.HasPrefix(reply, "-UNCERTAIN"):
			w.open++
		case strings.HasPrefix(reply, "-NOTDONE"):
		case err != nil || count != length || count <= w.last || count > w.last+1+w.open:
			w.t.Errorf("database %d answered %s after %d", w.database, reply, w.last)
			return
		default:
			w.last = count
			w.done.Add(1)
		}
	}
}

func (w *teller) hasDone(wanted int64) error {
	if w.done.Load() < wanted {
		return fmt.Errorf("database %d serves no transactions", w.database)
	}
	return nil
}

func (w *teller) checkAt(addr string) {
	w.t.Helper()
	got := connectTo(w.t, addr, w.database).pipeline("GET count", "LLEN list", "GET name", "TTL name", "DBSIZE")
	count, _ := strconv.Atoi(got[0])
	life, _ := strconv.Atoi(got[3])
	if count < w.last || count > w.last+w.open || got[1] != got[0] || got[2] != fmt.Sprint(w.database) || life < 3000 || got[4] != "3" {
		w.t.Errorf("database %d had counted to %d, and now has %q", w.database, w.last, got)
	}
}
