package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// balanced starts two plain addresses with the defaults, and returns the first.
func (c stage) balanced(window int) (*forwarder, *shop) {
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
		witness, _ := c.proxy(false)
		witness.isFrozen = true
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
	for length := 20; length < 60; length += 3 {
		scenario(t, slowDisks, func(c stage) {
			f, at := c.balanced(1)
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

// B1840. Of three nodes, the first freezes at any moment. The third is its witness, and its clients resend at the second.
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

// B1841. Of three nodes, the first is killed at any moment. The third is its witness. For many seeds:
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

func TestAWriteWhoseNodeIsKilledWithItsWitnesses(t *testing.T) {
	t.Parallel()
	known.Bug(t, 2010, "runs outnumber calls")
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
