package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
)

// The links are wide, and no write is refused. A follower that is behind must get more of the log in a round trip than the others do.
func TestAFollowerCatchesUpInAGroupAtItsLimit(t *testing.T) {
	t.Parallel()
	catchesUpAtTheLimit(t, 4*sec, func(c stage) { c.delayAll(100 * ms) })
}

// B1382. In each of its round trips, the others commit ten windows of entries.
func TestAFarFollowerCatchesUpInAGroupAtItsLimit(t *testing.T) {
	t.Parallel()
	catchesUpAtTheLimit(t, sec, func(c stage) {
		c.steady = true
		c.delayAll(18 * ms)
		for _, m := range c.allBut(c.n5) {
			c.link(m, c.n5).delay, c.link(c.n5, m).delay = 200*ms, 200*ms
		}
	})
}

func catchesUpAtTheLimit(t *testing.T, transfer time.Duration, lengthenLinks func(c stage)) {
	scenario(t, with(five, func(s *settings) { s.logBytes = 64 << 20 }), func(c stage) {
		lengthenLinks(c)
		c.n5.kill()
		stopped := false
		var write func()
		write = func() {
			if !stopped {
				value := fmt.Sprint(c.calls, strings.Repeat("x", 50_000))
				c.begin(c.n1, history.Op{Kind: history.Set, Keys: []string{key(0, fmt.Sprint("k", c.calls%20))}, Values: []string{value}}).ended = func() { c.after(ms, write) }
			}
		}
		for i := range time.Duration(10) {
			c.after(sec+i*20*ms, write)
		}
		c.wait(2 * transfer)
		c.transfer = transfer
		c.n5.start()
		level := c.within(time.Minute, 100*ms, func() bool { return c.margin().Spare == 2 })
		c.expect(level, "n5 still lacks %d entries, after %d snapshots and %d writes", c.lagOf(c.n5), c.marks["took in a snapshot"], c.calls)
		stopped, c.transfer = true, 0
	})
}
