package torture

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// The limits that the promises name.
const (
	outageMax   = 5 * time.Second
	refusalMax  = 3 * time.Second // a node's 2 s deadline, and time for the answer to be seen
	latenessMax = time.Second     // of the end of a hold, in a healthy group

	breachesKept = 5
)

// A Promise is one thing that the store must do, and whether it did.
type Promise struct {
	Name     string   `json:"name"`
	Checks   int      `json:"checks"` // how often it was put to the test
	Broken   int      `json:"broken"`
	Breaches []string `json:"breaches,omitempty"` // the first few
	Evidence string   `json:"evidence"`
}

// Verdict is "kept", "BROKEN" or "not tested".
func (p Promise) Verdict() string {
	switch {
	case p.Broken > 0:
		return "BROKEN"
	case p.Checks == 0:
		return "not tested"
	}
	return "kept"
}

type promises struct {
	linearizable, soldOnce, durable, once, fresh, minority, available tally
	notEarly, notLate, ordered, badDisk, recovers, thorough           tally
	truthful, ownWord                                                 tally

	collections   tally
	collectionOps atomic.Int64

	journeys, unlocked, backups tally
	journeyOps, journeysSold    atomic.Int64

	feeds, pops        tally
	fedChanges, popped atomic.Int64

	bounded                          tally
	memoryBytes, diskBytes, bytesMax int64 // the most that a node had, and might
}

// A tally gathers the checks of one promise from many goroutines.
type tally struct {
	mu sync.Mutex
	Promise
	worst time.Duration
}

// check counts one test of the promise, which failed unless kept.
func (t *tally) check(kept bool, format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.Checks++; kept {
		return
	}
	if t.Broken++; t.Broken <= breachesKept {
		t.Breaches = append(t.Breaches, time.Now().Format("15:04:05.000 ")+fmt.Sprintf(format, args...))
	}
}

func (t *tally) broken(format string, args ...any) { t.check(false, format, args...) }

func (t *tally) measure(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.worst = max(t.worst, d.Round(time.Millisecond))
}

func (t *tally) state(name, evidence string, args ...any) Promise {
	t.Name, t.Evidence = name, fmt.Sprintf(evidence, args...)
	return t.Promise
}

// list is for when the probes have ended.
func (p *promises) list(r *Report) []Promise {
	return []Promise{
		p.linearizable.state("Every operation takes effect at one instant", "the checker's verdict on %d operations: %s", r.Operations, r.Verdict),
		p.collections.state("So does every command on a collection", "%d histories of hashes, sets, sorted sets, lists and streams, with %d operations", p.collections.Checks, p.collectionOps.Load()),
		p.journeys.state("So does every command across groups", "%d histories of journeys and transfers, with %d operations and %d sales", p.journeys.Checks, p.journeyOps.Load(), p.journeysSold.Load()),
		p.unlocked.state("No key stays locked", "%d reads and deletes of keys that had been lent", p.unlocked.Checks),
		p.backups.state("A backup has no half of a command", "%d backups were read", p.backups.Checks),
		p.feeds.state("A feed has each change once, in order", "%d trains rebuilt from %d entries", p.feeds.Checks, p.fedChanges.Load()),
		p.pops.state("A blocking pop gives an item to one client", "%d queues, with %d items", p.pops.Checks, p.popped.Load()),
		p.soldOnce.state("No seat is sold twice, and no sale is lost", "audit of %d writes that changed a seat", r.Load.Changed),
		p.durable.state("An acknowledged write survives", "%d increments each found all that came before", p.durable.Checks),
		p.once.state("A retried write applies once or not at all", "%d increments were resent or followed an unknown one", p.once.Checks),
		p.fresh.state("No node answers with old data", "%d reads served to a client that asks every node", p.fresh.Checks),
		p.minority.state("A minority refuses every request, in time", "%d requests to cut-off nodes; the slowest refusal took %v", p.minority.Checks, p.minority.worst),
		p.available.state("A majority serves again within 5 s", "no group went longer than %v without a write", p.available.worst),
		p.notEarly.state("No hold ends early", "%d holds watched to their end", p.notEarly.Checks),
		p.notLate.state("A healthy group ends a hold within 1 s", "%d holds, at most %v late; during faults, %v", p.notLate.Checks, p.notLate.worst, p.notEarly.worst),
		p.ordered.state("Pipelined commands keep their order", "%d replies", p.ordered.Checks),
		p.badDisk.state("A node with a bad disk stops leading", "%d slow, hung, full or failing disks", p.badDisk.Checks),
		p.truthful.state("The health signals tell the truth", "a leader's word was wrong for at most %v, and any node's for %v", p.ownWord.worst, p.truthful.worst),
		p.recovers.state("Every node recovers with no operator", "whole again after %d episodes, within %v of the last fault's end", p.recovers.Checks, p.recovers.worst),
		p.bounded.state("Memory and disk stay bounded", "at most %d and %d MiB on a node, of %d", p.memoryBytes>>20, p.diskBytes>>20, p.bytesMax>>20),
		p.thorough.state("The faults bit, and the load ran", "%d of %d faults bit; %d of %d requests were answered",
			r.bitten(), len(r.Strikes), r.Load.Answered(), r.Load.Answered()+r.Load.Failed()),
	}
}

func (p *promises) anyBroken() bool {
	for _, t := range []*tally{&p.collections, &p.journeys, &p.unlocked, &p.backups, &p.feeds, &p.pops, &p.durable, &p.once, &p.fresh, &p.minority, &p.available, &p.notEarly, &p.notLate, &p.ordered, &p.badDisk, &p.recovers, &p.bounded, &p.thorough} {
		t.mu.Lock()
		broken := t.Broken
		t.mu.Unlock()
		if broken > 0 {
			return true
		}
	}
	return false
}
