package resends

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// B2220.
func TestAPipelineInPiecesWhoseNodeIsKilledRunsOnce(t *testing.T) {
	t.Parallel()
	stopBetweenPieces(t, (*lab.Node).Kill)
}

// B2300.
func TestAPipelineInPiecesWhoseNodeIsStoppedRunsOnce(t *testing.T) {
	t.Parallel()
	stopBetweenPieces(t, (*lab.Node).Stop)
}

// stopBetweenPieces has a client send pipelines one command at a time, until a node stops. It resends all of the one that was cut.
func stopBetweenPieces(t *testing.T, stop func(*lab.Node)) {
	const pieces, gap, gapMax = 12, 15 * time.Millisecond, 100 * time.Millisecond
	nodes := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1, Plain: true}).Nodes
	observer, _ := balanced(t, nodes[:1], time.Minute)
	dial := func(n *lab.Node) (net.Conn, *bufio.Reader) {
		conn, err := net.Dial("tcp", n.Plain)
		e2e.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute))
		return conn, bufio.NewReader(conn)
	}
	readsAll := func(in *bufio.Reader) bool {
		for range pieces {
			if _, err := in.ReadString('\n'); err != nil {
				return false
			}
		}
		return true
	}
	var pipeline []string
	stopped := make(chan struct{})
	first, replies := dial(nodes[1])
	for round := 0; round == 0 || readsAll(replies); round++ {
		pipeline = nil
		for began, i := time.Now(), 0; i < pieces; i++ {
			pipeline = append(pipeline, fmt.Sprintf("HINCRBY sales %d.%d 1\r\n", round, i))
			if first.Write([]byte(pipeline[i])); round == 1 && i == pieces/2 { // If the write fails, so does a read.
				go func() { stop(nodes[1]); close(stopped) }()
			}
			if time.Sleep(gap); round > 0 && time.Since(began) > time.Duration(i)*gap+gapMax {
				t.Skip("this machine has held the client up, whose pieces may then pass for separate calls")
			}
		}
	}
	<-stopped
	e2e.Eventually(t, func() error { return observer.Set(t.Context(), "serving", "yes", 0).Err() })
	second, replies := dial(nodes[0])
	second.Write([]byte(strings.Join(pipeline, "")))
	readsAll(replies)

	counts, err := observer.HGetAll(t.Context(), "sales").Result()
	e2e.NoError(t, err)
	for counter, runs := range counts {
		if runs != "1" {
			t.Errorf("the write to %s ran %s times", counter, runs)
		}
	}
	if len(counts) < pieces {
		t.Errorf("only %d writes ran", len(counts))
	}
}
