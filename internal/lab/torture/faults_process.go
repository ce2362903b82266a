package torture

import (
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
)

// outage takes nodes down at one moment, and starts them again after a while.
func (a *attack) outage(takeDown func(*member), victims ...*member) string {
	a.detail = list(victims...)
	moved := a.watchLeaders(victims...)
	each(victims, takeDown)
	a.wait(a.between(time.Second, 3*time.Second))
	defer each(victims, a.start)
	return moved()
}

func each(nodes []*member, do func(*member)) {
	var all sync.WaitGroup
	for _, m := range nodes {
		all.Go(func() { do(m) })
	}
	all.Wait()
}

func (a *attack) start(m *member)    { a.must(m.Start()) }
func (a *attack) cutPower(m *member) { a.must(m.Reboot()) }

func (a *attack) kill() string    { return a.outage((*member).Kill, a.victim) }
func (a *attack) killTwo() string { return a.outage((*member).Kill, a.victim, a.others[0]) }
func (a *attack) stop() string    { return a.outage((*member).Stop, a.victim) }
func (a *attack) reboot() string  { return a.outage(a.cutPower, a.victim) }

// killThree leaves two that must refuse everything. One restarted process is then
// enough to serve again, as its witness vouches for it.
func (a *attack) killThree() string {
	victims, survivors := []*member{a.victim, a.others[0], a.others[1]}, a.others[2:]
	a.detail = list(victims...)
	ends := []func(){a.noMajority.begin()}
	each(victims, (*member).Kill)
	if len(survivors) == 2 { // among more, some groups keep their majority
		ends = append(ends, survivors[0].cutOff.begin(), survivors[1].cutOff.begin())
	}
	a.wait(faultLasts)
	for _, end := range ends {
		end()
	}
	a.start(a.victim)
	a.wait(outageMax + time.Second)
	each(victims, a.start)
	return "three processes ended under load"
}

func (a *attack) killAll() string   { return a.blackout((*member).Kill) }
func (a *attack) rebootAll() string { return a.blackout(a.cutPower) }

// blackout takes every node down. The 5 s to serve again count from when they are started.
func (a *attack) blackout(takeDown func(*member)) string {
	a.detail = "all"
	end := a.noMajority.begin()
	each(a.everyone(), takeDown)
	a.wait(a.between(200*time.Millisecond, time.Second))
	end()
	each(a.everyone(), a.start)
	return "every process ended under load"
}

func (a *attack) freeze(d time.Duration) {
	defer a.victim.paused.begin()()
	a.victim.Pause()
	a.wait(d)
	a.victim.Resume()
}

func (a *attack) pause() string {
	d := a.between(time.Second, 4*time.Second)
	a.describe("%s for %v", a.victim.Name, d)
	moved, evidence := a.watchLeaders(a.victim), make(chan string, 1)
	time.AfterFunc(d, func() { evidence <- moved() })
	a.freeze(d)
	return <-evidence
}

// depose is the worst case for a lease. The leader wakes to requests that were sent
// after its successor took writes, and nothing tells it that there is a successor.
func (a *attack) depose() string {
	moved := a.watchLeaders(a.victim)
	awake := a.victim.paused.begin()
	a.victim.Pause()
	heal := a.cutOff(a.others, []*member{a.victim}, false)
	a.wait(3 * time.Second)
	a.victim.Resume()
	awake()
	a.wait(group.Deadline + 200*time.Millisecond) // until it must have answered them
	defer heal()
	return moved()
}
