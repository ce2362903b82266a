package disk

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// The guarantees allow syncs of 350 ms, and a failover takes 1 s and six of them. After a power cut, those of the start come first.
func TestAStartOnASlowDiskLeavesTimeForAnElection(t *testing.T) {
	known.Bug(t, 67, `syncs leave no time`)
	r := newRig(t)
	d, _ := r.start()
	r.must(store(d, 1, 2))
	r.calls = nil
	r.start()
	syncs := 0
	for _, call := range r.calls {
		if strings.HasPrefix(call, "Sync") {
			syncs++
		}
	}
	if took := time.Second + time.Duration(syncs+6)*350*time.Millisecond; took > 5*time.Second {
		t.Errorf("the start's %d syncs leave no time: it would serve after %v", syncs, took)
	}
}
