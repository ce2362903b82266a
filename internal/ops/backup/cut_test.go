package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	levels "github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/resp"
)

// A busyNode has a real Agent in front of two groups. Just before each transfer begins, one write adds a key to both.
type busyNode struct {
	sync.Mutex
	agent                Agent
	addr                 string
	states               [3]*kv.State
	runners              [3]command.Runner
	losses               int // So many cuts will be lost before their second transfer.
	hushes, hushRequests int
	level                levels.Level
	levelOnceBegun       levels.Level
	// If set, this is shown each batch of a restore, which fails with its error.
	beforeBatch func(batch) error
}

func newBusyNode(t *testing.T, losses int) *busyNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	n := &busyNode{addr: listener.Addr().String(), states: [3]*kv.State{1: kv.New(), 2: kv.New()}, losses: losses}
	n.agent.Store, n.agent.ShortOfMemory = func() front.Store { return n }, func() bool { return false }
	n.agent.View = func() *placement.View { return &placement.View{Map: &placement.Map{Cluster: "ours"}} }
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				if words, err := resp.NewReader(conn).Read(); err == nil {
					fmt.Fprint(conn, n.answer(words.Items[1].Text, []byte(words.Items[2].Text)))
				}
			}()
		}
	}()
	return n
}

func (n *busyNode) Submit(requests ...*group.Request) {
	for _, req := range requests {
		commandtest.RunWith(&n.runners[req.Group], n.states[req.Group], &req.Batch, 0, &req.Reply)
		req.Answer(group.Done, 0)
	}
}

func (n *busyNode) writeToBoth() {
	for slot, state := range n.states[1:] {
		overlay := kv.NewOverlay(state)
		draft := overlay.Draft(state.Now() + 1)
		draft.Tx(uint16(slot)).Put(fmt.Append(nil, state.Keys()), nil, kv.Never)
		draft.Cross(kv.LedgerItem{})
		draft.Admit()
		state.Apply(overlay.Seal())
	}
}

func (n *busyNode) answer(verb string, arg []byte) string {
	n.Lock()
	defer n.Unlock()
	var result any = cluster.Overview{
		Cluster: "ours", Level: cmp.Or(n.level, levels.Spoken.Newest), Slots: placement.EvenSlots(2), Groups: []cluster.GroupOverview{{Leader: 1}, {ID: 1, Leader: 1}, {ID: 2, Leader: 1}},
		Nodes: []cluster.NodeOverview{{Node: placement.Node{ID: 1, Addrs: placement.Addrs{Client: n.addr}}}},
	}
	if verb == "backup" {
		var req chunkRequest
		err := json.Unmarshal(arg, &req)
		if n.before(req); err == nil {
			result, err = n.agent.Backup(context.Background(), arg)
		}
		if err != nil {
			return fmt.Sprintf("-ERR %v\r\n", err)
		}
	}
	if verb == "restore" {
		var err error
		if result, err = n.restore(arg); err != nil {
			return fmt.Sprintf("-ERR %v\r\n", err)
		}
	}
	text, _ := json.Marshal(result)
	return fmt.Sprintf("$%d\r\n%s\r\n", len(text), text)
}

func (n *busyNode) before(req chunkRequest) {
	if req.Step == hushStep {
		n.hushes, n.hushRequests = n.hushes+1+len(req.Others), n.hushRequests+1
	}
	if req.Begin == "" {
		return
	}
	n.level = cmp.Or(n.levelOnceBegun, n.level)
	n.writeToBoth()
	if req.Cut != "" && req.Group == 2 && n.losses > 0 {
		n.losses--
		n.agent.release(req.Cut)
	}
}

func TestABackupHasAllOfAWriteAcrossGroupsOrNone(t *testing.T) {
	for name, c := range map[string]struct {
		wroteBefore    bool
		losses, hushes int
		failure        string
	}{
		"the groups are frozen together":               {true, 0, 2, ""},
		"the first such write comes during the backup": {false, 0, 2, ""},
		"a frozen group is lost":                       {true, 1, 4, ""},
		"one is lost every time":                       {true, passesMax, 2 * passesMax, "writes across slots go on"},
	} {
		t.Run(name, func(t *testing.T) {
			n, dir := newBusyNode(t, c.losses), t.TempDir()
			if c.wroteBefore {
				n.writeToBoth()
			}
			_, err := Take(t.Context(), admin.Admin{}, n.addr, At(dir))
			if n.hushes != c.hushes || (err != nil) != (c.failure != "") || !strings.Contains(fmt.Sprint(err), c.failure) {
				t.Fatalf("after %d hushes: %v", n.hushes, err)
			}
			if err != nil {
				return
			}
			backup, _, err := verify(t.Context(), At(dir), nil)
			if err != nil {
				t.Fatal(err)
			}
			first, _ := backup.Load(t.Context(), 1)
			second, _ := backup.Load(t.Context(), 2)
			if first.Keys() == 0 || first.Keys() != second.Keys() {
				t.Errorf("the groups have %d and %d keys", first.Keys(), second.Keys())
			}
		})
	}
}

func TestANodeIsAskedOnceToHushAllItsGroups(t *testing.T) {
	n := newBusyNode(t, 0)
	n.writeToBoth()
	if _, err := Take(t.Context(), admin.Admin{}, n.addr, At(t.TempDir())); err != nil || n.hushRequests != 1 {
		t.Errorf("after %d requests: %v", n.hushRequests, err)
	}
}
