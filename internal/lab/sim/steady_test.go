package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// Two followers have the write, and the leader's own disk would be the third.
func TestSteadyLeaderWaitsForItsOwnDisk(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "on all disks")
		c.split(c.n4, c.n5)
		c.n1.diskHangs = true
		c.refuses(c.n1, setting("on two disks"))
		c.n1.diskHangs = false
	})
}

// The suspect is still sent entries as they come, since the leader has not noticed its restart.
func TestSteadyLeaderDoesNotCountASuspect(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "on all disks")
		c.wait(sec)
		c.hold(kind(consensus.Append).to(c.n4, c.n5))
		c.n3.reboot()
		c.n3.start()
		c.refuses(c.n1, setting("on two sound disks"))
	})
}

// Random runs keep too little log in memory to fill a chunk. Here each is used many times over, while
// followers put off applying, and while one that was cut off is sent entries that the leader has applied.
func TestLogMemoryIsUsedAgain(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.logBytes = 3 << 20 }), func(c stage) {
		for i := range 400 {
			switch i % 100 {
			case 70:
				c.split(c.n5)
			case 80:
				c.links = network{}.links
			}
			c.set(c.n1, strings.Repeat(fmt.Sprint(i, " "), 1<<(i%13)))
		}
	})
}
