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

// B1028. The writes run, but their replies are lost.
func TestAPlainAddressAnswersBeforeOneSecond(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		f, at := c.balanced(1000)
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

// The first node is cut off before it has warned the other, but after a success that has put its error off.
func TestAPipelineWhoseNodeIsCutOffEarly(t *testing.T) {
	t.Parallel()
	known.Bug(t, 1840, "runs outnumber calls")
	scenario(t, slowDisks, func(c stage) {
		f, at := c.balanced(1)
		c.troubledUntil = time.Hour
		c.addApp(at, f, roamer).begin(at.sellMany(100)...)
		c.wait(400 * ms)
		f.cut = cut{c.now, c.now + time.Minute, true, true}
		c.auditShops()
	})
}
