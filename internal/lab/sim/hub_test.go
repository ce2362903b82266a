package sim

import "testing"

// Only n1 reaches anyone, so the group could not lose n1.
func TestAHubSaysThatItsGroupCannotSpareIt(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.cut(c.allBut(c.n1), c.allBut(c.n1))
		c.wait(6 * sec)
		_, status := c.leader(0)
		c.expect(!status.Condition().Outlasts(c.n1.id), "the leader says %+v", status.Margin)
	})
}
