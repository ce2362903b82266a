package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// The node cannot tell this client from one that has resent its write elsewhere, and has left its connection open.
func TestAJobQueueOutlastsALongCutOfItsNode(t *testing.T) {
	t.Parallel()
	known.Bug(t, 3280, "was not served")
	scenario(t, three, func(c stage) {
		f, at := c.balancedQueue(1000)
		f.cut = cut{c.now, c.now + 10*sec, true, true}
		c.addApp(at, f, habits{distance: ms}).begin(at.sell("once"))
		c.auditShops()
		c.served(at.all...)
	})
}
