package backups

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

const restoredGroups, restoredSeats = 8, 400

func seatName(i int) string { return "seat:" + strconv.Itoa(i) }

func groupOf(key string) placement.GroupID {
	return restoredSlots.GroupOf(placement.Slot([]byte(key)))
}

var restoredSlots = placement.EvenSlots(restoredGroups)

func seatIn(group placement.GroupID) string {
	for i := 0; ; i++ {
		if groupOf(seatName(i)) == group {
			return seatName(i)
		}
	}
}

// backupOfHolds returns a backup in which each seat is held for a different number of hours and
// milliseconds, and the memory that it needs on a node.
func backupOfHolds(t *testing.T, seats int, value string) (dir string, size int64) {
	states := make([]*kv.State, restoredGroups)
	for i := range states {
		states[i] = kv.New()
	}
	for i := range seats {
		hold := commandtest.Batch("set", seatName(i), value, "px", 3600_000+int64(i))
		commandtest.Run(states[groupOf(seatName(i))-1], hold, 0, new(command.Reply))
	}
	dir = t.TempDir()
	var sums []byte
	write := func(name string, data []byte) {
		e2e.NoError(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(data), name)
	}
	write("manifest.json", fmt.Appendf(nil, `{"format":4,"cluster":"old","groups":%d,"keys":%d}`, restoredGroups, seats))
	for i := range states {
		snapshot := bytes.NewBufferString("old\n")
		states[i].Freeze().WriteTo(snapshot)
		write(fmt.Sprintf("group-%04d", i+1), snapshot.Bytes())
		size += states[i].Size()
	}
	write("SHA256SUMS", sums)
	return dir, size
}

// requireSeats requires that every seat has the value, but for the exceptions. An absent seat has "".
func requireSeats(t *testing.T, c *lab.Cluster, value string, exceptions map[string]string) {
	t.Helper()
	store := e2e.DialStore(t, c, client.Options{})
	for i := range restoredSeats {
		want, excepted := exceptions[seatName(i)]
		if !excepted {
			want = value
		}
		if got, _, err := store.Get(t.Context(), seatName(i)); got != want || err != nil {
			t.Fatalf("%s has %q, want %q: %v", seatName(i), got, want, err)
		}
	}
}

// atLeader returns the answer of whichever node leads the key's group.
func (c *relayed) atLeader(args ...string) (answer string) {
	c.t.Helper()
	e2e.Eventually(c.t, func() (err error) {
		for _, n := range c.Nodes {
			reply, refusal := c.ask(c.t.Context(), n, args...)
			if refusal == nil || strings.HasPrefix(reply.Text, "LOADING") {
				answer = reply.Text
				return nil
			}
			err = refusal
		}
		return err
	})
	return answer
}

func (c *relayed) requireClosed() {
	c.t.Helper()
	for group := range placement.GroupID(restoredGroups) {
		seat := seatIn(group + 1)
		for _, command := range [][]string{{"GET", seat}, {"SET", seat, "intruder", "NX"}, {"DEL", seat}} {
			if got := c.atLeader(command...); !strings.HasPrefix(got, "LOADING the cluster is being restored") {
				c.t.Fatalf("%v got %q", command, got)
			}
		}
	}
	for _, n := range c.Nodes {
		for _, path := range []string{"/readyz", "/"} {
			e2e.Eventually(c.t, func() error {
				page, err := n.Fetch(c.t.Context(), path)
				if !strings.Contains(string(page), "is being restored") || (err != nil) != (path == "/readyz") {
					return fmt.Errorf("%s of %s: %v: %.200s", path, n.Name, err, page)
				}
				return nil
			})
		}
	}
	e2e.AwaitStatus(c.t, c.Nodes[0], func(s *admin.Status) bool { return s.Restoring() == restoredGroups })
	out, err := c.Tappet(c.t.Context(), "status", c.Nodes[0].Addr)
	if err == nil || !strings.Contains(string(out), "is being restored") || !strings.Contains(string(out), " 0 of 8 groups serve") {
		c.t.Fatalf("status: %v:\n%s", err, out)
	}
}

func (c *relayed) leaderOf(group placement.GroupID) *lab.Node {
	s := e2e.AwaitStatus(c.t, c.Nodes[0], func(s *admin.Status) bool { return s.Groups[group].Live > 0 })
	return c.Nodes[s.Groups[group].Leader-1]
}

// intrude has clients try to take every seat, again and again, until stopped. None may ever find one free.
func (c *relayed) intrude() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	store := e2e.DialStore(c.t, c.Cluster, client.Options{})
	for first := range 16 {
		clients.Go(func() {
			for i := first; ctx.Err() == nil; i = (i + 16) % restoredSeats {
				take := client.Command{Kind: client.Set, Keys: []string{seatName(i)}, Values: []string{"intruder"}, If: client.IfAbsent}
				if r := store.Do(ctx, take); r.Outcome == client.Done && !r.Refused {
					c.t.Errorf("%s was free", seatName(i))
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		clients.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// The command is killed in each of its three steps; so are leaders, and once the whole cluster.
func TestARestoreThatStopsServesNothingAndResumes(t *testing.T) {
	t.Parallel()
	dir, _ := backupOfHolds(t, restoredSeats, "ann")
	other, _ := backupOfHolds(t, restoredSeats, "bob")
	c := startRelayed(t, lab.Config{Groups: restoredGroups})
	restore := []string{"restore", c.Nodes[0].Addr, dir}

	c.runUntil(c.hold(command.Close, 5), restore...).kill()
	if c.count(command.Fill) > 0 {
		t.Fatal("keys were sent before every group was closed")
	}

	filling := c.runUntil(c.hold(command.Fill, 6), restore...)
	e2e.Eventually(t, func() error {
		if n := c.count(command.Mark); n < restoredGroups-1 {
			return fmt.Errorf("only %d groups are in", n)
		}
		return nil
	})
	filling.kill()
	stopIntruding := c.intrude()
	c.requireClosed()
	e2e.Refuses(t, c.Cluster, "a different backup", "restore", c.Nodes[0].Addr, other)
	e2e.Refuses(t, c.Cluster, "is being restored", "backup", c.Nodes[0].Addr, t.TempDir())

	c.Each((*lab.Node).Kill)
	c.Each(func(n *lab.Node) { _ = n.Start() })
	c.requireClosed()

	sentBefore := len(c.steps())
	missing, opening := c.hold(command.Fill, 6), c.hold(command.Open, 7)
	resumed := c.runUntil(missing, restore...)
	victims := []*lab.Node{c.leaderOf(6), c.leaderOf(1)}
	for _, n := range victims {
		n.Kill()
	}
	missing.release()
	resumed.await(t, opening)
	if slices.ContainsFunc(c.steps()[sentBefore:], func(s step) bool { return s.verb == command.Fill && s.Group == 1 }) {
		t.Error("the restore began again, instead of resuming")
	}
	for _, n := range victims {
		e2e.NoError(t, n.Start())
	}
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return s.Groups[2].Live > 0 && !s.Groups[2].Restoring })
	resumed.kill()

	// Group 2 has opened, and what clients do there must outlast the rest of the restore.
	c.atLeader("SET", seatIn(2), "sold")
	e2e.Refuses(t, c.Cluster, "is being restored", "backup", c.Nodes[0].Addr, t.TempDir())
	e2e.Refuses(t, c.Cluster, "a different backup", "restore", c.Nodes[0].Addr, other)
	_, err := c.Tappet(t.Context(), restore...)
	e2e.NoError(t, err)

	e2e.Refuses(t, c.Cluster, "the restore has finished", restore...)
	e2e.NoError(t, c.WaitServing(t.Context()))
	stopIntruding()
	requireSeats(t, c.Cluster, "ann", map[string]string{seatIn(2): "sold"})
}

// One run stalls, and another finishes. Then the first goes on, and every step of both is delivered once more.
func TestALateRestoreUndoesNothing(t *testing.T) {
	t.Parallel()
	dir, _ := backupOfHolds(t, restoredSeats, "ann")
	c := startRelayed(t, lab.Config{Nodes: 3, Groups: restoredGroups})
	restore := []string{"restore", c.Nodes[0].Addr, dir}
	late := c.hold(command.Fill, 1)
	stalled := c.runUntil(late, restore...)
	_, err := c.Tappet(t.Context(), restore...)
	e2e.NoError(t, err)

	// Group 1 is left empty, as it was when it first closed.
	changed := map[string]string{seatIn(2): "sold"}
	c.atLeader("SET", seatIn(2), "sold")
	for i := range restoredSeats {
		if groupOf(seatName(i)) == 1 {
			c.atLeader("DEL", seatName(i))
			changed[seatName(i)] = ""
		}
	}
	late.release()
	e2e.NoError(t, <-stalled.ended)
	requireSeats(t, c.Cluster, "ann", changed)
	for _, s := range slices.Backward(c.steps()) {
		c.sendToAll(s.args)
	}
	requireSeats(t, c.Cluster, "ann", changed)

	refounded := startRelayed(t, lab.Config{Nodes: 1, Groups: restoredGroups})
	for _, s := range c.steps() {
		refounded.sendToAll(s.args)
	}
	requireSeats(t, refounded.Cluster, "", nil)
}

// Both find the cluster empty.
func TestOfTwoBackupsAtOnceOneIsRestored(t *testing.T) {
	t.Parallel()
	anns, _ := backupOfHolds(t, restoredSeats, "ann")
	bobs, _ := backupOfHolds(t, restoredSeats, "bob")
	c := startRelayed(t, lab.Config{Nodes: 1, Groups: restoredGroups})
	annsClose := c.hold(command.Close, 1)
	ann := c.runUntil(annsClose, "restore", c.Nodes[0].Addr, anns)
	bobsClose := c.hold(command.Close, 2)
	bob := c.runUntil(bobsClose, "restore", c.Nodes[0].Addr, bobs)

	annsClose.release()
	e2e.FailWith(t, <-ann.ended, "a different backup")
	bobsClose.release()
	e2e.NoError(t, <-bob.ended)
	requireSeats(t, c.Cluster, "bob", nil)
}

func TestAWriteJustBeforeTheClosingIsNotOverwritten(t *testing.T) {
	t.Parallel()
	dir, _ := backupOfHolds(t, restoredSeats, "ann")
	c := startRelayed(t, lab.Config{Nodes: 1, Groups: restoredGroups})
	restore, seat := []string{"restore", c.Nodes[0].Addr, dir}, seatIn(4)

	// A cluster that has keys to begin with is left serving, in its empty groups too.
	c.atLeader("SET", seat, "bob")
	e2e.Refuses(t, c.Cluster, "already has keys", restore...)
	requireSeats(t, c.Cluster, "", map[string]string{seat: "bob"})
	c.atLeader("DEL", seat)

	closing := c.hold(command.Close, 1)
	overtaken := c.runUntil(closing, restore...)
	c.atLeader("SET", seat, "bob")
	closing.release()
	e2e.FailWith(t, <-overtaken.ended, "a client wrote to group 4")
	if got := c.atLeader("GETDEL", seat); got != "bob" {
		t.Fatalf("the client's seat has %q", got)
	}
	_, err := c.Tappet(t.Context(), restore...)
	e2e.NoError(t, err)
	requireSeats(t, c.Cluster, "ann", nil)
}

// The backup has some groups from before the restore, and the rest from after it.
func TestABackupThatARestoreOvertakesFails(t *testing.T) {
	t.Parallel()
	dir, _ := backupOfHolds(t, restoredSeats, "ann")
	c := startRelayed(t, lab.Config{Nodes: 1, Groups: restoredGroups})
	last, torn := c.hold(command.Freeze, restoredGroups), t.TempDir()
	backup := c.runUntil(last, "backup", c.Nodes[0].Addr, torn)
	e2e.Eventually(t, func() error {
		if files, _ := filepath.Glob(filepath.Join(torn, "group-000[1-7]")); len(files) < restoredGroups-1 {
			return fmt.Errorf("the backup has only %v", files)
		}
		return nil
	})
	_, err := c.Tappet(t.Context(), "restore", c.Nodes[0].Addr, dir)
	e2e.NoError(t, err)
	last.release()
	e2e.FailWith(t, <-backup.ended, "restored meanwhile")
	e2e.RunRefused(t, "not a finished backup", "restore", "--verify", torn)
}

func TestARestoreNeedsNoMoreMemoryThanItsData(t *testing.T) {
	t.Parallel()
	const seats = 1_000_000
	value := strings.Repeat("x", 64)
	dir, size := backupOfHolds(t, seats, value)
	if size > 100<<20 {
		t.Fatalf("the holds need %d bytes", size)
	}
	c := startRelayed(t, lab.Config{Nodes: 1, Groups: restoredGroups, Flags: []string{"--memory-bytes", "10MiB"}})
	n := c.Nodes[0]
	e2e.Refuses(t, c.Cluster, "higher --memory-bytes", "restore", n.Addr, dir)
	n.Stop()
	e2e.SetFlag(n, "--memory-bytes", fmt.Sprint(size+4096)) // the cluster's map counts too
	e2e.NoError(t, n.Start())
	c.requireClosed()
	_, err := c.Tappet(t.Context(), "restore", n.Addr, dir)
	e2e.NoError(t, err)
	if keys, err := c.ask(t.Context(), n, "DBSIZE"); keys.Int != seats {
		t.Fatalf("%d keys: %v", keys.Int, err)
	}
	requireSeats(t, c.Cluster, value, nil)
}
