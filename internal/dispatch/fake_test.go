package dispatch

import (
	"bufio"
	"cmp"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/tcp/tcptest"
	"github.com/harrowgate/tappet/internal/resp"
)

// fakeCluster is nodes that answer as a script says. One of them leads every slot, unless view says otherwise.
// The client meets real nodes in internal/lab/e2e.
type fakeCluster struct {
	addrs  []string
	ports  []net.Listener
	leader atomic.Int32
	script func(node int, command string) string

	cluster atomic.Int32
	plain   atomic.Pointer[string] // if set, the plain address of every node
	view    atomic.Pointer[[]int]  // if set, who is said to lead each of so many equal groups
	listed  atomic.Pointer[string] // if set, the reply to CLUSTER NODES

	mu   sync.Mutex
	seen []string // every command other than the client's own questions
}

// Answers of a script, beside RESP.
const (
	hangUp   = "hang up"
	goSilent = "go silent"
)

func startFake(t testing.TB, nodes int, script func(node int, command string) string) *fakeCluster {
	f := &fakeCluster{script: script}
	for range nodes {
		port := tcptest.Listen(t)
		f.ports, f.addrs = append(f.ports, port), append(f.addrs, port.Addr().String())
	}
	for node, port := range f.ports {
		go func() {
			for {
				conn, err := port.Accept()
				if err != nil {
					return
				}
				go f.serve(node, conn)
			}
		}()
	}
	return f
}

func (f *fakeCluster) serve(node int, conn net.Conn) {
	defer conn.Close()
	from, silent := bufio.NewReader(conn), false
	for r := new(Reply); r.read(from, 0) == nil; {
		var words []string
		for _, item := range r.items {
			words = append(words, item.text)
		}
		command := strings.Join(words, " ")
		if command == "CLUSTER SLOTS ANYWAY" {
			fmt.Fprint(conn, f.slots())
			continue
		}
		if command == "CLUSTER MYID" {
			fmt.Fprintf(conn, "$40\r\n%08x%s\r\n", node+1, clusterid.Mark(f.id()))
			continue
		}
		if command == "CLUSTER NODES" {
			conn.Write(resp.AppendBulk(nil, *cmp.Or(f.listed.Load(), new(""))))
			continue
		}
		if command == "PING" {
			fmt.Fprint(conn, "+PONG\r\n")
			continue
		}
		if command == "CLIENT GREETING" {
			conn.Write(resp.Greeting{Cluster: f.id(), Plain: *cmp.Or(f.plain.Load(), new(""))}.Append(nil))
			continue
		}
		if command == "CLIENT TICKET" {
			ticket := conn.RemoteAddr().String()
			fmt.Fprintf(conn, "$%d\r\n%s\r\n", len(ticket), ticket)
			continue
		}
		f.mu.Lock()
		f.seen = append(f.seen, command)
		f.mu.Unlock()
		switch answer := f.script(node, command); {
		case answer == hangUp:
			return
		case answer == goSilent || silent:
			silent = true
		default:
			fmt.Fprint(conn, answer, "\r\n")
		}
	}
}

func (f *fakeCluster) id() string { return strings.Repeat(string('a'+f.cluster.Load()), 26) }

func (f *fakeCluster) slots() string {
	leaders := *cmp.Or(f.view.Load(), &[]int{int(f.leader.Load())})
	answer, size := fmt.Sprintf("*%d\r\n", len(leaders)), placement.Slots/len(leaders)
	for g, leader := range leaders {
		_, port, _ := net.SplitHostPort(f.addrs[leader])
		answer += fmt.Sprintf("*3\r\n:%d\r\n:%d\r\n*2\r\n$9\r\n127.0.0.1\r\n:%s\r\n", g*size, (g+1)*size-1, port)
	}
	return answer
}

func (f *fakeCluster) commands() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return append([]string(nil), f.seen...)
}

func (f *fakeCluster) dial(t testing.TB, options Options) *Client {
	forCalls := options.Timeout // which may be too short for dialling on a busy machine
	options.Addrs, options.Timeout = f.addrs, 0
	c, err := dialApp(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	c.options.Timeout = cmp.Or(forCalls, c.options.Timeout)
	t.Cleanup(c.Close)
	return c
}

// inTurn is a script that gives these answers, and then repeats the last.
func inTurn(answers ...string) func(int, string) string {
	var n atomic.Int32
	return func(int, string) string { return answers[min(int(n.Add(1)), len(answers))-1] }
}
