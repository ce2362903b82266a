package feeds

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// A ledger is `tappet changes`, appending to a file.
type ledger struct {
	t            *testing.T
	file, cursor string
	cmd          *exec.Cmd
	complaint    bytes.Buffer
}

type line struct {
	ID, Feed, Op, Key, Value, Old string
	DB                            int
	ValueBase64                   []byte `json:"value_base64"`
}

func newLedger(t *testing.T) *ledger {
	dir := t.TempDir()
	return &ledger{t: t, file: filepath.Join(dir, "ledger"), cursor: filepath.Join(dir, "cursor")}
}

func (l *ledger) start(c *lab.Cluster, flags ...string) {
	out, err := os.OpenFile(l.file, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	e2e.NoError(l.t, err)
	defer out.Close()
	args := slices.Concat([]string{"changes", "--cursor", l.cursor, c.URL(c.Nodes[0].Addr)}, c.Addrs(), flags)
	l.complaint.Reset()
	l.cmd = exec.CommandContext(l.t.Context(), e2e.Binary, args...)
	l.cmd.Stdout, l.cmd.Stderr = out, &l.complaint
	e2e.NoError(l.t, l.cmd.Start())
}

// kill requires that it was still running.
func (l *ledger) kill() {
	if err := errors.Join(l.cmd.Process.Kill(), l.cmd.Wait()); l.cmd.ProcessState.Exited() {
		l.t.Fatalf("tappet changes had ended: %v\n%s", err, &l.complaint)
	}
}

func (l *ledger) failsWith(want string) {
	l.t.Helper()
	defer time.AfterFunc(time.Minute, func() { _ = l.cmd.Process.Kill() }).Stop()
	if err := l.cmd.Wait(); err == nil || !strings.Contains(l.complaint.String(), want) {
		l.t.Fatalf("tappet changes ended with %v, and not with %q:\n%s", err, want, &l.complaint)
	}
}

// lines drops repeats by their ids, and lines that a crash has cut short.
func (l *ledger) lines() (all []line) {
	text, err := os.ReadFile(l.file)
	e2e.NoError(l.t, err)
	seen := map[string]string{}
	for text := range strings.Lines(string(text)) {
		var next line
		if !strings.HasSuffix(text, "\n") || json.Unmarshal([]byte(text), &next) != nil {
			continue
		}
		if first, found := seen[next.ID]; !found {
			all, seen[next.ID] = append(all, next), text
		} else if first != text {
			l.t.Fatalf("two lines have one id:\n%s%s", first, text)
		}
	}
	return all
}

// await waits for the ops and keys of all the lines so far.
func (l *ledger) await(want string) {
	l.t.Helper()
	e2e.Eventually(l.t, func() error {
		var got []string
		for _, line := range l.lines() {
			got = append(got, strings.TrimSpace(line.Op+" "+line.Key))
		}
		if text := strings.Join(got, ", "); text != want {
			return fmt.Errorf("the ledger has %q, and not %q", text, want)
		}
		return nil
	})
}

func send(t testing.TB, store *client.Client, name, key string, args ...any) client.Reply {
	t.Helper()
	reply, err := store.Send(context.Background(), name, key, args...)
	e2e.NoError(t, err)
	return reply
}

// Buyers go away at any step, as those of a killed application do. Nodes and the ledger are killed, and the cluster splits.
func TestTheLedgerHasEverySaleOnce(t *testing.T) {
	t.Parallel()
	const trains, seats, kills = 8, 2000, 3
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2, MustBeNamed: true})
	store, l := e2e.DialStore(t, c, client.Options{}), newLedger(t)
	var train booking.Train
	for i := range trains {
		send(t, store, "FEED", fmt.Sprintf("{%d}:feed", i), "PREFIX", fmt.Sprintf("{%d}", i), "MAXBYTES", 8<<20)
	}
	for seat := range seats {
		train.Rows = append(train.Rows, []string{fmt.Sprint("{0}:", seat)})
	}
	desk, view := booking.NewDesk(store), watch(t, booking.NewDesk(store), train)
	var buyers sync.WaitGroup
	var confirmed sync.Map
	var sales atomic.Int64
	selling, stop := context.WithCancel(t.Context())
	defer buyers.Wait()
	defer stop()
	for range 4 {
		buyers.Go(func() {
			for ; selling.Err() == nil; time.Sleep(5 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(selling, rand.N(100*time.Millisecond))
				tag, first := rand.N(trains), rand.N(seats-1)
				hold, err := desk.Hold(ctx, "ann", 200*time.Millisecond, fmt.Sprintf("{%d}:%d", tag, first), fmt.Sprintf("{%d}:%d", tag, first+1))
				if err == nil && rand.N(2) == 0 {
					if _, err := desk.Confirm(ctx, hold); err == nil {
						confirmed.Store(hold.Seats()[0], true)
						sales.Add(1)
					}
				}
				cancel()
			}
		})
	}
	awaitSales := func() {
		enough := sales.Load() + 20 + rand.Int64N(60)
		e2e.Eventually(t, func() error { return map[bool]error{true: errors.New("too few sales")}[sales.Load() < enough] })
	}
	l.start(c)
	for i := range kills {
		victim := e2e.LeaderOf(t, c, fmt.Sprintf("{%d}", i))
		victim.Kill()
		for range 3 {
			awaitSales()
			l.kill()
			l.start(c)
		}
		e2e.NoError(t, victim.Start())
		e2e.NoError(t, c.WaitServing(t.Context()))
		e2e.AwaitStatus(t, victim, e2e.SettledOn(3))
	}
	_, err := c.Tappet(t.Context(), "split", "--groups", "4", c.URL(c.Nodes[0].Addr))
	e2e.NoError(t, err)
	awaitSales()
	stop()
	buyers.Wait()

	e2e.Eventually(t, func() error {
		sold := map[string]string{}
		for key, err := range store.Scan(t.Context(), "{*}:[0-9]*") {
			if err == nil {
				sold[key], _, err = store.Get(t.Context(), key)
			}
			if err != nil {
				return err
			}
		}
		for seat := range confirmed.Range {
			if !strings.HasPrefix(sold[seat.(string)], "sold:") {
				t.Fatal("the store lacks the sale of", seat)
			}
		}
		if rebuilt := rebuild(t, l.lines()); !maps.Equal(rebuilt, sold) || slices.ContainsFunc(slices.Collect(maps.Values(sold)), func(v string) bool { return !strings.HasPrefix(v, "sold:") }) {
			return fmt.Errorf("the ledger has %d seats, and the store %d", len(rebuilt), len(sold))
		}
		rows, err := desk.SeatMap(t.Context(), train)
		if err == nil && !slices.Equal(slices.Concat(rows...), view()) {
			err = errors.New("the watcher's seats are not the store's")
		}
		return err
	})
	l.kill()
	t.Log(sales.Load(), "sales were acknowledged, and the ledger has", len(l.lines()), "lines")
}

// rebuild requires each line to follow from those before it, so no seat is sold twice.
func rebuild(t *testing.T, lines []line) map[string]string {
	seats := map[string]string{}
	for _, line := range lines {
		if line.Old != seats[line.Key] || strings.HasPrefix(line.Old, "sold:") {
			t.Fatalf("%+v came when the seat was %q", line, seats[line.Key])
		}
		if seats[line.Key] = line.Value; line.Op == "expired" {
			delete(seats, line.Key)
		}
	}
	return seats
}

// watch follows a train that has one seat to a row, and returns a function that shows what it has seen.
func watch(t *testing.T, desk booking.Desk, train booking.Train) (view func() []booking.Seat) {
	var mu sync.Mutex
	var watcher sync.WaitGroup
	seats := make([]booking.Seat, len(train.Rows))
	watcher.Go(func() {
		for t.Context().Err() == nil {
			for update := range desk.Watch(t.Context(), train) {
				mu.Lock()
				for _, change := range update.Seats {
					if !update.Whole && change.Was != seats[change.Row] {
						t.Errorf("%+v came when the seat was %+v", change, seats[change.Row])
					}
					seats[change.Row] = change.Seat
				}
				mu.Unlock()
			}
		}
	})
	t.Cleanup(watcher.Wait)
	return func() []booking.Seat {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(seats)
	}
}

func awaitSeat(t *testing.T, view func() []booking.Seat, want booking.State) {
	t.Helper()
	e2e.Eventually(t, func() error {
		if seat := view()[0]; seat.State != want {
			return fmt.Errorf("the watcher has %+v", seat)
		}
		return nil
	})
}

func TestReadersNoticeEveryKindOfGap(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2, Plain: true})
	store, l := e2e.DialStore(t, c, client.Options{}), newLedger(t)
	view := watch(t, booking.NewDesk(store), booking.Train{Rows: [][]string{{"{t}:a"}}})
	send(t, store, "FEED", "{t}:feed", "PREFIX", "{t}", "MAXBYTES", 1)
	l.start(c)
	_, err := e2e.AskNode(t, c.Nodes[0].Plain, "EVAL", "redis.call('set', KEYS[1], 'undone') error('no')", "1", "{t}:undone")
	e2e.FailWith(t, err, "no")
	_, err = e2e.AskNode(t, c.Nodes[0].Plain, "SET", "{t}:a", "\xff")
	e2e.NoError(t, err)
	l.await("set {t}:a")
	awaitSeat(t, view, booking.Foreign)
	if got := l.lines()[0]; string(got.ValueBase64) != "\xff" {
		t.Errorf("bytes came as %+v", got)
	}

	send(t, store, "MSET", "{t}:a", "sold:1:ann", "{t}:b", "1")
	l.failsWith("trimmed")
	awaitSeat(t, view, booking.Sold)
	send(t, store, "FEED", "{t}:feed", "PREFIX", "{t}", "MAXBYTES", 1<<20)
	l.start(c, "--skip-gaps")
	l.await("set {t}:a, gap, set {t}:b")
	e2e.NoError(t, errors.Join(l.cmd.Process.Signal(os.Interrupt), l.cmd.Wait()))

	// This hold has so little time left that it ends during the restore, if not before.
	send(t, store, "SET", "{t}:c", "1", "PX", 300)
	dir, fresh := filepath.Join(t.TempDir(), "backup"), e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 3})
	send(t, store, "PEXPIRE", "{t}:b", 100)
	_, err = c.Tappet(t.Context(), "backup", c.Nodes[0].Addr, dir)
	e2e.NoError(t, err)
	_, err = fresh.Tappet(t.Context(), "restore", fresh.Nodes[0].Addr, dir)
	e2e.NoError(t, err)
	restored := e2e.DialStore(t, fresh, client.Options{})
	e2e.Eventually(t, func() error {
		entries := fmt.Sprint(send(t, restored, "XRANGE", "{t}:feed", "-", "+"))
		if strings.Count(entries, "expired") != 2 || strings.Count(entries, "restored") != 1 {
			return fmt.Errorf("the restored feed has %s", entries)
		}
		return nil
	})
	l.start(fresh)
	l.failsWith("restored")

	l = newLedger(t)
	send(t, restored, "DEL", "{t}:a")
	l.start(fresh)
	e2e.Eventually(t, func() error {
		return map[bool]error{false: errors.New("no line")}[slices.ContainsFunc(l.lines(), func(l line) bool { return l.Op == "del" })]
	})
	_, err = e2e.AskNode(t, fresh.Nodes[0].Addr, "FLUSHALL")
	e2e.NoError(t, err)
	l.failsWith("may have been missed")

	send(t, store, "DEL", "{t}:feed", "{t}:a")
	send(t, store, "FEED", "{t}:feed", "PREFIX", "{t}")
	send(t, store, "SET", "{t}:z", "1")
	awaitSeat(t, view, booking.Free)
}

// B1422.
func TestARestoreHidesNoFeedThatCameAndWent(t *testing.T) {
	t.Parallel()
	for _, isAfter := range []bool{false, true} {
		c, l := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2}), newLedger(t)
		comeAndGo := func(in *lab.Cluster, meanwhile func()) {
			store := e2e.DialStore(t, in, client.Options{})
			send(t, store, "FEED", "{t}:feed", "PREFIX", "{t}")
			send(t, store, "SET", "{t}:a", "sold")
			meanwhile()
			send(t, store, "DEL", "{t}:feed", "{t}:a")
		}
		l.start(c, "--skip-gaps")
		comeAndGo(c, func() { l.await("set {t}:a") })
		l.await("set {t}:a, gap")
		e2e.NoError(t, errors.Join(l.cmd.Process.Signal(os.Interrupt), l.cmd.Wait()))

		if !isAfter {
			comeAndGo(c, func() {})
		}
		dir, fresh := filepath.Join(t.TempDir(), "backup"), e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 3})
		_, err := c.Tappet(t.Context(), "backup", c.Nodes[0].Addr, dir)
		e2e.NoError(t, err)
		_, err = fresh.Tappet(t.Context(), "restore", fresh.Nodes[0].Addr, dir)
		e2e.NoError(t, err)
		if isAfter {
			comeAndGo(fresh, func() {})
		}
		l.start(fresh)
		l.failsWith("declared and deleted")
	}
}
