package commands

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// A kind is a type of collection, with the commands that the tests need. In each, K stands for the key.
type kind struct {
	add, read, count, take string
	item                   func(name string) []string
}

var kinds = map[string]kind{
	"hash": {"HSET K", "HGETALL K", "HLEN K", "HGETDEL K FIELDS 1 0", func(name string) []string { return []string{name, name} }},
	"set":  {"SADD K", "SMEMBERS K", "SCARD K", "SPOP K", func(name string) []string { return []string{name} }},
	"zset": {"ZADD K", "ZRANGE K 0 -1 WITHSCORES", "ZCARD K", "ZPOPMAX K", func(name string) []string { return []string{fmt.Sprint(len(name)), name} }},
	"list": {"LPUSH K", "LRANGE K 0 -1", "LLEN K", "RPOP K", func(name string) []string { return []string{name} }},
}

func on(key, command string) []string {
	return strings.Fields(strings.Replace(command, " K", " "+key, 1))
}

// adding returns the command that adds so many items, which are numbered from the given one and padded to a length.
func (k kind) adding(key string, from, n, length int) []string {
	command := on(key, k.add)
	for i := range n {
		name := fmt.Sprint(from + i)
		command = append(command, k.item(name+strings.Repeat("\xff", max(0, length-len(name))))...)
	}
	return command
}

// A stock is some collections, by key.
type stock map[string]kind

// plant makes collections of every type and of several shapes in each group. Those whose keys end in "held" expire in an hour.
func plant(t *testing.T, c *lab.Cluster, groups int) stock {
	s := stock{}
	for _, tag := range e2e.KeysOfGroups(groups) {
		for name, k := range kinds {
			fill := func(shape string, commands, n, length int) {
				key := "{" + tag + "}" + name + shape
				s[key] = k
				for i := range commands {
					e2e.AskLeader(t, c, k.adding(key, i*n, n, length)...)
				}
				if strings.HasSuffix(key, "held") {
					e2e.AskLeader(t, c, "EXPIRE", key, "3600")
				}
			}
			fill(":small", 1, 3, 0)
			fill(":large:held", 5, 2000, 0)
			fill(":wide", 1, 1, 1<<20)
			fill(strings.Repeat(":long", 800)+":held", 1, 100, 0)
		}
	}
	return s
}

// contents returns a hash of each collection, and checks its expiry.
func (s stock) contents(t *testing.T, c *lab.Cluster) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	for key, k := range s {
		sums[key] = sha256.Sum256(fmt.Append(nil, e2e.AskLeader(t, c, on(key, k.read)...)))
		if ttl := e2e.AskLeader(t, c, "TTL", key).Int; ttl == -2 || (3000 < ttl && ttl <= 3600) != strings.HasSuffix(key, "held") {
			t.Errorf("%.40s has the TTL %d", key, ttl)
		}
	}
	return sums
}

func TestCollectionsOutlastSnapshotsRestartsAndRestores(t *testing.T) {
	t.Parallel()
	const groups = 3
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: groups, Flags: []string{"--log-bytes", "1MiB"}})
	absent := c.Nodes[2]
	absent.Kill()
	s := plant(t, c, groups)
	want := s.contents(t, c)
	intact := func(c *lab.Cluster, after string) {
		t.Helper()
		if !maps.Equal(s.contents(t, c), want) {
			t.Fatal("a collection has changed after", after)
		}
	}

	e2e.NoError(t, absent.Start())
	e2e.AwaitPreferredLeaders(t, c)
	intact(c, "a node that was far behind has come to lead")

	c.Each((*lab.Node).Kill)
	e2e.Restart(t, c)
	intact(c, "a restart of all nodes")

	dir, fresh := filepath.Join(t.TempDir(), "backup"), e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
	_, err := c.Tappet(t.Context(), "backup", c.Nodes[0].Addr, dir)
	e2e.NoError(t, err)
	_, err = fresh.Tappet(t.Context(), "restore", fresh.Nodes[0].Addr, dir)
	e2e.NoError(t, err)
	intact(fresh, "a restore")
}

func TestACollectionExpiresWholeAndNeverEarly(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 1})
	for key, k := range kinds {
		e2e.AskLeader(t, c, once(key, k.adding(key, 0, 2000, 0))...)
		start := time.Now()
		e2e.AskLeader(t, c, "PEXPIRE", key, "300")
		e2e.Eventually(t, func() error {
			n := e2e.AskLeader(t, c, on(key, k.count)...).Int
			if n == 2000 {
				return fmt.Errorf("the %s is still there", key)
			}
			if n != 0 || time.Since(start) < 300*time.Millisecond {
				t.Fatalf("after %v, the %s has %d items", time.Since(start), key, n)
			}
			return nil
		})
		e2e.AskLeader(t, c, once(key, k.adding(key, 0, 1, 0))...)
		if n, ttl := e2e.AskLeader(t, c, on(key, k.count)...).Int, e2e.AskLeader(t, c, "TTL", key).Int; n != 1 || ttl != -1 {
			t.Errorf("a new %s at the same key has %d items, and the TTL %d", key, n, ttl)
		}
	}
}

func once(key string, command []string) []string {
	return append([]string{"ONCE", key, uuid.Must(uuid.NewV7()).String()}, command...)
}

func TestTheNextLeaderRepeatsTheReplyOfAPopWithAToken(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1})
	pops, replies := map[string][]string{}, map[string]resp.Value{}
	for key, k := range kinds {
		e2e.AskLeader(t, c, once(key, k.adding(key, 0, 100, 0))...)
		pops[key] = once(key, on(key, k.take))
		replies[key] = e2e.AskLeader(t, c, pops[key]...)
	}
	e2e.LeaderOf(t, c, "set").Kill()
	for key, k := range kinds {
		again, left := e2e.AskLeader(t, c, pops[key]...), e2e.AskLeader(t, c, on(key, k.count)...).Int
		if !reflect.DeepEqual(again, replies[key]) || left != 99 {
			t.Errorf("%q got %v and then %v, and left %d items", pops[key], replies[key], again, left)
		}
	}
}

func TestCollectionsKeepToTheBoundOnMemory(t *testing.T) {
	t.Parallel()
	const limitBytes = 16 << 20
	c, withinBound := e2e.StartLimited(t, limitBytes, lab.Config{Nodes: 1, Groups: 1})
	send := func(command []string) error {
		return e2e.Attempt(t.Context(), resp.Dialer{}, c.Nodes[0].Addr, command...)
	}
	for key, k := range kinds {
		e2e.Eventually(t, func() error { return send(k.adding(key, 0, 1, 0)) }) // The last one's memory has come back.
		var err error
		for n := 1; err == nil && n*50 < 2*limitBytes; n += 2000 {
			err = send(k.adding(key, n, 2000, 50))
		}
		e2e.FailWith(t, err, "OOM")
		if used := e2e.AskLeader(t, c, "MEMORY", "USAGE", key).Int; used < limitBytes/2 || used > limitBytes*9/8 {
			t.Errorf("the node is full of one %s, which is said to take %d bytes", key, used)
		}
		e2e.NoError(t, send(on(key, k.take)))

		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				for _, command := range []string{k.read, "SORT K ALPHA", "ZUNION 1 K", "COPY K {" + key + "}"} {
					_ = send(on(key, command)) // Some of these pass a limit.
				}
			})
		}
		readers.Wait()
		withinBound("filling a " + key + " and reading all of it")
		e2e.NoError(t, send(on(key, "DEL K")))
	}
}

// Five nodes promise no more than three do, since the node that answers may have missed two removals.
func TestWaitCountsTheFollowersInTheSmallestMajority(t *testing.T) {
	t.Parallel()
	for nodes, want := range map[int]string{1: `[:"0" *[:"1" :"0"]]`, 5: `[:"1" *[:"1" :"1"]]`} {
		leader := e2e.LeaderOf(t, e2e.StartSteadyCluster(t, lab.Config{Nodes: nodes, Groups: 1, Plain: true}), "k")
		for _, addr := range []string{leader.Addr, leader.Plain} {
			got := converse(t, addr, 0, [][]string{{"WAIT", "4", "0"}, {"WAITAOF", "1", "4", "0"}})
			if fmt.Sprint(got) != want {
				t.Errorf("%d nodes reply %v, want %s", nodes, got, want)
			}
		}
	}
}
