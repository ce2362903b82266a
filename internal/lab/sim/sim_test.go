package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/heavy"
)

var (
	seeds       = flag.Uint64("seeds", 1000, "how many seeds TestSeeds plays")
	first       = flag.Uint64("first", 1, "the first of them, and the seed of each scenario")
	failuresMax = flag.Int("failures", 20, "TestSeeds stops after about this many")
	// The story shows why a seed fails; there is no gain to measure. It is off because it prints every event. Turn it on to replay one
	// failure. See journal/simulator.md.
	story = flag.Bool("story", false, "print all that happens; for one seed or one scenario")
)

func TestMain(m *testing.M) {
	heavy.Yield()
	m.Run()
}

func audience() io.Writer {
	if *story {
		return os.Stdout
	}
	return nil
}

// mustHappen is what a few hundred seeds have to bring about, or they test too little.
var mustHappen = []string{
	"killed", "lost power", "whole cluster stopped", "whole cluster slowed", "paused", "ran short of CPU", "drains", "minority harried", "ruined",
	"died while appending", "died while saving a snapshot", "died while recovering",
	"disk hangs", "found its disk full", "ended by a failed fsync", "frame submitted",
	"wiped", "rolled back", "had a bit flipped", "lost part of its directory", "got that part back", "saw that its disk was bad", "suspect elected",
	"had its uplink throttled", "frame lost", "frame repeated", "frame overtaken", "had its wall clock stepped",
	"snapshot saved", "patch saved", "took in a snapshot", "joined", "took over a name", "died for good", "was removed", "members changed",
	"got its former directory back", "got an old witness", "went back to its first machine", "went back beside a deceiver", "was vouched for",
	"was copied", "single node refused a newcomer",
	"hears no gossip", "group sent back", "deleted a replica", "snapshots sent side by side", "left with a bare quorum",
	"write left uncertain", "doubtful write sent again", "all clocks leapt", "token made during a leap", "token ran beside a wrong clock",
}

// TestSeeds plays random runs on every core. For many:
//
//	go test ./internal/lab/sim -run TestSeeds -v -timeout 0 -seeds 100000
func TestSeeds(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var (
		next                 atomic.Uint64
		workers              sync.WaitGroup
		mu                   sync.Mutex
		played, failed, ops  int
		simulated            time.Duration
		marks, start, spoken = map[string]int{}, time.Now(), time.Now()
	)
	progress := func() {
		t.Logf("%d of %d seeds in %v: %d failed; %d operations checked; %v simulated",
			played, *seeds, time.Since(start).Round(time.Second), failed, ops, simulated.Round(time.Second))
		spoken = time.Now()
	}
	play := func(seed uint64) (goOn bool) {
		result, err := Run(seed, audience())
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			failed++
			t.Errorf("seed %d: %v\nto watch it: go test ./internal/lab/sim -run TestSeeds -seeds 1 -v -story -first %[1]d", seed, err)
		}
		for mark, n := range result.Marks {
			marks[mark] += n
		}
		played, ops, simulated = played+1, ops+len(result.History), simulated+result.Elapsed
		if time.Since(spoken) > 10*time.Second {
			progress()
		}
		return failed < *failuresMax
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= *seeds && play(*first+n-1); n = next.Add(1) {
			}
		})
	}
	workers.Wait()

	tally := ""
	for _, mark := range slices.Sorted(maps.Keys(marks)) {
		tally += fmt.Sprintf("\n%10d %s", marks[mark], mark)
	}
	t.Log(tally)
	progress()
	for _, mark := range mustHappen {
		if played >= 500 && marks[mark] == 0 {
			t.Errorf("no run saw this: %s", mark)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	seen := map[uint64]bool{}
	for seed := range uint64(30) {
		once, _ := Run(seed, nil)
		again, _ := Run(seed, io.Discard) // watching must change nothing
		if once.Fingerprint != again.Fingerprint || seen[once.Fingerprint] {
			t.Errorf("seed %d has the fingerprints %x and %x; they should equal each other and no other seed's", seed, once.Fingerprint, again.Fingerprint)
		}
		seen[once.Fingerprint] = true
	}
}
