package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/patience"
)

// balanced starts two plain addresses with the defaults, and returns the first.
func (c stage) balanced(window int) (*forwarder, *shop) {
	c.finishUpgrade()
	_, at := c.proxy(false)
	c.proxy(false)
	for _, f := range c.forwarders {
		f.isPlain, f.losesWarnings, f.window = true, true, window
	}
	c.wait(2 * patience.Usual)
	return c.forwarders[0], at
}

func (at *shop) sellMany(n int) (volley []*order) {
	for i := range n {
		volley = append(volley, at.sell(strconv.Itoa(i)))
	}
	return volley
}

var (
	slowDisks = with(three, func(s *settings) { s.sync = 30 * ms })
	// roamer has one timeout for a whole pipeline, and resends all of that at the next address.
	roamer = habits{distance: ms, timeout: sec, timesVolley: true, closes: true, resendsMax: 3, resendsAnswered: true, roams: true}
)

// B1028. The write runs, but its reply is lost, and no warning gets out.
func TestAPlainAddressAnswersBeforeOneSecond(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		f, at := c.balanced(1000)
		f.hasNoTallies = true
		c.troubledUntil, f.cut = time.Hour, cut{since: c.now, until: c.now + 5*sec, replies: true}
		c.addApp(at, f, roamer).begin(at.sell("once"))
		c.wait(100 * ms)
		f.cut.sends = true
		c.auditShops()
		c.expect(c.marks["app got an error"] == 1, "the script is stuck, since the write was served")
	})
}

// B1028.
func TestALongPipelineThatIsResentElsewhere(t *testing.T) {
	t.Parallel()
	for run := range 28 {
		length := 20 + run/2*3
		scenario(t, slowDisks, func(c stage) {
			f, at := c.balanced(1)
			f.hasNoTallies = run%2 == 0
			c.addApp(at, f, roamer).begin(at.sellMany(length)...)
			c.auditShops()
			c.expect(length < 50 || c.marks["copy refused"] > 0, "the script is stuck, since nothing was resent")
		})
	}
}

func TestAWarningOutlastsItsSender(t *testing.T) {
	t.Parallel()
	scenario(t, slowDisks, func(c stage) {
		f, at := c.balanced(1)
		c.troubledUntil = time.Hour
		c.addApp(at, f, roamer).begin(at.sellMany(100)...)
		c.wait(750 * ms)
		f.cut = cut{c.now, c.now + time.Minute, true, true}
		c.auditShops()
	})
}

func TestEqualLongPipelinesAtTwoAddressesBothRun(t *testing.T) {
	t.Parallel()
	scenario(t, slowDisks, func(c stage) {
		f, at := c.balanced(1)
		first, second := at.sellMany(100), at.sellMany(100)
		c.addApp(at, f, habits{distance: ms}).begin(first...)
		c.wait(1500 * ms)
		c.addApp(at, c.forwarders[1], habits{distance: ms}).begin(second...)
		c.auditShops()
		c.served(slices.Concat(first, second)...)
		c.expect(c.marks["write put off"] > 0, "the script is stuck, since no warning applied")
	})
}

// B1840. The first node is cut off before it has warned the other, but after a success that has put its error off.
func TestAPipelineWhoseNodeIsCutOffEarly(t *testing.T) {
	t.Parallel()
	scenario(t, slowDisks, func(c stage) {
		f, at := c.balanced(1)
		c.troubledUntil = time.Hour
		c.addApp(at, f, roamer).begin(at.sellMany(100)...)
		c.wait(400 * ms)
		f.cut = cut{c.now, c.now + time.Minute, true, true}
		c.auditShops()
	})
}

// B1840. Of three nodes, the first freezes at any moment. Its clients resend at the second.
func TestWritesRunOnceWhenTheirNodeFreezes(t *testing.T) {
	t.Parallel()
	scenarios(t, 20, slowDisks, func(c stage) {
		c.proxy(false)
		f, at := c.balanced(oneOf(c.dice, 2, 1000))
		c.troubledUntil = time.Hour
		for range 8 {
			h := roamer
			h.volleyMax, h.pause, h.alike, h.timesVolley = oneOf(c.dice, 1, 1, 3, 100), 50*ms, c.chance(0.2), c.chance(0.5)
			h.timeout, h.resendsAfter = oneOf(c.dice, sec, sec, 3*sec, 5*sec), oneOf(c.dice, 0, 3*sec)
			h.closes = h.timeout < 3*sec || c.chance(0.5)
			h.timesVolley = h.timesVolley && h.closes
			c.addApp(at, f, h).think()
		}
		if c.wait(c.upTo(sec)); c.chance(0.5) { // Its writes may have stalled for a while by then.
			f.cut = cut{since: c.now, until: c.now + time.Hour, replies: true}
			c.wait(c.upTo(sec))
		}
		f.isFrozen = true
		c.wait(10 * sec)
		c.auditShops()
		c.expect(c.marks["app timed out"] > 0, "the script is stuck, since nothing was resent")
	})
}

// A machine that loses power closes no connection, so its client resends only at its own timeout.
func TestAWriteThatIsResentAMinuteAfterItsMachineLostPower(t *testing.T) {
	t.Parallel()
	scenario(t, slowDisks, func(c stage) {
		c.proxy(false)
		f, at := c.balanced(1000)
		c.troubledUntil = time.Hour
		c.addApp(at, f, habits{distance: ms, timeout: time.Minute, closes: true, resendsMax: 1, roams: true}).begin(at.sell("once"))
		c.wait(10 * ms)
		f.isFrozen = true
		c.wait(time.Minute + 5*sec)
		c.auditShops()
		c.expect(c.marks["copy refused"] == 1, "the script is stuck, since nothing was resent")
	})
}

// B1841. Of three nodes, the first is killed at any moment. For many seeds:
//
//	go test ./internal/lab/sim -run TestWritesRunOnceWhenTheirNodeIsKilled -timeout 0 -seeds 100000
func TestWritesRunOnceWhenTheirNodeIsKilled(t *testing.T) {
	t.Parallel()
	for n := range max(20, *seeds/50) {
		t.Run(strconv.FormatUint(*first+n, 10), func(t *testing.T) {
			t.Parallel()
			scenario(t, slowDisks.seeded(*first+n), killUnderWrites)
		})
	}
}

func killUnderWrites(c stage) {
	c.proxy(false)
	f, at := c.balanced(oneOf(c.dice, 2, 1000))
	for range 8 {
		c.addApp(at, f, habits{
			distance: c.hop + oneOf(c.dice, 0, ms), volleyMax: oneOf(c.dice, 1, 1, 3, 100), pause: 50 * ms, alike: c.chance(0.3),
			closes: true, resendsMax: 1, resendsAfter: oneOf(c.dice, 0, 0, 100*ms, 3*sec), resendsAnswered: c.chance(0.5), roams: c.chance(0.5),
		}).think()
	}
	for _, other := range c.forwarders[1:] { // Unless their writes are alike, these must get no error.
		c.addApp(at, other, habits{distance: ms, volleyMax: 3, pause: 50 * ms, alike: c.chance(0.2)}).think()
	}
	c.wait(c.upTo(3 * sec))
	c.await("a write", func() bool { return slices.ContainsFunc(f.conns, func(c *plainConn) bool { return len(c.taken) > 0 }) })
	if c.chance(0.3) { // A large process takes a while to die, and a frozen one may be killed.
		f.isFrozen = true
		c.wait(c.upTo(2 * sec))
	}
	f.kill()
	c.wait(5 * sec)
	c.auditShops()
	c.expect(c.marks["app timed out"] > 0, "the script is stuck, since nothing was resent")
}

// B2010. The third node used to be the only one that had heard of the write.
func TestAWriteWhoseNodeIsKilledWithItsWitnesses(t *testing.T) {
	t.Parallel()
	scenario(t, slowDisks, func(c stage) {
		c.proxy(false)
		f, at := c.balanced(1000)
		witness := c.forwarders[2]
		c.addApp(at, f, habits{distance: ms, closes: true, resendsMax: 1}).begin(at.sell("once"))
		c.wait(10 * ms)
		witness.kill()
		f.kill()
		c.auditShops()
	})
}

// B2010. Every node is killed at any moment, with its replicas, and the clients resend at addresses that have only just started.
func TestWritesRunOnceWhenAllNodesAreKilled(t *testing.T) {
	t.Parallel()
	scenarios(t, max(20, *seeds/50), slowDisks, func(c stage) {
		_, at := c.balanced(oneOf(c.dice, 2, 1000))
		c.troubledUntil = time.Hour
		old := c.forwarders
		for range 8 {
			c.addApp(at, oneOf(c.dice, old...), habits{
				distance: ms, volleyMax: oneOf(c.dice, 1, 1, 3, 100), pause: 50 * ms, alike: c.chance(0.3),
				closes: true, resendsMax: 1, resendsAfter: oneOf(c.dice, 0, 3*sec, 10*sec), resendsAnswered: c.chance(0.5),
			}).think()
		}
		c.wait(c.upTo(3 * sec))
		c.await("a write", func() bool {
			return slices.ContainsFunc(old[0].conns, func(c *plainConn) bool { return len(c.taken) > 0 })
		})
		for range old {
			f, _ := c.proxy(false)
			f.isPlain = true
		}
		for _, f := range old {
			f.kill()
		}
		each((*machine).kill, c.machines...)
		c.heal()
		c.wait(15 * sec)
		c.auditShops()
		c.expect(c.marks["app timed out"] > 0, "the script is stuck, since nothing was resent")
	})
}

// B2010. The network holds the original back until its copy has run and been settled.
func TestAWriteThatArrivesAfterItsCopy(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{500 * ms, 2 * sec, 10 * sec} {
		scenario(t, three, func(c stage) {
			f, at := c.balanced(1000)
			c.troubledUntil, f.delay = time.Hour, delay
			sale := at.sell("once")
			c.addApp(at, f, habits{distance: ms, closes: true, resendsMax: 1}).begin(sale)
			c.wait(10 * ms)
			f.kill()
			f.delay = 0
			c.wait(delay + sec)
			c.auditShops()
			c.served(sale)
		})
	}
}

func TestEqualWritesAtSeveralHealthyAddressesAllRun(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.proxy(false)
		_, at := c.balanced(1000)
		for i := range 9 {
			c.addApp(at, c.forwarders[i%3], habits{distance: ms, volleyMax: 1 + i, pause: 10 * ms, alike: true}).think()
		}
		c.wait(3 * sec)
		c.auditShops()
		c.served(at.all...)
		c.expect(c.marks["rival vouched"] > 0, "the script is stuck, since no write had a rival")
	})
}

// Every push of Sidekiq's begins with the same write.
func TestEqualWritesOfPatientClientsOutlastAnOutage(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.proxy(false)
		_, at := c.balanced(1000)
		c.troubledUntil = time.Hour
		each((*machine).pause, c.machines...)
		for i := range 9 {
			f := c.forwarders[i%3]
			f.setting = longPatience
			c.addApp(at, f, habits{distance: ms}).begin(at.sell("alike"), at.sell(strconv.Itoa(i)))
		}
		c.wait(40 * sec)
		each((*machine).resume, c.machines...)
		c.auditShops()
		c.served(at.all...)
	})
}

// A write that was answered before the freeze leaves nothing, and one in doubt costs one error at a node, however many warn of it.
func TestAFrozenNodeCostsOneErrorForEachWriteInDoubt(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		f, at := c.balanced(1000)
		c.troubledUntil = time.Hour
		c.addApp(at, f, habits{distance: ms}).begin(at.sell("answered"))
		c.wait(50 * ms)
		c.addApp(at, f, habits{timeout: sec}).begin(at.sell("in doubt"))
		c.wait(µs)
		f.isFrozen = true
		c.wait(2 * sec)
		for _, value := range []string{"answered", "in doubt", "in doubt", "in doubt"} {
			c.addApp(at, c.forwarders[1], habits{distance: ms}).begin(at.sell(value))
			c.wait(sec)
		}
		c.auditShops()
		c.expect(c.marks["app got an error"] == 1, "there were %d errors", c.marks["app got an error"])
	})
}
