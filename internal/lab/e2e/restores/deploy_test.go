package restores

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/ops/place/placetest"
)

// This is the story of docs/archive.md.
func TestABadDeployIsUndone(t *testing.T) {
	service := placetest.StartS3(t)
	for _, variable := range service.Environment() {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	public, secret := placetest.NewKeys(t)
	c := startArchived(t, lab.Config{Nodes: 3, Groups: 6}, "s3://"+placetest.Bucket+"/archive", public)
	want := map[string]string{}
	ticket := func(i int) string { return fmt.Sprint("ticket:", i) }
	sell := func(from, to int, buyer string) {
		doEach(t, c.store, to-from, func(i int) client.Command {
			return client.Command{Kind: client.Set, Keys: []string{ticket(from + i)}, Values: []string{buyer}}
		})
		for i := from; i < to; i++ {
			want[ticket(i)] = buyer
		}
	}
	remove := func(from, to int) {
		doEach(t, c.store, to-from, func(i int) client.Command { return client.Command{Kind: client.Del, Keys: []string{ticket(from + i)}} })
	}
	refund := func(from, to int) {
		remove(from, to)
		for i := from; i < to; i++ {
			delete(want, ticket(i))
		}
	}
	sell(0, 11_000, "ann")
	refund(10_500, 10_700)
	before := c.awaitArchived()
	sell(30_000, 30_007, "di") // B3033
	remove(0, 10_200)          // The deploy.
	remove(30_000, 30_007)
	rolledBack := c.awaitArchived()
	sell(20_000, 20_500, "bob")
	refund(10_800, 11_000) // The deploy had not reached these.
	sell(10_000, 10_150, "cy")
	refund(10_100, 10_150)

	history := strings.Split(strings.TrimSpace(c.run("archive", "history", "--key-file", secret, c.place, ticket(0))), "\n")
	if len(history) != 2 || !strings.HasSuffix(history[0], `set to "ann"`) || !strings.HasSuffix(history[1], "deleted") {
		t.Fatalf("the history is %q", history)
	}
	deleted := strings.Fields(history[1])[0]
	if parse(t, deleted).Before(parse(t, before)) || !parse(t, deleted).Before(parse(t, rolledBack)) {
		t.Fatalf("the ticket was deleted after %s and by %s, and the history says %s", before, rolledBack, deleted)
	}
	c.says([]string{"restore", "--key-file", secret, "--at", deleted, "--match", ticket(0), "--dry-run", c.url, c.place}, `"ticket:0": would be created`)
	undo := []string{"restore", "--key-file", secret, "--at", before, "--changed-until", rolledBack, "--match", "ticket:*", c.url, c.place}
	damaged := stringsOf(t, c.Cluster, "*")
	c.says(append(slices.Clone(undo), "--dry-run"), `db0 "ticket:9999": would be created`, "10,057 keys would be put back")
	if !maps.Equal(stringsOf(t, c.Cluster, "*"), damaged) {
		t.Fatal("the dry run has written")
	}
	sell(10_150, 10_200, "ed")
	refund(10_150, 10_200) // The archive lacks these when the command begins (B3043).
	c.says(undo, "Put back 10,007 keys", "400 changed later", `"ticket:10199": changed again later`)
	if got := stringsOf(t, c.Cluster, "*"); !maps.Equal(got, want) {
		t.Fatalf("there are %d tickets, and should be %d, or some have other buyers", len(got), len(want))
	}
	c.says(undo, "Put back 0 keys")

	at := c.awaitArchived()
	c.says([]string{"archive", "status", c.place}, "restorable", public)
	c.says([]string{"restore", "--verify", "--key-file", secret, c.place}, "pieces and bases", fmt.Sprintf("Verified %d keys", len(want)))
	fresh := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2})
	addr := fresh.Nodes[0].Addr
	e2e.Refuses(t, fresh, "say which time", "restore", addr, c.place)
	e2e.Refuses(t, fresh, "no zone", "restore", "--at", strings.TrimSuffix(at, "Z"), addr, c.place)
	e2e.Refuses(t, fresh, "before the archive begins", "restore", "--at", "2020-01-01T00:00:00Z", addr, c.place)
	e2e.Refuses(t, fresh, "it is encrypted", "restore", "--at", at, addr, c.place)
	c.run("restore", "--at", "latest", "--key-file", secret, addr, c.place)
	if !maps.Equal(stringsOf(t, fresh, "*"), want) {
		t.Error("the new cluster has other tickets")
	}
}

func TestKeysOfEveryKindArePutBack(t *testing.T) {
	t.Parallel()
	c := startArchived(t, lab.Config{Nodes: 1, Groups: 3}, t.TempDir(), "")
	do := func(database uint8, words ...string) string {
		t.Helper()
		r := c.store.Do(t.Context(), client.Command{Kind: client.Other, Database: database, Keys: words[1:2], Args: words})
		e2e.NoError(t, r.Err)
		return fmt.Sprint(r.Reply)
	}
	long := []string{"RPUSH", "k:list"}
	for i := range 3000 {
		long = append(long, fmt.Sprint(i))
	}
	for _, words := range [][]string{long, {"HSET", "k:hash", "a", "1"}, {"SADD", "k:set", "a"}, {"ZADD", "k:zset", "1.5", "a"}, {"XADD", "k:stream", "5-1", "a", "1"},
		{"SET", "k:hold", "ann", "EX", "3600"}, {"SET", "k:brief", "ann", "PX", "4000"}, {"SET", "k:spoilt", "good"}, {"SET", "k:mended", "good"}, {"SET", "other", "1"},
		{"FEED", "k:{t}feed", "PREFIX", "k:{t}seat"}, {"SET", "k:{t}seat1", "ann"}} {
		do(0, words...)
	}
	do(3, "SET", "k:third", "3")
	briefEnds := time.Now().Add(4 * time.Second)
	describe := func() string {
		return fmt.Sprintln(do(0, "LRANGE", "k:list", "0", "-1"), do(0, "HGETALL", "k:hash"), do(0, "SMEMBERS", "k:set"), do(0, "ZSCORE", "k:zset", "a"),
			do(0, "XRANGE", "k:stream", "-", "+"), do(0, "GET", "k:hold"), do(0, "GET", "k:{t}seat1"), do(3, "GET", "k:third"))
	}
	sound, before := describe(), c.awaitArchived()
	e2e.AskLeader(t, c.Cluster, "FLUSHALL")
	do(3, "DEL", "k:third")
	do(0, "SET", "k:spoilt", "bad")
	do(0, "SET", "k:mended", "bad")
	until := c.awaitArchived()
	time.Sleep(time.Until(briefEnds))
	c.run("config", c.url, "archive", "off") // So only its value shows the next change.
	do(0, "SET", "k:mended", "better")

	undo := []string{"restore", "--at", before, "--match", "k:*", c.url, c.place}
	c.says(undo, "Put back 8 keys", "2 have other values", "1 would have expired", "1 are the streams of feeds")
	left := c.store.Do(t.Context(), client.Command{Kind: client.TimeToLive, Keys: []string{"k:hold"}}).N
	if got := describe(); got != sound || left > 3597_000 || left < 3500_000 {
		t.Errorf("the hold has %d ms left, and the keys are\n%.300s\nwant\n%.300s", left, got[len(got)-300:], sound[len(sound)-300:])
	}
	c.says(append(undo, "--replace", "--changed-until", until), "Put back 1 keys", "1 changed later")
	do(0, "DEL", "k:list")
	e2e.Refuses(t, c.Cluster, "the archive lacks the changes since", append(undo, "--changed-until", until, "--dry-run")...)
	got, err := c.store.GetAll(t.Context(), "k:spoilt", "k:mended", "k:brief", "other")
	if err != nil || got[0].Data != "good" || got[1].Data != "better" || got[2].Found || got[3].Found {
		t.Errorf("got %v, %v", got, err)
	}
}

// B3652.
func TestAHoldIsPutBackByTheClustersClock(t *testing.T) {
	t.Parallel()
	const step, life = 25 * time.Second, time.Hour
	ahead := func(n *lab.Node) {
		n.AcceptFaults()
		e2e.NoError(t, n.Suffer(fault.Conditions{WallStep: step}))
	}
	c, saved := startArchived(t, lab.Config{Nodes: 1, Groups: 1, Prepare: ahead}, t.TempDir(), ""), t.TempDir()
	e2e.AskLeader(t, c.Cluster, "SET", "hold", "ann", "EX", fmt.Sprint(life.Seconds()))
	held := time.Now()
	c.run("backup", c.url, saved)
	var at string
	e2e.Eventually(t, func() error { // By the cluster's clock, the archive was current from the start.
		if at = c.awaitArchived(); parse(t, at).Before(held.Add(step + 3*time.Second)) {
			return fmt.Errorf("the archive ends at %s", at)
		}
		return nil
	})
	e2e.AskLeader(t, c.Cluster, "DEL", "hold")
	time.Sleep(5 * time.Second) // By this machine's clock, that cut is still to come.
	began := time.Now()
	c.run("restore", "--at", at, "--match", "hold", c.url, c.place)
	took := time.Since(began)
	if left, most := time.Duration(e2e.AskLeader(t, c.Cluster, "PTTL", "hold").Int)*time.Millisecond, life-began.Sub(held)+took+2*time.Second; left > most || left < life/2 {
		t.Errorf("the hold has %v left, and should have at most %v", left, most)
	}
	e2e.AskLeader(t, c.Cluster, "DEL", "hold")
	e2e.Refuses(t, c.Cluster, "this machine's clock and the cluster's are", "restore", "--match", "hold", c.url, saved)
}
