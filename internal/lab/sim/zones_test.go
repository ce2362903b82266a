package sim

import (
	"fmt"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// Three nodes in three zones become five. One newcomer is slow to catch up, and the zone
// of the other is lost, with the leader: while the group waits, or as each change goes out.
func TestAGroupThatGrowsOutlivesAZone(t *testing.T) {
	for changes := range 4 {
		t.Run(fmt.Sprint(changes), func(t *testing.T) {
			scenario(t, three, func(c stage) {
				c.set(c.n1, "acknowledged")
				n4, n5 := c.spare(), c.spare()
				next := c.plan.Next()
				for i, zone := range "abcab" {
					next.Nodes[i].Zone = string(zone)
				}
				c.publish(next)
				c.hold(kind(consensus.AppendReply).from(n5))
				c.move(c.machines...)
				c.wait(2 * sec)
				for range changes {
					before := c.n1.replica(0).Replica().Config().Index
					c.release()
					c.await("a change", func() bool { return c.n1.replica(0).Replica().Config().Index > before })
				}
				each((*machine).kill, c.n1, n4)
				c.do(c.elected(c.n2, c.n3, n5), reading)
			})
		})
	}
}
