package sim

import (
	"fmt"
	"strings"
	"testing"
)

func TestRandomRunsWithGroupsSideBySide(t *testing.T) {
	t.Parallel()
	playShare(t, 25, []string{"ran groups side by side"}, func(s *simulation) {
		s.sideBySide = true
		oneOf(s.dice, func() {}, s.startFeeds, s.startRoaming, func() { s.startCalling((*simulation).useCollections) })()
	})
}

func TestRandomRunsWithScriptsSideBySide(t *testing.T) {
	t.Parallel()
	playShare(t, 25, []string{"ran groups side by side", "script ran"}, func(s *simulation) {
		s.sideBySide = true
		s.startCalling((*simulation).writeByScript)
	})
}

// B530. The new leader cannot commit without n4, so it sends a snapshot of a state that it last applied to aside.
// The audit waits for that work at every fourth entry, which would hide the bug, so the logs here have four lengths.
func TestANewLeaderSendsASnapshotInAFullTurn(t *testing.T) {
	t.Parallel()
	for writes := 200; writes < 204; writes++ {
		t.Run(fmt.Sprint(writes), func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.logBytes, s.sideBySide = 4<<10, true }), func(c stage) {
				each((*machine).kill, c.n4, c.n5)
				for range writes {
					c.do(c.n1, setting(strings.Repeat("x", 150)))
				}
				c.n4.start()
				c.n1.kill()
				watches, stop := c.keepWriting(1)
				for range 2000 {
					c.begin(c.n2, reading)
					c.begin(c.n3, reading)
					c.wait(turnDelayMax / 8)
				}
				c.wait(2 * sec)
				stop()
				c.expect(c.marks["took in a snapshot"] > 0, "the script is stuck: n4 needed no snapshot")
				c.expect(watches[0].longest < sec, "the group was not served for %v", watches[0].longest)
			})
		})
	}
}
