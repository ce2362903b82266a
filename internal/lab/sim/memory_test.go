package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Only n1 has both of the groups that are written to, so their leaders have room when it has none. Group 0 makes those neighbours.
func TestALeaderRefusesForAFollowerThatIsFull(t *testing.T) {
	const limit, valueBytes = 80_000, 1000
	for name, down := range map[string]bool{"up": false, "down": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.groups = 3 }), func(c stage) {
				next := c.plan.Next()
				for g, members := range [][]placement.NodeID{{2, 3, 4}, {1, 2, 3}, {1, 4, 5}} {
					next.Groups[g] = placement.Group{Members: members, Former: c.plan.Groups[g].Members, Leader: members[1], Epoch: next.Version}
				}
				c.publish(next)
				each(func(m *machine) { m.tell(next) }, c.machines...)
				c.wait(10 * sec)
				each(func(m *machine) { m.process.engine.MemoryBytesMax = limit }, c.machines...)
				if down {
					c.n1.kill()
				}
				serves := func(m *machine, group, i int, op history.Op) bool {
					c.wait(100 * ms)
					op.Keys = []string{key(group, fmt.Sprint(i))}
					call := c.newCall(group, op, false)
					c.try(m, call)
					return c.end(call).Answered()
				}
				stores := func(m *machine, group, i int) bool {
					return serves(m, group, i, setting(fmt.Sprint(group, i, strings.Repeat("x", valueBytes))))
				}
				stored := 0
				for i := 0; i < 70 && stores(c.n2, 1, i); i++ {
					stored += valueBytes
				}
				for i := 0; i < 70 && stores(c.n4, 2, i); i++ {
					stored += valueBytes
				}
				c.expect(limit <= stored && stored <= limit*5/4, "n1 has to hold %d bytes, and its limit is %d", stored, limit)
				c.expect(c.n4.process.engine.Status().Groups[1].OutOfMemory, "the signals do not show it")

				for i := range 20 {
					c.expect(serves(c.n2, 1, i, history.Op{Kind: history.Del}), "a delete was refused")
				}
				c.wait(sec)
				c.expect(stores(c.n4, 2, 70), "deletes in one group made no room in the other")
			})
		})
	}
}
