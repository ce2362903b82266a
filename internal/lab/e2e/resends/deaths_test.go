package resends

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// stream keeps so many writes under way, each to a counter of its own. When its connection breaks, it resends those that are
// unanswered at once, on a connection that it has in its pool. It returns their replies.
func stream(name string, depth int, first, second net.Conn) (replies []string) {
	var unanswered []string
	for n, in := 0, bufio.NewReader(first); ; n++ {
		write := fmt.Sprintf("HINCRBY sales %s.%d 1\r\n", name, n)
		unanswered = append(unanswered, write)
		if first.Write([]byte(write)); len(unanswered) < depth { // If that fails, so does a read.
			continue
		}
		if _, err := in.ReadString('\n'); err != nil {
			break
		}
		unanswered = unanswered[1:]
	}
	second.Write([]byte(strings.Join(unanswered, "")))
	in := bufio.NewReader(second)
	for range unanswered {
		reply, _ := in.ReadString('\n')
		replies = append(replies, reply)
	}
	return replies
}

// B1841. The kernel needs some milliseconds to close the idle connections, which are older than the busy ones.
func TestWritesThatAreResentTheMomentTheirNodeDiesRunOnce(t *testing.T) {
	t.Parallel()
	nodes := e2e.StartSteadyCluster(t, lab.Config{Nodes: 5, Groups: 1, Plain: true}).Nodes
	dial := func(n *lab.Node) net.Conn {
		conn, err := net.Dial("tcp", n.Plain)
		e2e.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute))
		return conn
	}
	for range 500 {
		dial(nodes[1])
	}
	var clients sync.WaitGroup
	var refused atomic.Int64
	for i, depth := range []int{1, 1, 1, 1, 1, 1, 2, 8, 50} {
		first, second := dial(nodes[1]), dial(nodes[0])
		clients.Go(func() {
			for _, reply := range stream(fmt.Sprint(i), depth, first, second) {
				if strings.HasPrefix(reply, "-UNCERTAIN a client may have") {
					refused.Add(1)
				}
			}
		})
	}
	time.Sleep(1500 * time.Millisecond)
	nodes[1].Kill()
	clients.Wait()

	observer, _ := balanced(t, nodes[:1], time.Minute)
	var counts map[string]string
	e2e.Eventually(t, func() (err error) {
		counts, err = observer.HGetAll(t.Context(), "sales").Result()
		return err
	})
	for counter, runs := range counts {
		if runs != "1" {
			t.Errorf("the write to %s ran %s times", counter, runs)
		}
	}
	if refused.Load() == 0 {
		t.Errorf("%d writes ran, and no copy was refused", len(counts))
	}
}

// B2010. No process that has seen the write is left when its copy comes.
func TestAWriteThatIsResentAfterAllNodesWereKilledRunsOnce(t *testing.T) {
	t.Parallel()
	nodes := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1, Plain: true}).Nodes
	observer, _ := balanced(t, nodes[:1], time.Minute)
	hasSales := func() error { return observer.Get(t.Context(), "sales").Err() }
	first, err := net.Dial("tcp", nodes[1].Plain)
	e2e.NoError(t, err)
	defer first.Close()
	fmt.Fprint(first, "INCR sales\r\nBLPOP empty 60\r\n") // The pop keeps the pipeline from being answered.
	e2e.Eventually(t, hasSales)
	for _, n := range nodes {
		n.Kill()
	}
	for _, n := range nodes {
		e2e.NoError(t, n.Start())
	}
	e2e.Eventually(t, func() error { return observer.Set(t.Context(), "serving", "yes", 0).Err() })

	if sales, err := observer.Do(t.Context(), "INCR", "sales").Result(); err == nil || !strings.HasPrefix(err.Error(), "UNCERTAIN") {
		t.Errorf("the copy got %v, %v", sales, err)
	}
	e2e.Eventually(t, func() error { return observer.Do(t.Context(), "INCR", "sales").Err() }) // The error has used the first one up.
	if sales := observer.Get(t.Context(), "sales").Val(); sales != "2" {
		t.Errorf("two calls made %s sales", sales)
	}
}
