package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// Only n1 reaches anyone, so the group could not lose n1.
func TestAHubSaysThatItsGroupCouldSpareIt(t *testing.T) {
	known.Bug(t, 51, `the leader says`)
	scenario(t, five, func(c stage) {
		c.cut(c.allBut(c.n1), c.allBut(c.n1))
		c.wait(6 * sec)
		_, status := c.leader(0)
		c.expect(!status.Condition().Outlasts(c.n1.id), "the leader says %+v", status.Margin)
	})
}
