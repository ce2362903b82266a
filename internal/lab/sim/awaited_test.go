package sim

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

// B711. A forwarder is cut off with a pop and a write in doubt. Once their retry records have expired, the replicas that had them are replaced.
func TestUnconfirmedRepliesOutliveTheirReplicas(t *testing.T) {
	t.Parallel()
	for name, replace := range map[string]func(stage){"restarts": stage.restartFromSnapshots, "handoffs": stage.splitMoveAndMerge} {
		for lost, ways := range map[string]cut{"requests": {sends: true, replies: true}, "replies": {replies: true}} {
			t.Run(name+"/"+lost, func(t *testing.T) {
				t.Parallel()
				s := newSimulation(newDice(*first), settings{nodes: 3, groups: 2, logBytes: 1 << 10, hop: ms, sync: ms, drift: 0.001}, audience())
				if err := s.play(func() { stage{simulation: s}.cutOffAJobQueue(ways, replace) }); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

func (c stage) cutOffAJobQueue(ways cut, meanwhile func(stage)) {
	c.found(c.spreadGroups())
	c.roaming, c.slotsServed = roamingTags, make([]slotService, len(roamingTags))
	c.mildFaults, c.raging, c.troubledUntil = true, true, time.Hour
	c.wait(2 * sec)
	set, at := forwarderSettings{window: 1000, tryLength: 10 * sec, attemptTimeout: 3 * sec}, c.addShop(roamingTags[0], true)
	f, other := c.addForwarder(set), c.addForwarder(set)
	pop, sale := at.pop(time.Hour), at.sell("in doubt")
	c.addApp(at, f, habits{distance: ms}).begin(pop)
	c.wait(sec)
	f.cut = cut{c.now, c.now + 10*time.Minute, ways.sends, ways.replies}
	c.addApp(at, f, habits{distance: ms}).begin(sale)
	c.addApp(at, other, habits{distance: ms}).begin(at.enqueue("job"))
	c.addApp(at, other, habits{distance: ms, volleyMax: 1, alike: true, pause: sec}).think()
	c.wait(70 * sec)
	meanwhile(c)
	c.wait(40 * sec)
	f.cut.until = c.now
	c.auditShops()
	c.served(pop, sale)
}

func (c stage) finishUpgrade() {
	next := c.plan.Next()
	next.Level = format.Spoken.Newest
	c.publish(next)
	each(func(m *machine) { m.tell(next) }, c.machines...)
}

func (c stage) restartFromSnapshots() {
	each((*machine).kill, c.machines...)
	c.mend()
}

// splitMoveAndMerge ends with the shop in another group, since the one that it has left still has the records.
func (c stage) splitMoveAndMerge() {
	c.mergesFrom = c.groups
	owner := func() placement.GroupID { return c.plan.Slots.GroupOf(c.shops[0].slot()) }
	first := owner()
	for range 200 {
		if c.marks["group retired"] > 0 && c.marks["slots handed over"] >= 10 && len(c.plan.Handoffs) == 0 && owner() != first {
			return
		}
		if len(c.plan.Handoffs) == 0 {
			c.edit(c.orderHandoffs)
		}
		c.wait(sec)
	}
	c.violated("the script is stuck: %v", c.marks)
}
