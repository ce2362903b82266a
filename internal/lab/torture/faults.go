package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab/fault"
)

// A Fault is one kind of attack.
type Fault struct {
	Name, Summary string

	reach reach
	// strike does the harm, lets it last, and undoes it. It returns the evidence that it bit, or "".
	strike func(*attack) string
}

// Reach says which faults may overlap without together taking out a majority.
type reach int

const (
	weather    reach = iota // takes no node out
	oneNode                 // takes out its victim, so two may overlap
	wholeScene              // overlaps only with weather
)

// Faults are all that there are.
var Faults = []Fault{
	{"kill", "a node is killed, loses its unsynced writes, and restarts", oneNode, (*attack).kill},
	{"stop", "a node is stopped politely, and restarts", oneNode, (*attack).stop},
	{"pause", "a node is frozen for 1 to 4 s", oneNode, (*attack).pause},
	{"deposed-leader", "a leader is frozen for 3 s, and wakes with no news of its successor", oneNode, (*attack).depose},
	{"reboot", "a node is killed, and loses its witness too", oneNode, (*attack).reboot},
	{"minority-crash", "two nodes are killed at once", wholeScene, (*attack).killTwo},
	{"majority-crash", "three nodes are killed, and at first only one returns", wholeScene, (*attack).killThree},
	{"whole-restart", "every node is killed at once", wholeScene, (*attack).killAll},
	{"power-cut", "every node is killed at once, and loses its witness", wholeScene, (*attack).rebootAll},
	{"slow-power-cut", "the same while all disks but one are slow, and that one is lost", wholeScene, (*attack).rebootAllSlowDisks},

	{"isolate", "a node is cut off from its peers, but not from clients", oneNode, (*attack).isolate},
	{"split", "two nodes are cut off from the rest", wholeScene, (*attack).split},
	{"lost-site", "five nodes are in three sites, 10 to 30 ms apart, and a site of two goes silent", wholeScene, (*attack).loseSite},
	{"one-way-split", "a node can hear its peers or be heard, but not both", oneNode, (*attack).splitOneWay},
	{"partial-split", "two sides can reach each other only through one node", wholeScene, (*attack).splitPartly},
	{"flapping", "a node's links fail and return, about as fast as an election", oneNode, (*attack).flap},
	{"congested-uplink", "a node can send each peer only 8 to 256 kB a second", oneNode, (*attack).congest},
	{"trickling-streams", "the same, and what it has queued by the end goes on at that pace", oneNode, (*attack).trickle},
	{"delay", "peers' messages take 5 to 50 ms", weather, (*attack).delay},
	{"drops", "peers' streams stall and break", weather, (*attack).drop},
	{"timeouts", "5% of requests lose their replies, and are retried", weather, (*attack).loseReplies},
	{"late-delivery", "writes are held up, and arrive after their clients have gone on", weather, (*attack).deliverLate},
	{"hostile-clients", "clients flood a node with the commands that cost it most", oneNode, (*attack).harass},

	{"clock-step", "a wall clock jumps by half a second, a minute or a year", oneNode, (*attack).stepClock},
	{"clock-drift", "a node's clocks gain or lose 500 ms in 5 s", oneNode, (*attack).driftClock},
	{"drifting-leader", "a leader's clocks lose 500 ms in 5 s, during which it is cut off", oneNode, (*attack).driftAndIsolate},

	{"slow-disk", "each sync takes 20 to 100 ms", oneNode, (*attack).slowDisk},
	{"hung-disk", "syncs do not return", oneNode, (*attack).hangDisk},
	{"hung-and-lagging", "one disk hangs, and a node that is far behind returns as another dies", wholeScene, (*attack).hangBesideALaggard},
	{"full-disk", "writes are cut short for want of space", oneNode, (*attack).fillDisk},
	{"all-disks-full", "no node has room for a while", wholeScene, (*attack).fillAllDisks},
	{"failed-fsync", "a sync fails, and tears what it was writing", oneNode, (*attack).failSync},
	{"wipe", "a node returns with an empty disk", oneNode, (*attack).wipe},
	{"rollback", "a node returns with an earlier copy of its disk", oneNode, (*attack).rollBack},
	{"flipped-bits", "a node returns with bits flipped in its files", oneNode, (*attack).flipBits},
	{"power-cut-rollback", "after a power cut, one node returns with an earlier copy of its disk", wholeScene, (*attack).rebootAllRollBackOne},

	{"interrupted-rejoin", "while a wiped or rebooted node catches up, it, another or all fail", wholeScene, (*attack).interruptRejoin},
	{"replaced-node-wakes", "a frozen node is replaced by a new one of its name, and then wakes", wholeScene, (*attack).wakeReplaced},
	{"replace-node", "a node joins and another is removed, with a crash during each move", wholeScene, (*attack).replace},
	{"more-groups", "the cluster splits into more groups, and one node or all crash meanwhile", wholeScene, (*attack).addGroups},
	{"dead-node", "a node dies for good and is rebuilt on a newcomer unaided, while others crash", wholeScene, (*attack).dieForGood},
	{"fewer-groups", "idle groups are merged into others, and one node or all crash meanwhile", wholeScene, (*attack).mergeGroups},
}

// Named returns the faults with these names.
func Named(names ...string) (faults []Fault, err error) {
	for _, name := range names {
		i := slices.IndexFunc(Faults, func(f Fault) bool { return f.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no fault %q; 'tappet torture --help' lists them", name)
		}
		faults = append(faults, Faults[i])
	}
	return faults, nil
}

const (
	// faultLasts is long enough for a cut-off node to be seen missing its deadline.
	faultLasts = refusalMax + 500*time.Millisecond
	clockDrift = 0.1
)

// An attack is one fault in progress.
type attack struct {
	*scene
	ctx    context.Context
	random *rand.Rand
	victim *member
	others []*member // in random order
	detail string    // for the report; by default, the victim's name
}

func (a *attack) wait(d time.Duration) { pause.For(a.ctx, d) }

func (a *attack) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(a.random.Int64N(int64(most-least)))).Round(time.Millisecond)
}

func (a *attack) describe(format string, args ...any) { a.detail = fmt.Sprintf(format, args...) }

func list(nodes ...*member) string {
	var names []string
	for _, m := range nodes {
		names = append(names, m.Name)
	}
	return strings.Join(names, " ")
}

// suffer imposes a layer for a time, and returns the evidence of the symptom.
func (a *attack) suffer(l layer, d time.Duration, symptom fault.Symptom) string {
	i := a.impose(a.ctx, l)
	defer i.lift()
	a.wait(d)
	return i.felt(symptom)
}

func (a *attack) stepClock() string {
	step := []time.Duration{500 * time.Millisecond, time.Minute, 365 * 24 * time.Hour}[a.random.IntN(3)]
	step *= time.Duration(1 - 2*a.random.IntN(2))
	a.describe("%s by %v", a.victim.Name, step)
	return a.suffer(on(a.victim, func(c *fault.Conditions) { c.WallStep = step }), faultLasts, fault.ClockWrong)
}

// driftAndIsolate is the other bad case for a lease: it lasts longer than its grantors think.
func (a *attack) driftAndIsolate() string {
	defer a.impose(a.ctx, on(a.victim, func(c *fault.Conditions) { c.ClockDrift = -clockDrift })).lift()
	a.wait(5*time.Second - faultLasts)
	return a.isolate()
}

func (a *attack) driftClock() string {
	drift := clockDrift * float64(1-2*a.random.IntN(2))
	a.describe("%s by %+.0f%%", a.victim.Name, 100*drift)
	end := a.drifting.begin()
	evidence := a.suffer(on(a.victim, func(c *fault.Conditions) { c.ClockDrift = drift }), 5*time.Second, fault.ClockWrong)
	a.impose(a.ctx, func(*member, *fault.Conditions) {}).lift() // to know that it has ended
	end()
	return evidence
}
