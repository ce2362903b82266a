package forward

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/net/tcp/tcptest"
	"github.com/harrowgate/tappet/internal/resp"
)

// A rig is a forwarder in front of one leader, whose answers to batches come from the test.
type rig struct {
	t       *testing.T
	addr    string
	server  *Server
	stop    func() // It only begins the stop.
	trouble atomic.Value
	cluster atomic.Value
	stalled sync.RWMutex // While it is locked, the forwarder stops at its next PING or tick.
	log     keptLog
	*leaderState
}

type keptLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *keptLog) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (r *rig) awaitLog(want string) {
	r.t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		r.log.mu.Lock()
		text := r.log.text.String()
		r.log.mu.Unlock()
		if strings.Contains(strings.ReplaceAll(text, `\"`, ""), want) {
			return
		} else if time.Now().After(end) {
			r.t.Fatalf("the log lacks %s:\n%s", want, text)
		}
	}
}

type leaderState struct {
	unheard sync.RWMutex // While it is locked, the leader answers nothing, not even a PING.
	denies  atomic.Bool  // The forwarder's user has been removed.
	heir    atomic.Int64 // If it is set, the table of slots names this port.
	splits  atomic.Int64 // Each one doubles the ranges in its table of slots.

	takesNumbers atomic.Bool // The test then begins each answer with its number.

	confirmed atomic.Value // This is the latest command that has confirmed pops.
}

// An attempt is a batch as the leader gets it.
type attempt struct {
	token, commands string
	number          string // This includes any seal.
	slot            uint16
	first, waits    bool
	conn            net.Conn
}

// loops is so many that connections which follow each other are in different ones.
const loops = 3

// silence is the answer of a leader that says no more on that connection.
const silence = ""

var clusterID = strings.Repeat("a", 26)

// newRig has the defaults of a proxy.
func newRig(t *testing.T, answer func(attempt) string) *rig { return newRigFor(t, nil, answer) }

func newRigFor(t *testing.T, users func() *security.Users, answer func(attempt) string) *rig {
	return newRigAt(t, &front.Plain{IsProxy: true}, users, answer)
}

func newRigAt(t *testing.T, plain *front.Plain, users func() *security.Users, answer func(attempt) string) *rig {
	return newRigWith(t, front.Config{Plain: plain, Users: users}, answer)
}

func newRigWith(t *testing.T, config front.Config, answer func(attempt) string) *rig {
	state, plain := new(leaderState), config.Plain
	leader, port := startLeader(t, state, answer), tcptest.Listen(t)
	ctx, stop := context.WithCancel(t.Context())
	r := &rig{t: t, addr: port.Addr().String(), stop: stop, leaderState: state}
	r.trouble.Store("")
	r.cluster.Store("test")
	plain.Cluster = func() string { return r.cluster.Load().(string) }
	plain.Trouble = func() string {
		r.stalled.RLock()
		defer r.stalled.RUnlock()
		return r.trouble.Load().(string)
	}
	config.Log = slog.New(slog.NewTextHandler(&r.log, nil))
	s, err := New(config, loops, NewLogins(func() client.Options {
		return client.Options{Addrs: []string{leader.Addr().String()}}
	}))
	if err != nil {
		t.Fatal(err)
	}
	r.server = s
	var serving sync.WaitGroup
	serving.Go(func() { s.Serve(s.Drain(ctx), port) })
	t.Cleanup(serving.Wait)
	return r
}

func startLeader(t *testing.T, state *leaderState, answer func(attempt) string) net.Listener {
	leader := tcptest.Listen(t)
	go func() {
		for conn, err := leader.Accept(); err == nil; conn, err = leader.Accept() {
			go lead(conn, answer, state)
		}
	}()
	return leader
}

func lead(conn net.Conn, answer func(attempt) string, state *leaderState) {
	defer conn.Close()
	for commands := resp.NewReader(conn); ; {
		command, err := commands.Read()
		if err != nil {
			return
		}
		state.unheard.RLock()
		var words []string
		for _, item := range command.Items {
			words = append(words, item.Text)
		}
		state.unheard.RUnlock()
		switch strings.Join(words[:min(2, len(words))], " ") {
		case "CLUSTER SLOTS":
			width := placement.Slots >> state.splits.Load()
			fmt.Fprintf(conn, "*%d\r\n", placement.Slots/width)
			for first := 0; first < placement.Slots; first += width {
				fmt.Fprintf(conn, "*3\r\n:%d\r\n:%d\r\n*2\r\n$0\r\n\r\n:%d\r\n", first, first+width-1, cmp.Or(int(state.heir.Load()), conn.LocalAddr().(*net.TCPAddr).Port))
			}
		case "CLUSTER MYID":
			fmt.Fprintf(conn, "$40\r\n%08x%s\r\n", 1, clusterid.Mark(clusterID))
		case "CLIENT TICKET":
			io.WriteString(conn, bulk("x"+resp.OpenTicket))
		case "CLIENT GREETING":
			if state.denies.Load() {
				io.WriteString(conn, "-WRONGPASS there is no such user\r\n")
				continue
			}
			conn.Write(resp.Greeting{Cluster: clusterID, Role: "admin", UnixMilli: time.Now().UnixMilli(), TakesNumbers: state.takesNumbers.Load()}.Append(nil))
		case "AUTH app", "AUTH jobs", "AUTH shop", "CLUSTER NODES", "CLIENT UNORDERED", "PING":
			io.WriteString(conn, "$1\r\nx\r\n")
		default:
			text := "+OK\r\n"
			if a := attemptOf(words); strings.Contains(a.commands, "pops-confirmed") {
				state.confirmed.Store(a.commands)
			} else if !strings.Contains(a.commands, "token-received") { // Tests are spared the receipts for long replies.
				a.conn = conn
				text = answer(a)
			}
			if text == silence {
				io.Copy(io.Discard, conn)
				return
			}
			io.WriteString(conn, text)
		}
	}
}

func attemptOf(words []string) (a attempt) {
	if words[0] == "CLUSTER" {
		return attempt{commands: words[1]}
	}
	if last := len(words) - 1; strings.HasPrefix(words[last], "@") {
		a.number, words = words[last], words[:last]
	}
	if a.first = words[0] == "FIRST"; a.first {
		words = words[2:]
	}
	if words[0] == "ONCE" {
		a.token, words = words[2], words[3:]
	}
	a.slot, a.commands, a.waits = placement.Slot([]byte(words[1])), words[3], len(words) > 4
	return a
}

// A user is a client's connection to the forwarder.
type user struct {
	*resp.Conn
	t *testing.T
}

// send makes a connection, and writes the commands in one piece.
func (r *rig) send(commands ...string) user {
	r.t.Helper()
	conn, err := resp.Dialer{}.Dial(r.t.Context(), r.addr)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	return user{conn, r.t}.send(commands...)
}

func (u user) send(commands ...string) user {
	var out []byte
	for _, command := range commands {
		out = resp.AppendCommand(out, strings.Fields(command)...)
	}
	u.Write(out)
	return u
}

// expect reads a reply for each of the beginnings. The end of the connection reads as EOF.
func (u user) expect(beginnings ...string) {
	u.t.Helper()
	for i, want := range beginnings {
		v, err := u.Replies.Read()
		if err != nil {
			v.Text = err.Error()
		}
		if !strings.HasPrefix(v.Text, want) {
			u.t.Fatalf("reply %d is %.100q, want %q", i+1, v.Text, want)
		}
	}
}

func bulk(text string) string { return string(resp.AppendBulk(nil, text)) }
