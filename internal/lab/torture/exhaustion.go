package torture

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab/hostile"
	"github.com/harrowgate/tappet/internal/lab/load"
)

const (
	attacksAtOnce = 3
	weighEvery    = 500 * time.Millisecond
)

// harass aims hostile clients at one of the groups that the victim leads.
func (a *attack) harass() string {
	led := a.ledBy(a.victim)
	if len(led) == 0 {
		return ""
	}
	target := hostile.Target{Dialer: a.victim.dialer, Addr: a.victim.Addr, Tag: led[0].tag}
	ctx, stop := context.WithTimeout(a.ctx, faultLasts)
	defer stop()
	_ = target.Prepare(ctx) // if another fault prevents that, the attacks are only weaker
	var names []string
	var sent atomic.Int64
	var all sync.WaitGroup
	for _, i := range a.random.Perm(len(hostile.Attacks))[:attacksAtOnce] {
		kind, connections := hostile.Attacks[i], 1<<a.random.IntN(7)
		names = append(names, fmt.Sprintf("%s x%d", kind.Name, connections))
		all.Go(func() { sent.Add(kind.Run(ctx, target, connections)) })
	}
	all.Wait()
	if sent.Load() == 0 {
		return ""
	}
	return fmt.Sprintf("sent %d MiB: %s", sent.Load()>>20, strings.Join(names, ", "))
}

// dataBytesFor is a limit that the load never reaches, though it is near enough to mean something.
func dataBytesFor(plan *load.Plan) int64 {
	const overheadBytes, hostileBytes, retrySeconds = 128, 192 << 20, 60
	writes := (plan.Rate*(1-plan.Reads) + plan.HotRate) * retrySeconds
	return (int64(plan.Seats)+int64(writes))*int64(plan.ValueBytes+overheadBytes) + hostileBytes
}

var dataLimitMetric = regexp.MustCompile(`(?m)^tappet_data_limit_bytes (\S+)$`)

// watchBounds holds every node's memory, and its disk too, to what docs/limits.md allows a process.
// It must not follow the store's own constants.
func (s *scene) watchBounds(anyone *member) {
	metrics, err := anyone.Fetch(s.probing, "/metrics")
	match := dataLimitMetric.FindSubmatch(metrics)
	if match == nil {
		s.must(fmt.Errorf("%s does not say what its memory limit is: %v", anyone.Name, err))
		return
	}
	limit, _ := strconv.ParseFloat(string(match[1]), 64) // nonsense counts as 0, which is stricter
	p := &s.promises
	p.bytesMax = 3*int64(limit) + 512<<20
	s.probes.Go(func() {
		for pause.For(s.probing, weighEvery) {
			for _, m := range s.everyone() {
				memory, disk := m.PeakMemoryBytes(), m.Usage().DiskBytes
				p.memoryBytes, p.diskBytes = max(p.memoryBytes, memory), max(p.diskBytes, disk)
				p.bounded.check(memory <= p.bytesMax, "%s has held %d MiB of memory", m.Name, memory>>20)
				p.bounded.check(disk <= p.bytesMax, "%s has %d MiB on its disk", m.Name, disk>>20)
			}
		}
	})
}
