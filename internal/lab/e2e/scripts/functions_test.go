package scripts

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func versioned(version int) string {
	return fmt.Sprintf("#!lua name=versions\nredis.register_function{function_name='version', flags={'no-writes'}, callback=function() return %d end}", version)
}

const seatsLibrary = `#!lua name=seats
redis.register_function('bump', function(keys) local sum = 0 for _, k in ipairs(keys) do sum = sum + redis.call('incr', k) end return sum end)
redis.register_function('read', function(_, args) return redis.call('get', args[1]) end)`

func plainClient(t *testing.T, addr string, database int) *redis.Client {
	c := redis.NewClient(&redis.Options{Addr: addr, DB: database})
	t.Cleanup(func() { c.Close() })
	return c
}

func clusterClient(t *testing.T, c *lab.Cluster) *redis.ClusterClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs()})
	t.Cleanup(func() { client.Close() })
	return client
}

// wantVersion calls the function for keys all over the slots. Version 0 means that it must be gone.
func wantVersion(t *testing.T, want int, clients ...redis.Cmdable) {
	t.Helper()
	for i, client := range clients {
		for _, key := range e2e.KeysOfGroups(16) {
			call := client.FCall
			if len(key)%2 == 0 {
				call = client.FCallRO
			}
			if got, err := call(t.Context(), "version", []string{key}).Int(); got != want || err != nil && err.Error() != "ERR Function not found" {
				t.Fatalf("client %d got version %d for key %s, and not %d: %v", i, got, key, want, err)
			}
		}
	}
}

func TestAChangeToALibraryHoldsAtEveryAddressOnceItHasAnswered(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 6, Plain: true})
	proxy, err := c.StartProxy(ctx)
	e2e.NoError(t, err)
	defer proxy.Stop()
	cluster, viaProxy := clusterClient(t, c), plainClient(t, proxy.Addr, 0)
	everywhere, addrs := []redis.Cmdable{cluster, viaProxy, plainClient(t, proxy.Addr, 7)}, []string{proxy.Addr}
	for _, n := range c.Nodes {
		everywhere, addrs = append(everywhere, plainClient(t, n.Plain, 0)), append(addrs, n.Addr, n.Plain)
	}
	wantVersion(t, 0, everywhere...)
	for i, addr := range addrs {
		e2e.NoError(t, e2e.Attempt(ctx, resp.Dialer{}, addr, "FUNCTION", "LOAD", "REPLACE", versioned(1+i)))
		wantVersion(t, 1+i, everywhere...)
	}
	e2e.FailWith(t, viaProxy.FunctionLoad(ctx, versioned(len(addrs))).Err(), "Library 'versions' already exists")
	e2e.FailWith(t, cluster.FunctionLoad(ctx, versioned(99)).Err(), "Library 'versions' already exists")
	e2e.FailWith(t, viaProxy.FunctionLoadReplace(ctx, versioned(99)+" oops").Err(), "Error compiling function")
	e2e.FailWith(t, viaProxy.FunctionLoad(ctx, strings.Replace(versioned(99), "versions", "other", 1)).Err(), "Function version already exists")

	c.Each((*lab.Node).Kill)
	e2e.Restart(t, c)
	e2e.AwaitLeadersBack(t, c)
	wantVersion(t, len(addrs), everywhere...)

	atEveryNode := func(args ...string) { // This is what a cluster client does.
		var sent sync.WaitGroup
		for _, n := range c.Nodes {
			sent.Go(func() {
				if err := e2e.Attempt(ctx, resp.Dialer{}, n.Addr, args...); err != nil {
					t.Errorf("%.30q at %s: %v", args, n.Name, err)
				}
			})
		}
		sent.Wait()
	}
	atEveryNode("FUNCTION", "DELETE", "versions")
	wantVersion(t, 0, everywhere...)
	e2e.FailWith(t, viaProxy.FunctionDelete(ctx, "versions").Err(), "Library not found")
	e2e.FailWith(t, cluster.FunctionDelete(ctx, "never").Err(), "Library not found")
	atEveryNode("FUNCTION", "LOAD", versioned(50))
	e2e.NoError(t, viaProxy.FlushAll(ctx).Err())
	wantVersion(t, 50, everywhere...)
	atEveryNode("FUNCTION", "FLUSH")
	wantVersion(t, 0, everywhere...)
}

func TestLibrariesThatAreLoadedTogetherAllArrive(t *testing.T) {
	t.Parallel()
	const libraries = 24
	ctx, c := t.Context(), e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 3})
	var loads sync.WaitGroup
	for i := range libraries {
		loads.Go(func() {
			source := fmt.Sprintf("#!lua name=l%d\nredis.register_function('f%[1]d', function() return %[1]d end)", i)
			if err := e2e.Attempt(ctx, resp.Dialer{}, c.Nodes[i%3].Addr, "FUNCTION", "LOAD", source); err != nil {
				t.Error(err)
			}
		})
	}
	loads.Wait()
	cluster := clusterClient(t, c)
	if listed, err := cluster.FunctionList(ctx, redis.FunctionListQuery{WithCode: true}).Result(); len(listed) != libraries {
		t.Errorf("%d libraries are listed: %v", len(listed), err)
	}
	for i := range libraries {
		for _, key := range e2e.KeysOfGroups(3) {
			if got, err := cluster.FCall(ctx, fmt.Sprint("f", i), []string{key}).Int(); got != i || err != nil {
				t.Errorf("function %d gave %d for key %s: %v", i, got, key, err)
			}
		}
	}
}

func TestALeaderThatWasPausedRunsNoOldFunction(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 3, Plain: true})
	e2e.AskLeader(t, c, "FUNCTION", "LOAD", versioned(1))
	paused := e2e.LeaderOf(t, c, "k")
	other := c.Nodes[0]
	if other == paused {
		other = c.Nodes[1]
	}
	var conns []*resp.Conn
	verbs := []string{"FCALL", "FCALL_RO"}
	for i, addr := range []string{paused.Addr, paused.Addr, paused.Plain, paused.Plain} {
		conn, err := resp.Dialer{}.Dial(ctx, addr)
		e2e.NoError(t, err)
		defer conn.Close()
		if v, err := conn.Do(ctx, verbs[i%2], "version", "1", "k"); v.Int != 1 {
			t.Fatal(v, err)
		}
		conns = append(conns, conn)
	}
	paused.Pause()
	e2e.Eventually(t, func() error {
		return e2e.Attempt(ctx, resp.Dialer{}, other.Addr, "FUNCTION", "LOAD", "REPLACE", versioned(2))
	})
	for i, conn := range conns { // The node finds these waiting when it wakes, and still takes itself for the leader.
		_, err := conn.Write(resp.AppendCommand(nil, verbs[i%2], "version", "1", "k"))
		e2e.NoError(t, err)
	}
	paused.Resume()
	for i, conn := range conns {
		if v, err := conn.Replies.Read(); err != nil || v.Kind != resp.Error && v.Int != 2 {
			t.Errorf("connection %d got %v, %v", i, v, err)
		}
	}
	e2e.AwaitLeadersBack(t, c)
	wantVersion(t, 2, plainClient(t, paused.Plain, 0))
}

func TestSlotsThatMoveKeepTheLatestFunctions(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 2, Plain: true})
	client, version := plainClient(t, c.Nodes[1].Plain, 0), 1
	split := func(groups int) error {
		_, err := c.Tappet(ctx, "split", "--groups", strconv.Itoa(groups), c.URL(c.Nodes[0].Addr))
		return err
	}
	e2e.NoError(t, client.FunctionLoad(ctx, versioned(version)).Err())
	e2e.NoError(t, split(4))
	wantVersion(t, version, client)

	var splitting sync.WaitGroup
	var ended atomic.Bool
	defer splitting.Wait()
	splitting.Go(func() {
		defer ended.Store(true)
		if err := split(12); err != nil {
			t.Error(err)
		}
	})
	for !ended.Load() {
		version++
		e2e.Eventually(t, func() error { return client.FunctionLoadReplace(ctx, versioned(version)).Err() })
		wantVersion(t, version, client)
	}
	wantVersion(t, version, client)
}

func TestABackupHasTheLibraries(t *testing.T) {
	t.Parallel()
	ctx, dir := t.Context(), filepath.Join(t.TempDir(), "backup")
	old, fresh := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2}), e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 5})
	e2e.AskLeader(t, old, "FUNCTION", "LOAD", versioned(1))
	_, err := old.Tappet(ctx, "backup", old.Nodes[0].Addr, dir)
	e2e.NoError(t, err)

	e2e.AskLeader(t, fresh, "FUNCTION", "LOAD", versioned(2))
	e2e.Refuses(t, fresh, "already has libraries", "restore", fresh.Nodes[0].Addr, dir)
	e2e.AskLeader(t, fresh, "FUNCTION", "FLUSH") // Its catalog is now of a later version than the backup's.
	_, err = fresh.Tappet(ctx, "restore", fresh.Nodes[0].Addr, dir)
	e2e.NoError(t, err)
	wantVersion(t, 1, clusterClient(t, fresh))
	e2e.AskLeader(t, fresh, "FUNCTION", "LOAD", "REPLACE", versioned(3))
	wantVersion(t, 3, clusterClient(t, fresh))
}

func TestFunctionsWorkAsScriptsDo(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 3, Plain: true, Secure: true})
	_, err := c.Tappet(ctx, "credentials", "user", string(c.Credentials), "crm", "read-write", "--keys", "crm:*")
	e2e.NoError(t, err)
	e2e.Eventually(t, func() error { return e2e.Attempt(ctx, e2e.LoginOf(t, c.Credentials, "crm"), c.Nodes[0].Addr, "PING") })
	for _, n := range c.Nodes[1:] {
		e2e.Eventually(t, func() error { return e2e.Attempt(ctx, e2e.LoginOf(t, c.Credentials, "crm"), n.Addr, "PING") })
	}
	conns := map[string]*resp.Conn{}
	for _, user := range []string{"admin", "app", "reader", "crm"} {
		conns[user], err = e2e.LoginOf(t, c.Credentials, user).Dial(ctx, c.Nodes[0].Plain)
		e2e.NoError(t, err)
		defer conns[user].Close()
	}
	for _, addr := range []string{c.Nodes[0].Addr, c.Nodes[0].Plain} {
		for _, change := range [][]string{{"FUNCTION", "LOAD", seatsLibrary}, {"FUNCTION", "DELETE", "seats"}, {"FUNCTION", "FLUSH"}} {
			e2e.FailWith(t, e2e.Attempt(ctx, e2e.LoginOf(t, c.Credentials, "app"), addr, change...), "NOPERM")
		}
	}
	e2e.AskLeader(t, c, "FUNCTION", "LOAD", seatsLibrary)

	keys := e2e.KeysOfGroups(3)
	fill := strings.NewReplacer("$a", keys[1], "$b", keys[2], "$c", keys[3], "$token", uuid.Must(uuid.NewV7()).String())
	for line := range strings.Lines(fill.Replace(`app FCALL bump 3 $a $b $c -> 3
		app ONCE $a $token FCALL bump 1 $a -> 2
		app ONCE $a $token FCALL bump 1 $a -> 2
		app FCALL read 0 $c -> 1
		app FCALL_RO read 0 $c -> write flag
		app MULTI -> OK
		app FCALL bump 1 $b -> QUEUED
		app FCALL absent 0 -> QUEUED
		app EXEC -> 2 ERR Function not found
		app SELECT 3 -> OK
		app FCALL bump 2 $a $b -> 2
		app FCALL read 0 $a -> 1
		reader FCALL read 1 $a $a -> 2
		reader FCALL bump 1 $a -> no permissions
		reader FUNCTION LIST LIBRARYNAME s* -> library_name seats
		crm FCALL bump 1 crm:n -> 1
		crm FCALL bump 1 $a -> NOPERM
		crm FCALL read 1 crm:n $a -> ACL failure
		crm FUNCTION STATS -> libraries_count 1 functions_count 2`)) {
		call, want, _ := strings.Cut(strings.TrimSpace(line), " -> ")
		words := strings.Fields(call)
		v, _ := conns[words[0]].Do(ctx, words[1:]...)
		if got := flatten(v); got != want && (len(want) == 1 || !strings.Contains(got, want)) {
			t.Errorf("%s\n got %s\nwant %s", call, got, want)
		}
	}
}

func flatten(v resp.Value) string {
	if v.Kind == resp.Int {
		return fmt.Sprint(v.Int)
	}
	words := strings.Fields(v.Text)
	for _, item := range v.Items {
		words = append(words, flatten(item))
	}
	return strings.Join(words, " ")
}
