package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/retry"
)

// Some runs have forwarders, and apps that use them. This file starts those, strikes them, and judges what the apps were told.
type forwarding struct {
	forwarders  []*forwarder
	apps        []*app
	shops       []*shop
	shopsClosed bool

	// mildFaults says that the only faults are those of troubleForwarders, so that errors can be judged too.
	mildFaults    bool
	troubledUntil time.Duration

	excusesNoReply bool // See mayLoseItem.
}

// A shop is two lists in one slot. Each write pushes a value to one of them, so they show how often it has run.
// Nothing leaves the sales, and workers pop the jobs.
type shop struct {
	group, tag int
	numbered   bool // It stands for a numbered database.
	orders     int
	all        []*order
	delivered  map[string]int
}

// An order is one command of an app, however often that sends it.
type order struct {
	words  []string
	blocks time.Duration

	requests []*plainRequest
	answer   *plainRequest // This is the one whose reply the app has gone by.
	sentAt   time.Duration
	restarts int // See simulation.restarts.
}

// addShop takes a group, or a roaming tag.
func (s *simulation) addShop(group int, numbered bool) *shop {
	if i := slices.IndexFunc(s.shops, func(at *shop) bool { return at.tag == group }); i >= 0 {
		return s.shops[i]
	}
	at := &shop{group: group, tag: group, numbered: numbered, delivered: map[string]int{}}
	if !slices.Contains(roamingTags, group) {
		at.tag = 1_000_000 + len(s.shops) // Its slot is one that no other load uses.
	}
	s.shops = append(s.shops, at)
	return at
}

func (at *shop) sales() string { return key(at.tag, "sales") }
func (at *shop) jobs() string  { return key(at.tag, "jobs") }
func (at *shop) slot() uint16  { return placement.Slot([]byte(at.jobs())) }

func (at *shop) groupAt(m *machine) placement.GroupID {
	return (&call{group: at.group, batch: command.Batch{Slot: at.slot()}}).groupAt(m)
}

func (at *shop) order(words ...string) *order {
	o := &order{words: words}
	at.all, at.orders = append(at.all, o), at.orders+1
	return o
}

func (at *shop) sell(value string) *order    { return at.order("rpush", at.sales(), value) }
func (at *shop) enqueue(value string) *order { return at.order("rpush", at.jobs(), value) }

func (at *shop) pop(timeout time.Duration) *order {
	o := at.order("blpop", at.jobs(), fmt.Sprint(timeout.Seconds()))
	o.blocks = timeout
	return o
}

func (at *shop) noteServed(s *simulation, o *order) {
	if items := o.answer.items; o.words[0] != "rpush" && len(items[len(items)-1].Bytes) > 0 {
		s.marks["worker got a job"]++
		at.delivered[string(items[len(items)-1].Bytes)]++
	}
}

// isOfAShop picks out the effects that only auditShops judges.
func (s *simulation) isOfAShop(e kv.Effect) bool {
	slot := e.Slot
	if e.Kind == kv.Remember {
		slot = uint16(e.Value[0])<<8 | uint16(e.Value[1])
	}
	return slices.ContainsFunc(s.shops, func(at *shop) bool { return e.Kind == kv.Detach || at.slot() == slot })
}

// startForwarders draws two forwarders and their apps. Both have the same patience, as behind one load balancer.
func (s *simulation) startForwarders(groups []int, pipelineMax int) {
	setting, arePlain, loseWarnings := oneOf(s.dice, 0, 0, 0, 850*ms, 4*sec, longPatience), s.chance(0.5), s.chance(0.5)
	for range 2 {
		f := s.addForwarder(forwarderSettings{
			isPlain: arePlain, losesWarnings: loseWarnings,
			setting: setting, window: oneOf(s.dice, 2, 8, 1000), buffer: oneOf(s.dice, 0, 0, 20), tryLength: oneOf(s.dice, 300*ms, sec, 10*sec),
			attemptTimeout: oneOf(s.dice, 400*ms, 3*sec), misroutes: oneOf(s.dice, 0, 0.1), echoes: oneOf(s.dice, 0, 0.2), unmarked: oneOf(s.dice, 0, 0.2),
		})
		if s.mildFaults { // Otherwise the clocks leap, and an old token could close a time that other clients are about to use.
			f.tokenLag = oneOf(s.dice, 0, 0, 15*sec, 24*sec)
		}
	}
	for range 2 {
		at := s.addShop(oneOf(s.dice, groups...), s.chance(0.6))
		for range 4 {
			via := oneOf(s.dice, s.forwarders...)
			s.addApp(at, via, s.someHabits(at, via, pipelineMax)).think()
		}
	}
}

// cutForwarder returns for how long.
func (s *simulation) cutForwarder(f *forwarder, length time.Duration) time.Duration {
	ways := s.rand.IntN(3)
	f.cut = cut{since: s.now, until: s.now + length, sends: ways != 0, replies: ways != 1}
	s.note("%v has a cut: %+v", f, f.cut)
	return length
}

// troubleForwarders strikes once, waits until that is over, and then leaves all well for a while.
func (s *simulation) troubleForwarders() {
	f, length := oneOf(s.dice, s.forwarders...), s.about(oneOf(s.dice, 900*ms, 1200*ms, 2*sec, 4*sec, 10*sec, 70*sec))
	leader, _ := s.leader(0)
	s.troubledUntil = s.now + length + 15*sec // A try that was lost may take that long to be given up.
	if s.chance(0.2) {
		s.after(s.upTo(length), f.recall)
	}
	switch s.rand.IntN(6) {
	case 0:
		each((*machine).pause, s.machines...)
	case 1:
		each((*machine).kill, s.machines...)
	case 2:
		cmp.Or(oneOf(s.dice, leader, nil), s.machines[0]).kill()
	default:
		s.cutForwarder(f, length)
	}
	s.wait(length)
	s.heal()
	s.wait(s.upTo(oneOf(s.dice, 2*sec, 30*sec)))
}

// auditShops lets the apps finish, and compares what they were told with what the lists hold.
func (s *simulation) auditShops() {
	s.shopsClosed = true
	isBusy := func(a *app) bool { return len(a.volley) > 0 }
	if !s.within(3*time.Minute, 100*ms, func() bool { return !slices.ContainsFunc(s.apps, isBusy) }) {
		s.violated("a forwarder left a client waiting: %s", s.apps[slices.IndexFunc(s.apps, isBusy)].name)
	}
	s.wait(100 * ms) // The last apps' ends are on their way.
	if !s.within(3*time.Minute, 100*ms, func() bool { return !s.mayGiveBack() }) {
		s.violated("a forwarder never finished giving items back")
	}
	for _, at := range s.shops {
		s.auditShop(at)
	}
}

func (s *simulation) auditShop(at *shop) {
	seen := s.countValues(at) // A value is seen once for each run, unless it was popped for nobody.
	for job, n := range at.delivered {
		seen[job] += n
	}
	least, most, excused, unexplained := map[string]int{}, map[string]int{}, map[string]bool{}, 0
	for _, o := range at.all {
		if o.words[0] == "rpush" {
			value := o.words[2]
			if o.answer != nil && o.answer.fate == retry.Served {
				least[value]++
			}
			if o.answer == nil || len(o.requests) > 1 || o.answer.fate == retry.Served || o.answer.fate == retry.Uncertain {
				most[value]++
			}
			continue
		}
		for _, r := range o.requests {
			if s.mayLoseItem(o, r) {
				if len(r.took) == 0 { // Its leader may have died before it could answer.
					unexplained++
				} else {
					excused[r.took[0]] = true
				}
			}
		}
	}
	for _, value := range slices.Sorted(maps.Keys(seen)) {
		if seen[value] > most[value] {
			s.violated("runs outnumber calls: %s ran %d times, for %d calls that were not refused", value, seen[value], most[value])
		}
	}
	for _, o := range at.all {
		if value := o.words[len(o.words)-1]; seen[value] >= least[value] || excused[value] {
			continue
		} else if unexplained--; unexplained < 0 || o.words[1] != at.jobs() || at.wasGiven(value) {
			s.violated("an item is not accounted for: %v was acknowledged, but is neither in its list nor with a worker", o.words)
		}
	}
}

func (at *shop) wasGiven(job string) bool {
	return slices.ContainsFunc(at.all, func(o *order) bool {
		return slices.ContainsFunc(o.requests, func(r *plainRequest) bool { return slices.Contains(r.took, job) })
	})
}

// countValues reads both lists at one instant.
func (s *simulation) countValues(at *shop) (counts map[string]int) {
	f := s.forwarders[0]
	f.cut = cut{}
	f.ask(at, command.NewTransaction(command.New("lrange", at.sales(), "0", "-1"), command.New("lrange", at.jobs(), "0", "-1")), 10*sec,
		func(c *forwardedCall, r *command.Reply) {
			if r == nil {
				s.violated("a healed cluster did not serve a forwarder: %s", c.cause)
			}
			counts = map[string]int{}
			for _, item := range itemsOf(r) {
				counts[string(item.Bytes)]++
			}
		})
	s.within(time.Minute, 10*ms, func() bool { return counts != nil })
	return counts
}
