package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	levels "github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/resp"
)

const seats = 10_000 // three chunks, of records that divide a chunk evenly

// frozenStore answers every request with the same frozen state.
type frozenStore struct {
	front.Store
	frozen *kv.Frozen
}

func (s frozenStore) Submit(requests ...*group.Request) {
	for _, r := range requests {
		r.Outcome, r.Reply.Frozen = group.Done, s.frozen.Share()
		r.Caller.(group.Signal) <- struct{}{}
	}
}

// A network stands between a backup and the agent, to which deliver takes a request.
type network func(request []byte, deliver func([]byte) (any, error)) (any, error)

func sound(request []byte, deliver func([]byte) (any, error)) (any, error) { return deliver(request) }

// startNode returns the address of a cluster's only node, each of whose groups holds all the seats.
func startNode(t *testing.T, groups int, through network) string {
	return startNodeWith(t, groups, through, func() bool { return false })
}

func startNodeWith(t *testing.T, groups int, through network, shortOfMemory func() bool) string {
	state := kv.New()
	for i := range seats {
		set := commandtest.Batch("set", fmt.Appendf(nil, "{t}:seat:%05d", i), fmt.Appendf(nil, "sold:%041d", i))
		commandtest.Run(state, set, 0, new(command.Reply))
	}
	store, view := frozenStore{frozen: state.Freeze()}, &placement.View{Map: &placement.Map{Cluster: "c"}}
	agent := &Agent{Store: func() front.Store { return store }, View: func() *placement.View { return view }, ShortOfMemory: shortOfMemory}

	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { port.Close() })
	overview := cluster.Overview{Cluster: "c", Level: levels.Spoken.Newest, Nodes: []cluster.NodeOverview{{Node: placement.Node{ID: 1, Addrs: placement.Addrs{Client: port.Addr().String()}}}}}
	for range groups + 1 {
		overview.Groups = append(overview.Groups, cluster.GroupOverview{Leader: 1})
	}
	serve := func(conn net.Conn) {
		defer conn.Close()
		call, err := resp.NewReader(conn).Read()
		answer := any(overview)
		if err == nil && call.Items[1].Text == "backup" {
			answer, err = through([]byte(call.Items[2].Text), func(request []byte) (any, error) { return agent.Backup(t.Context(), request) })
		}
		if text, _ := json.Marshal(answer); err == nil {
			conn.Write(resp.AppendBulk(nil, text))
		} else {
			conn.Write(resp.AppendError(nil, "ERR "+err.Error()))
		}
	}
	go func() {
		for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
			go serve(conn)
		}
	}()
	return port.Addr().String()
}

// Each refusal costs patience, so their number must not grow with the time that the first copy takes.
func TestACopyWaitsItsTurnAtANodeThatIsShortOfMemory(t *testing.T) {
	var refusals atomic.Int32
	var slowed atomic.Bool
	addr := startNodeWith(t, groupsAtOnce, func(request []byte, deliver func([]byte) (any, error)) (any, error) {
		answer, err := deliver(request)
		if err != nil {
			refusals.Add(1)
		} else if !slowed.Swap(true) {
			time.Sleep(10 * retryEvery)
		}
		return answer, err
	}, func() bool { return true })
	if _, err := Take(t.Context(), admin.Admin{}, addr, At(t.TempDir())); err != nil || refusals.Load() > groupsAtOnce {
		t.Errorf("after %d refusals: %v", refusals.Load(), err)
	}
}

// The answer to the first request is lost, so the node holds a transfer that nobody will read.
func TestACopyThatBrokeOffTakesUpNoRoom(t *testing.T) {
	var lost atomic.Bool
	addr := startNodeWith(t, 1, func(request []byte, deliver func([]byte) (any, error)) (any, error) {
		answer, err := deliver(request)
		if err == errOneAtATime {
			t.Error(err)
		} else if !lost.Swap(true) {
			return nil, io.ErrUnexpectedEOF
		}
		return answer, err
	}, func() bool { return true })
	if _, err := Take(t.Context(), admin.Admin{}, addr, At(t.TempDir())); err != nil {
		t.Error(err)
	}
}

// Before each request come a copy of it, and late copies of its transfer's earlier ones.
func TestABackupSurvivesCopiesOfEveryRequest(t *testing.T) {
	const groups = transfersMax + 4
	var mu sync.Mutex
	seen := map[placement.GroupID][][]byte{}
	addr := startNode(t, groups, func(request []byte, deliver func([]byte) (any, error)) (any, error) {
		mu.Lock()
		defer mu.Unlock()
		var r chunkRequest
		_ = json.Unmarshal(request, &r)
		seen[r.Group] = append(seen[r.Group], request)
		for _, copied := range seen[r.Group] {
			_, _ = deliver(copied)
		}
		return deliver(request)
	})
	if m, err := Take(t.Context(), admin.Admin{}, addr, At(t.TempDir())); err != nil || m.Keys != groups*seats {
		t.Fatalf("got %+v, %v", m, err)
	}
}

func TestAChunkThatChangesOnItsWayIsNoticed(t *testing.T) {
	addr := startNode(t, 1, func(request []byte, deliver func([]byte) (any, error)) (any, error) {
		answer, err := deliver(request)
		c, _ := answer.(chunk)
		c.Data = bytes.Replace(c.Data, []byte("sold"), []byte("free"), 1)
		return c, err
	})
	if _, err := download(t.Context(), admin.Admin{}, addr, chunkRequest{Cluster: "c", Group: 1, Begin: "first", Format: format}, io.Discard); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Fatalf("got %v", err)
	}
}

// An earlier version could miss a chunk, and took its checksum and its count of keys from what had arrived.
func TestAnEarlierVersionsBackupThatLacksAChunkDoesNotVerify(t *testing.T) {
	var whole bytes.Buffer
	if _, err := download(t.Context(), admin.Admin{}, startNode(t, 1, sound), chunkRequest{Cluster: "c", Group: 1, Begin: "first", Format: format}, &whole); err != nil {
		t.Fatal(err)
	}
	dir, arrived := t.TempDir(), slices.Delete(whole.Bytes(), chunkBytes, 2*chunkBytes)
	sum, err := writeFile(t.Context(), place.Directory(dir), fileOf(1), func(w io.Writer) error {
		_, err := w.Write(arrived)
		return err
	})
	m := Manifest{Format: 2, Cluster: "c", Groups: 1, Keys: int64(bytes.Count(arrived, []byte("sold:")))}
	if err := errors.Join(err, finishFiles(t.Context(), place.Directory(dir), &m, []string{sum})); err != nil {
		t.Fatal(err)
	}
	if _, err := Verify(t.Context(), At(dir), func(string) {}); err == nil {
		t.Errorf("it verifies with %d of %d keys", m.Keys, seats)
	}
}

func TestOfTwoBackupsOneGetsTheDirectory(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "march", "monday")
	if _, err := At(dir).claim(t.Context()); err != nil {
		t.Fatal(err)
	}
	if _, err := Take(t.Context(), admin.Admin{}, startNode(t, 1, sound), At(dir)); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("got %v", err)
	}
}

// The first seems stuck, so its directory is deleted and another is taken there.
func TestABackupThatWasGivenUpSpoilsNoLaterOne(t *testing.T) {
	dir, other := t.TempDir(), startNode(t, 2, sound)
	meanwhile := sync.OnceFunc(func() {
		removed := os.RemoveAll(dir)
		if _, err := Take(t.Context(), admin.Admin{}, other, At(dir)); err != nil || removed != nil {
			t.Error(err, removed)
		}
	})
	addr := startNode(t, 1, func(request []byte, deliver func([]byte) (any, error)) (any, error) {
		meanwhile()
		return deliver(request)
	})
	if _, err := Take(t.Context(), admin.Admin{}, addr, At(dir)); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the first backup ended with %v", err)
	}
	if m, err := Verify(t.Context(), At(dir), nil); err != nil || m.Groups != 2 {
		t.Errorf("the second is now %+v, %v", m, err)
	}
}

func TestABackupThatLostAFileMeanwhileIsNotSaved(t *testing.T) {
	dir := smallBackup(t, format)
	if err := errors.Join(place.Directory(dir).Create(t.Context(), claimName, nil), os.Remove(filepath.Join(dir, fileOf(1)))); err != nil {
		t.Fatal(err)
	}
	if err := release(t.Context(), place.Directory(dir)); err == nil {
		t.Error("it passed")
	}
}
