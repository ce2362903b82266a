package queues

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// Together the replies are far more than a node will hold at one time.
func TestEveryReaderThatALargeEntryWakesGetsIt(t *testing.T) {
	const readers = 300
	s := site{Cluster: e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1, Plain: true}), t: t}
	answers := make(chan error, readers)
	for range readers {
		send := s.over(s.Nodes[0].Plain)
		go func() {
			_, err := send(t.Context(), "XREAD BLOCK 0 STREAMS {q}s 0")
			answers <- err
		}()
	}
	s.awaitBlocked(readers)
	s.ask("XADD {q}s * f " + strings.Repeat("v", 1<<20))
	for range readers {
		if err := <-answers; err != nil {
			t.Fatal("a woken reader got", err)
		}
	}
}
