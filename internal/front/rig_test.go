package front

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/resp"
)

// A rig is a server on node 1 of 3, in front of real state machines with no Raft.
type rig struct {
	*Server
	t    testing.TB
	addr string
	port *net.TCPListener
	view *placement.View
	stop func() // returns once Serve has

	mu        sync.Mutex
	wall      int64
	runner    command.Runner
	states    map[placement.GroupID]*kv.State
	intercept func(*group.Request) bool // true if it will answer the request itself
	held      []*group.Request          // for the first turn after the intercept has gone
	turnMax   int                       // the most requests in one turn

	runsNothing bool // Each reply is OK. To run a request costs the rig more than it costs the server.
}

// Connections that follow each other are in different loops.
const groups, loops = 6, 3

// loneLoop returns the only loop of a server. Nothing runs it.
func loneLoop(config Config) *loop {
	config.Pollers = poll.Pollers{new(poll.Poller)}
	return New(config).first()
}

func newRig(t testing.TB, config Config) *rig {
	var r *rig
	config.Conditions = func() (conditions []group.Condition) {
		for _, leader := range r.view.Leaders {
			var c group.Condition
			c.Commits = !r.view.Peer(leader).Down
			conditions = append(conditions, c)
		}
		return conditions
	}
	config.Failed = func() bool { return false }
	r = newLoneRig(t, config)
	r.Attach(r, func() *placement.View { return r.view })
	return r
}

// newLoneRig has no cluster yet.
func newLoneRig(t testing.TB, config Config) *rig {
	return newRigRunBy(t, config, func(r *rig) func() { return r.run(r.turn) })
}

func newRigRunBy(t testing.TB, config Config, runLoop func(*rig) (end func())) *rig {
	m := &placement.Map{Cluster: "test", Version: 1, Groups: make([]placement.Group, groups+1), Slots: placement.EvenSlots(groups)}
	for id := range placement.NodeID(3) {
		m.Nodes = append(m.Nodes, placement.Node{ID: id + 1, Addrs: placement.Addrs{
			Client: fmt.Sprintf("10.0.0.%d:7001", id+1), Peer: fmt.Sprintf("10.0.0.%d:9001", id+1)}})
	}
	r := &rig{t: t, wall: time.Now().UnixMilli(), states: map[placement.GroupID]*kv.State{}}
	for g := range m.Groups {
		m.Groups[g] = placement.Group{Members: []placement.NodeID{1, 2, 3}, Leader: placement.NodeID(1 + g%2)}
		r.states[placement.GroupID(g)] = kv.New()
	}
	r.view = placement.NewView(m, 1)

	config.Log = slog.New(slog.DiscardHandler)
	var err error
	config.Pollers, err = poll.NewPollers(loops, 0)
	must(t, err)
	r.Server = New(config)
	endSending := sendFor(t, config.Pollers)
	endLoop := runLoop(r)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	r.addr, r.port = listener.Addr().String(), listener.(*net.TCPListener)
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error, 1)
	go func() { served <- r.Serve(ctx, listener) }()
	r.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-served; err != nil {
			t.Error(err)
		}
		endLoop()
		endSending()
		config.Pollers.Close()
	})
	t.Cleanup(func() {
		r.stop()
		r.intercept = nil
		for _, l := range r.loops {
			r.turn(l, nil)
			l.unblock()
			if l.tick(); *l.memory.Held() != (budget.Holdings{}) || l.streams.Len()+l.len()+l.newcomers+len(l.clients)+int(l.population.Load()) != 0 {
				t.Errorf("loop %d still holds %v, with %+v and clients %v", l.index, *l.memory.Held(), &l.branch, l.clients)
			}
		}
		if w := &r.large; r.memory.ReplyBytes()+w.weight+len(w.blocked)+len(w.lanes)+len(r.clients.all)+len(r.connections.of) != 0 {
			t.Errorf("the server still has %d bytes of replies, %v blocked, lanes %v and clients %v, %v", r.memory.ReplyBytes(), w.blocked, w.lanes, r.clients.all, r.connections.of)
		}
	})
	return r
}

func (r *rig) Submit(requests ...*group.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.submit(requests)
}

func (r *rig) turn(l *loop, requests []*group.Request) (hasRoom bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.intercept == nil {
		r.held = slices.DeleteFunc(r.held, func(req *group.Request) bool {
			k, isCall := req.Caller.(*call)
			isOwn := !isCall || int(k.loopIndex) == l.index
			if isOwn {
				r.execute(req)
			}
			return isOwn
		})
	}
	r.turnMax = max(r.turnMax, len(requests))
	r.submit(requests)
	return true
}

// onEachLoop returns once every loop has run the errand, one after another.
func (r *rig) onEachLoop(errand func(*loop)) {
	for _, l := range r.loops {
		l.await(func() { errand(l) })
	}
}

// holdReplies has a new client hold so many bytes of the pool of replies, until it gives them back.
func (r *rig) holdReplies(bytes int) (giveBack func()) {
	replies := budget.Replies{Client: r.memory.NewClient("")}
	replies.Hold(bytes)
	return func() { replies.Hold(-bytes) }
}

func (r *rig) submit(requests []*group.Request) {
	for _, req := range requests {
		if r.intercept == nil || !r.intercept(req) {
			r.execute(req)
		}
	}
}

func (r *rig) execute(req *group.Request) {
	if r.runsNothing {
		req.Reply.OK()
	} else {
		commandtest.RunWith(&r.runner, r.states[req.Group], &req.Batch, r.wall, &req.Reply)
	}
	req.Answer(group.Done, 0)
}

func (r *rig) setIntercept(f func(*group.Request) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.intercept = f
}

// stall holds the key's group, as an election does. It counts the requests for all groups.
func (r *rig) stall(key string) (seen func() int, release func()) {
	count := 0
	r.setIntercept(func(req *group.Request) bool {
		count++
		if req.Group != r.view.Map.GroupOf(placement.Slot([]byte(key))) {
			return false
		}
		r.held = append(r.held, req)
		return true
	})
	seen = func() int {
		r.mu.Lock()
		defer r.mu.Unlock()
		return count
	}
	return seen, func() {
		r.setIntercept(nil)
		r.config.Pollers.Wake()
	}
}

// narrow has the kernel take little at a time from the connections to come, as on a slow network.
func (r *rig) narrow() {
	raw, err := r.port.SyscallConn()
	must(r.t, err)
	must(r.t, raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, 128<<10) }))
	must(r.t, err)
}

// A user is a test's end of a connection.
type user struct {
	*resp.Conn
	t testing.TB
}

func (r *rig) dial() user { return r.dialWith(resp.Dialer{}) }

func (r *rig) dialWith(d resp.Dialer) user {
	r.t.Helper()
	c, err := d.Dial(r.t.Context(), r.addr)
	must(r.t, err)
	c.SetDeadline(time.Now().Add(time.Minute))
	r.t.Cleanup(func() { c.Close() })
	return user{c, r.t}
}

// dialFrom makes a connection of another client, whose address is 127.0.0.host.
func (r *rig) dialFrom(host byte) user {
	r.t.Helper()
	c, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}).Dial("tcp", r.addr)
	must(r.t, err)
	c.SetDeadline(time.Now().Add(time.Minute))
	r.t.Cleanup(func() { c.Close() })
	return user{&resp.Conn{Conn: c, Replies: resp.NewReader(c)}, r.t}
}

func (u user) send(raw string) {
	u.t.Helper()
	_, err := io.WriteString(u, raw)
	must(u.t, err)
}

// reply returns the next reply as show has it, or "EOF".
func (u user) reply() string {
	v, err := u.Replies.Read()
	if err != nil {
		return err.Error()
	}
	return show(v)
}

// expect reads replies. One that is wanted with a trailing … need only start so.
func (u user) expect(wants ...string) {
	u.t.Helper()
	for _, want := range wants {
		got := u.reply()
		if prefix, open := strings.CutSuffix(want, "…"); got != want && !(open && strings.HasPrefix(got, prefix)) {
			u.t.Fatalf("got %.200s, want %.200s", got, want)
		}
	}
}

// play runs lines of the form "command -> reply".
func (u user) play(script string) {
	u.t.Helper()
	for line := range strings.Lines(script) {
		if command, want, found := strings.Cut(strings.TrimSpace(line), " -> "); found {
			u.t.Log(command)
			u.send(command + "\r\n")
			u.expect(want)
		}
	}
}

func show(v resp.Value) string {
	switch v.Kind {
	case resp.Null:
		return "nil"
	case resp.Int:
		return fmt.Sprint(v.Int)
	case resp.Bulk:
		return `"` + v.Text + `"`
	case resp.Status, resp.Error:
		return v.Text
	}
	var items []string
	for _, item := range v.Items {
		items = append(items, show(item))
	}
	if v.Kind == resp.Map {
		return "{" + strings.Join(items, " ") + "}"
	}
	return "[" + strings.Join(items, " ") + "]"
}

func encode(args ...string) string { return string(resp.AppendCommand(nil, args...)) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t testing.TB, what string, happened func() bool) {
	t.Helper()
	for start := time.Now(); !happened(); time.Sleep(2 * time.Millisecond) {
		if time.Since(start) > 30*time.Second {
			t.Fatal("waited in vain until " + what)
		}
	}
}
