package torture

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/lab/fault"
)

// ailDisk gives the victim a disk on which it must not go on leading.
func (a *attack) ailDisk(edit func(*fault.Conditions), symptom fault.Symptom) string {
	moved := a.watchLeaders(a.victim)
	i := a.impose(a.ctx, on(a.victim, edit))
	defer i.lift()
	a.wait(outageMax)
	return a.gaveWay(i, symptom, moved)
}

func (a *attack) gaveWay(i imposition, symptom fault.Symptom, moved func() string) string {
	led := len(a.ledBy(a.victim))
	a.promises.badDisk.check(led == 0 || a.ctx.Err() != nil, "%s still led %d groups after %v", a.victim.Name, led, outageMax)
	if i.felt(symptom) == "" {
		return ""
	}
	return moved()
}

const (
	slowerBy     = 3               // than a majority, as docs/monitoring.md has it. It must not follow the store's own constant
	syncDelayMax = 2 * time.Second // such a disk is bad, however slow the others are
)

// slowDisk makes sure that the disk is slow beside the others'. On a busy machine they may wait as long, and
// an evenly slow cluster must change no leaders. So a victim that leads on for that reason gets a slower disk.
func (a *attack) slowDisk() string {
	moved := a.watchLeaders(a.victim)
	delay := a.between(20*time.Millisecond, 100*time.Millisecond)
	a.describe("%s, %v", a.victim.Name, delay)
	for {
		slowed := delay
		i := a.impose(a.ctx, on(a.victim, func(c *fault.Conditions) { c.SyncDelay = slowed }))
		defer i.lift()
		peers := a.watchPeers(outageMax)
		if delay = slower(slowed, peers); delay == slowed || len(a.ledBy(a.victim)) == 0 || a.ctx.Err() != nil {
			return a.gaveWay(i, fault.DiskSlowed, moved)
		}
		a.describe("%s; beside peers at %v, %v", a.detail, peers, delay)
	}
}

// slower returns a delay that stands out from the peers' wait: the same one, if that does.
func slower(delay, peers time.Duration) time.Duration {
	if delay > slowerBy*peers {
		return delay
	}
	return min((slowerBy+1)*peers, syncDelayMax)
}

// watchPeers waits, and returns the worst that the quickest majority of the others waited meanwhile for their own turns and disks.
func (a *attack) watchPeers(d time.Duration) (worst time.Duration) {
	const every = time.Second // a node remembers for longer
	start := time.Now()
	for until := every; until <= d; until += every {
		second, cancel := context.WithDeadline(a.ctx, start.Add(until))
		waits := make([]time.Duration, len(a.others))
		var asking sync.WaitGroup
		for i, m := range a.others {
			asking.Go(func() { waits[i] = m.localWait(second) })
		}
		asking.Wait()
		<-second.Done()
		cancel()
		slices.Sort(waits)
		worst = max(worst, waits[membership.Majority(len(waits)+1)-1])
	}
	return worst
}

var localWaitLine = regexp.MustCompile(`(?m)^tappet_local_wait_seconds (.+)$`)

// localWait is an hour if the node does not answer, as it is if its disk does not.
func (m *member) localWait(ctx context.Context) time.Duration {
	page, err := m.Fetch(ctx, "/metrics")
	if err != nil {
		return time.Hour
	}
	var seconds float64 // a node that does not say is no excuse
	if line := localWaitLine.FindSubmatch(page); line != nil {
		seconds, _ = strconv.ParseFloat(string(line[1]), 64)
	}
	return time.Duration(seconds * float64(time.Second)).Round(100 * time.Microsecond)
}

func (a *attack) hangDisk() string {
	return a.ailDisk(func(c *fault.Conditions) { c.DiskHung = true }, fault.DiskSlowed)
}

// hangBesideALaggard leaves three healthy nodes, of which one needs a snapshot of every group, as the sick one does.
func (a *attack) hangBesideALaggard() string {
	laggard, dying := a.others[0], a.others[1]
	a.describe("%s hangs, %s lags, %s dies", a.victim.Name, laggard.Name, dying.Name)
	i := a.impose(a.ctx, on(a.victim, func(c *fault.Conditions) { c.DiskHung = true }))
	defer i.lift()
	laggard.Kill()
	a.outrunLogs()
	a.start(laggard)
	dying.Kill()
	a.wait(outageMax + time.Second)
	a.start(dying)
	return i.felt(fault.DiskSlowed)
}

// outrunLogs writes more to each group than a leader keeps for a follower that lags, and leaves nothing behind.
func (a *attack) outrunLogs() {
	const writes, bytesEach = 20, 100_000
	store, err := client.Dial(a.ctx, a.cluster.ClientOptions())
	if err != nil {
		a.must(err)
		return
	}
	defer store.Close()
	filler := []string{strings.Repeat("x", bytesEach)}
	for _, g := range a.groups {
		key := []string{g.key("filler")}
		for range writes {
			store.Do(a.ctx, client.Command{Kind: client.Set, Keys: key, Values: filler})
		}
		store.Do(a.ctx, client.Command{Kind: client.Del, Keys: key})
	}
}

func (a *attack) fillDisk() string {
	return a.ailDisk(func(c *fault.Conditions) { c.DiskFull = true }, fault.DiskFailed)
}

func (a *attack) fillAllDisks() string {
	a.detail = "all"
	defer a.noMajority.begin()()
	i := a.impose(a.ctx, func(_ *member, c *fault.Conditions) { c.DiskFull = true })
	defer i.lift()
	a.wait(group.Deadline) // for what was already synced to be answered
	before := a.counted()
	a.wait(time.Second)
	a.promises.durable.check(a.counted() == before, "writes were acknowledged while every disk was full")
	return i.felt(fault.DiskFailed)
}

func (a *attack) failSync() string {
	i := a.impose(a.ctx, on(a.victim, func(c *fault.Conditions) { c.SyncFails = true }))
	a.wait(2 * time.Second)
	ended := !a.victim.Running()
	a.promises.badDisk.check(ended || a.ctx.Err() != nil, "%s outlived a failed sync", a.victim.Name)
	a.victim.Forgive()
	i.lift()
	a.start(a.victim)
	if !ended {
		return ""
	}
	return "the process ended itself"
}

func (a *attack) wipe() string { return a.outage(func(m *member) { a.must(m.Wipe()) }, a.victim) }

// backUp copies the victim's disk and lets that copy grow old. Restore puts it
// back, and evidence says by how much it was out of date.
func (a *attack) backUp() (restore func(), evidence string) {
	backup := a.victim.Dir + ".backup"
	awake := a.victim.paused.begin()
	a.victim.Pause()
	for attempt := 1; ; attempt++ { // a rename may have been under way
		err := errors.Join(os.RemoveAll(backup), os.CopyFS(backup, os.DirFS(a.victim.Dir)))
		if err == nil || attempt == 3 {
			a.must(err)
			break
		}
	}
	a.victim.Resume()
	awake()
	before := a.counted()
	a.wait(2 * time.Second)
	if writes := a.counted() - before; writes > 0 {
		evidence = fmt.Sprintf("the copy lacked %d of the probes' writes", writes)
	}
	return func() { a.must(errors.Join(a.victim.RollBack(backup), os.RemoveAll(backup))) }, evidence
}

func (a *attack) counted() (sum int64) {
	for _, g := range a.groups {
		sum += g.count.Load()
	}
	return sum
}

func (a *attack) rollBack() string {
	takeDown, witness := (*member).Kill, "kept"
	if a.random.IntN(2) == 0 {
		takeDown, witness = a.cutPower, "lost"
	}
	restore, evidence := a.backUp()
	a.outage(func(m *member) { takeDown(m); restore() }, a.victim)
	a.describe("%s, witness %s", a.victim.Name, witness)
	return evidence
}

func (a *attack) rebootAllRollBackOne() string {
	restore, evidence := a.backUp()
	a.blackout(func(m *member) {
		if a.cutPower(m); m == a.victim {
			restore()
		}
	})
	a.describe("all; %s rolled back", a.victim.Name)
	return evidence
}

// rebootAllSlowDisks finds a node that acknowledges what it has not synced. Such a write
// would be only on the one fast disk, which does not come back.
func (a *attack) rebootAllSlowDisks() string {
	i := a.impose(a.ctx, func(m *member, c *fault.Conditions) {
		if m != a.victim {
			c.SyncDelay = 200 * time.Millisecond
		}
	})
	a.wait(time.Second)
	defer i.lift()
	a.blackout(func(m *member) {
		if a.cutPower(m); m == a.victim {
			a.must(m.Wipe())
		}
	})
	a.describe("all; %s wiped", a.victim.Name)
	return i.felt(fault.DiskSlowed)
}

const flippedFilesMax = 8

func (a *attack) flipBits() string {
	complaints := func() int {
		log, _ := os.ReadFile(a.victim.Log)
		return bytes.Count(log, []byte("cannot be trusted"))
	}
	before := complaints()
	a.outage(func(m *member) {
		m.Kill()
		files, err := filepath.Glob(filepath.Join(m.Dir, "store", "*"))
		a.must(err)
		if a.random.IntN(2) == 0 {
			a.must(a.flipBit(filepath.Join(m.Dir, "member")))
		}
		a.random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		for _, file := range files[:min(len(files), 1+a.random.IntN(flippedFilesMax))] {
			a.must(a.flipBit(file))
		}
	}, a.victim)
	a.await(a.ctx, a.victim.Name+" to read its disk", func() error {
		_, err := a.victim.Fetch(a.ctx, "/readyz")
		return err
	})
	if complaints() == before {
		return "" // the bits were in space that is not in use
	}
	return "the node found the damage"
}

func (a *attack) flipBit(file string) error {
	contents, err := os.ReadFile(file)
	if err != nil || len(contents) == 0 {
		return err
	}
	contents[a.random.IntN(len(contents))] ^= 1 << a.random.IntN(8)
	return os.WriteFile(file, contents, 0o600)
}
