package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// B1614. The pops are logged as the trouble begins, and their workers hang up long before it ends.
func TestWorkersThatHangUpInAnOutageLoseNoJob(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(stage, *forwarder){
		"followers": func(c stage, _ *forwarder) {
			leader, _ := c.leader(0)
			each((*machine).pause, c.allBut(leader)...)
		},
		"replies": func(c stage, f *forwarder) { f.cut = cut{since: c.now, until: c.now + time.Hour, replies: true} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var givenBack int
			for _, length := range []time.Duration{1200 * ms, 9 * sec, 2 * time.Minute} {
				scenario(t, three, func(c stage) {
					f, at := c.proxy(true)
					c.troubledUntil, c.excusesNoReply = time.Hour, true
					for i := range 20 {
						c.addApp(at, f, habits{distance: ms}).begin(at.enqueue(strconv.Itoa(i)))
					}
					c.wait(sec)
					strike(c, f)
					for range 10 {
						c.addApp(at, f, habits{distance: ms, timeout: 500 * ms, closes: true, resendsMax: 1}).begin(at.pop(500 * ms))
					}
					c.wait(length)
					f.cut = cut{}
					c.heal()
					c.auditShops()
					givenBack += c.marks["item given back"]
				})
			}
			if givenBack < 10 {
				t.Errorf("the script is stuck, since only %d items were given back", givenBack)
			}
		})
	}
}

// The forwarder writes the reply just before the worker's timeout, and it arrives just after.
func TestAJobWhoseReplyCrossesItsWorkersTimeout(t *testing.T) {
	t.Parallel()
	known.Bug(t, 1821, "an item is not accounted for")
	scenario(t, three, func(c stage) {
		f, at := c.proxy(true)
		c.excusesNoReply = true
		c.addApp(at, f, habits{distance: 100 * ms, timeout: 50 * ms, closes: true}).begin(at.pop(sec))
		c.wait(sec)
		c.addApp(at, f, habits{distance: ms}).begin(at.enqueue("job"))
		c.auditShops()
	})
}
