package sim

import (
	"fmt"
	"testing"
	"time"
)

// balancedQueue is balanced, in a numbered database.
func (c stage) balancedQueue(window int) (*forwarder, *shop) {
	f, at := c.balanced(window)
	at.numbered, c.troubledUntil = true, time.Hour
	return f, at
}

// B3029 and B3030. A worker of RQ repeats some of its writes, and exits after any error.
func TestAJobQueueAtAPlainAddressOutlastsAStall(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{1300 * ms, 10 * sec, time.Minute} {
		scenario(t, three, func(c stage) {
			_, at := c.balancedQueue(1000)
			var workers []*app
			for _, f := range c.forwarders {
				workers = append(workers, c.addApp(at, f, habits{distance: ms}))
			}
			call := func(what string, meanwhile func()) {
				for _, w := range workers {
					w.begin(at.sell(w.name + what))
				}
				meanwhile()
				c.await("the answers", func() bool { return len(workers[0].volley)+len(workers[1].volley) == 0 })
			}
			call("heartbeat", func() {
				each((*machine).pause, c.machines...)
				c.wait(stall)
				each((*machine).resume, c.machines...)
			})
			call("job", func() {})
			call("heartbeat", func() {})
			c.auditShops()
			c.served(at.all...)
		})
	}
}

// B3029. Another machine has lost power, say, and the failover is slow.
func TestAJobQueueOutlastsAShortCutFromSomeNodes(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		f, at := c.balancedQueue(1000)
		f.keepsSome, f.cut = true, cut{c.now, c.now + 2500*ms, true, true}
		c.addApp(at, f, habits{distance: ms}).begin(at.sell("once"))
		c.auditShops()
		c.served(at.all...)
	})
}

// B1028, which the patience of B3029 must not bring back. The node is cut off before or after the original has reached its leader.
func TestAJobQueuesWriteThatIsResentElsewhereRunsOnce(t *testing.T) {
	t.Parallel()
	clients := map[string]habits{
		"closes after 1 s":   {timeout: sec, closes: true},
		"closes after 3 s":   {timeout: 3 * sec, closes: true},
		"closes after 5 s":   {timeout: 5 * sec, closes: true},
		"stays open":         {timeout: 3 * sec},
		"overfills a buffer": {timeout: sec, closes: true, volleyMax: 30},
	}
	for name, h := range clients {
		h.distance, h.resendsMax, h.resendsAnswered, h.roams = ms, 1, true, true
		for _, length := range []time.Duration{1200 * ms, 2400 * ms, 4 * sec, 20 * sec} {
			t.Run(fmt.Sprint(name, "/", length), func(t *testing.T) {
				t.Parallel()
				for run := range 8 {
					scenario(t, slowDisks, func(c stage) {
						f, at := c.balancedQueue(2)
						f.buffer, f.keepsSome, f.attemptTimeout = 4, run&1 != 0, 400*ms
						c.addApp(at, f, h).begin(at.sellMany(max(1, h.volleyMax))...)
						if run&2 != 0 {
							c.wait(10 * ms)
						}
						f.cut = cut{c.now, c.now + length, true, run&4 != 0}
						c.wait(length)
						c.auditShops()
					})
				}
			})
		}
	}
}

// B3282. The write has reached its node, but not its leader. The cut then holds its client's close back too.
func TestAJobQueuesWriteWhoseCloseIsLostToAShortCut(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{1100 * ms, 1500 * ms, 2500 * ms} {
		scenario(t, three, func(c stage) {
			f, at := c.balancedQueue(1000)
			f.attemptTimeout, f.cut = 400*ms, cut{c.now, c.now + length, true, true}
			a := c.addApp(at, f, roamer)
			a.begin(at.sell("once"))
			c.wait(10 * ms)
			a.conn.isCut = true
			c.wait(5 * sec)
			c.auditShops()
		})
	}
}
