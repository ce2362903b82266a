package sim

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
)

func TestHandOversDoNotLengthenAHold(t *testing.T) {
	t.Parallel()
	handOverAHold(t, ms)
}

func TestHandOversOnFarLinksDoNotLengthenAHold(t *testing.T) {
	t.Parallel()
	handOverAHold(t, 25*ms)
}

// Nothing is written meanwhile, so only ticks move the log's time on. Each hand-over's own length is excused.
func handOverAHold(t *testing.T, delay time.Duration) {
	scenario(t, three, func(c stage) {
		c.delayAll(delay)
		c.do(c.n1, holding("ann", 2*time.Minute, "a"))
		due, leader := c.now+2*time.Minute, c.n1
		for i := range 12 {
			c.wait(5*sec + 400*ms)
			start := c.now
			leader = c.machines[(i+1)%3]
			c.preferLeader(leader)
			each(func(m *machine) { m.tell(c.plan) }, c.machines...)
			c.elected(leader)
			due += c.now - start
		}
		c.wait(due + sec - c.now)
		c.expect(c.do(leader, holding("bob", sec, "a")).Outcome == history.OK, "the hold is over 1 s late")
	})
}
