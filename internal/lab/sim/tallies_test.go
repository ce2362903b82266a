package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// B2220. The start of the pipeline was answered before the rest was sent.
func TestAPipelineInPiecesWhoseNodeIsKilled(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		f, at := c.balanced(1000)
		volley := at.sellMany(8)
		c.addApp(at, f, habits{distance: ms, pieceMax: 1, pieceGap: 100 * ms, timeout: sec, closes: true, resendsMax: 1, resendsAnswered: true}).begin(volley...)
		c.await("the first answers", func() bool { return volley[3].answer != nil })
		f.kill()
		c.wait(5 * sec)
		c.auditShops()
	})
}

// B2220. The same at any moment, with equal writes too, and at a node that freezes.
func TestPipelinesInPiecesRunOnceWhenTheirNodeStops(t *testing.T) {
	t.Parallel()
	scenarios(t, max(20, *seeds/50), three, func(c stage) {
		c.proxy(false)
		f, at := c.balanced(1000)
		c.troubledUntil = time.Hour
		for range 6 {
			c.addApp(at, f, habits{
				distance: ms, volleyMax: oneOf(c.dice, 1, 3, 30), pieceMax: oneOf(c.dice, 1, 2), pieceGap: oneOf(c.dice, 20*ms, 200*ms), pause: 500 * ms,
				alike: c.chance(0.3), timeout: 2 * sec, closes: true, resendsMax: 1, resendsAnswered: true, roams: true,
			}).think()
		}
		if c.wait(c.upTo(3 * sec)); c.chance(0.5) {
			f.kill()
		}
		f.isFrozen = true
		c.wait(10 * sec)
		c.auditShops()
	})
}

// A dead node's last answered calls may have been pieces. That delays a caller who waits for each reply, but only for a while, and refuses none.
func TestAnsweredCallsOfADeadNodeCostALoneCallerNoError(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		f, at := c.balanced(1000)
		call := func(a *app) (took time.Duration) {
			began := c.now
			a.begin(at.sell("alike"))
			c.await("its answer", func() bool { return len(a.volley) == 0 })
			return c.now - began
		}
		first, second := c.addApp(at, f, habits{distance: ms}), c.addApp(at, c.forwarders[1], habits{distance: ms})
		for range 40 {
			call(first)
		}
		c.wait(100 * ms)
		f.kill()
		c.expect(call(second) >= 250*ms, "the script is stuck, since no piece was open")
		for until := c.now + 12*sec; c.now < until; {
			call(second)
		}
		c.expect(call(second) < 100*ms, "the pieces of a dead node have not expired")
		c.auditShops()
		c.served(at.all...)
	})
}

// B2220. The copy comes to an address that has only just started, and so has had no warning.
func TestAVeryLongPipelineWhoseNodesAreAllKilled(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		f, at := c.balanced(1000)
		c.troubledUntil = time.Hour
		volley := at.sellMany(140_000)
		c.addApp(at, f, habits{distance: ms, closes: true, resendsMax: 1, resendsAnswered: true}).begin(volley...)
		c.await("most answers", func() bool { return volley[135_000].answer != nil })
		fresh, _ := c.proxy(false)
		fresh.isPlain, fresh.window = true, 1000
		c.forwarders[1].kill()
		f.kill()
		c.auditShops()
		c.expect(c.marks["app timed out"] > 0, "the script is stuck, since nothing was resent")
	})
}

// B2220. The forwarder is well, but neither its replies nor the end of the connection get through.
func TestWritesWhoseRepliesAreLostToACut(t *testing.T) {
	t.Parallel()
	scenarios(t, 40, slowDisks, func(c stage) {
		f, at := c.balanced(oneOf(c.dice, 2, 1000))
		c.troubledUntil = time.Hour
		h := roamer
		h.timeout, h.timesVolley, h.resendsAnswered, h.roams = oneOf(c.dice, sec, 3*sec, time.Minute), false, c.chance(0.5), c.chance(0.5)
		f.isPlain = h.roams || c.chance(0.5)
		a, volley := c.addApp(at, f, h), at.sellMany(oneOf(c.dice, 1, 1, 8))
		a.begin(volley...)
		c.wait(10 * ms)
		if last := len(volley) - 1; f.window < last {
			c.await("the first answer", func() bool { return volley[0].answer != nil })
		}
		a.conn.isCut = true
		c.auditShops()
		c.expect(c.marks["app timed out"] > 0, "the script is stuck, since nothing was resent")
	})
}

// B2220. The copy finds the seat taken. That is given back before the original arrives.
func TestAWriteThatArrivesAfterItsCopyChangedNothing(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		f, at := c.balanced(1000)
		seat, other := key(at.tag, "seat"), c.addApp(at, c.forwarders[1], habits{distance: ms})
		call := func(a *app, words ...string) *order {
			o := at.order(words...)
			a.begin(o)
			return o
		}
		answer := func(o *order) int64 {
			c.await("an answer", func() bool { return o.answer != nil })
			c.expect(o.answer.fate == retry.Served, "%v failed", o.words)
			at.all = slices.DeleteFunc(at.all, func(each *order) bool { return each == o }) // The audit knows only pushes and pops.
			return o.answer.items[0].Int
		}
		answer(call(other, "setnx", seat, "bob"))
		c.troubledUntil, f.delay = time.Hour, sec
		hold := call(c.addApp(at, f, habits{distance: ms, closes: true, resendsMax: 1}), "setnx", seat, "ann")
		c.wait(10 * ms)
		f.kill()
		c.expect(answer(hold) == 0, "the script is stuck, since the seat was free")
		answer(call(other, "del", seat))
		c.wait(2 * sec)
		c.expect(answer(call(other, "exists", seat)) == 0, "a write took effect after its client was told that it had none")
	})
}

// B2363. The node is told to stop, and closes the connection, before it can tell that its reply is lost.
func TestAWriteWhoseReplyIsLostAsItsNodeStops(t *testing.T) {
	t.Parallel()
	scenario(t, slowDisks, func(c stage) {
		f, at := c.balanced(1000)
		c.troubledUntil = time.Hour
		a := c.addApp(at, f, roamer)
		a.begin(at.sell("once"))
		c.wait(10 * ms)
		a.conn.isCut = true
		c.wait(400 * ms)
		a.conn.far.rule.Leave(c.now)
		c.wait(200 * ms)
		f.isFrozen, f.isDead = true, true
		c.auditShops()
	})
}

// The write itself is held up by a cut. Its client's kernel goes on sending it after the client has closed, and has resent it elsewhere.
func TestAWriteThatReachesItsNodeLongAfterItsCopy(t *testing.T) {
	t.Parallel()
	known.Bug(t, 2362, "runs outnumber calls")
	scenario(t, three, func(c stage) {
		f, at := c.balanced(1000)
		c.troubledUntil = time.Hour
		a := c.addApp(at, f, roamer)
		a.distance = 6 * sec
		a.begin(at.sell("once"))
		a.distance = ms
		a.closes = false // Its end is stuck behind the write.
		c.wait(7 * sec)
		c.auditShops()
	})
}

// B3026. A worker has had the reply to its write, and leaves while it blocks. Only a copy of its whole pipeline is refused, at any address.
func TestAWorkerThatLeavesWhileItBlocksCostsALoneCallerNoError(t *testing.T) {
	t.Parallel()
	for run := range 4 {
		scenario(t, three, func(c stage) {
			f, at := c.balanced(1000)
			worker := c.addApp(at, f, habits{distance: ms, closes: true, resendsMax: run % 2, resendsAfter: 3 * sec, resendsAnswered: true, roams: true})
			worker.begin(at.sell("alike"), at.pop(10*sec))
			c.wait(sec)
			worker.timeOut(worker.conn)
			c.wait(200 * ms)
			honest := at.sell("alike")
			c.addApp(at, c.forwarders[run/2], habits{distance: ms}).begin(honest)
			c.auditShops()
			c.served(honest)
		})
	}
}

// B3240. The leader runs such a batch again, one request at a time.
func TestAPipelineThatWakesAWorkerRunsOnce(t *testing.T) {
	t.Parallel()
	scenario(t, slowDisks, func(c stage) {
		f, at := c.balanced(1000)
		c.troubledUntil = time.Hour
		c.addApp(at, c.forwarders[1], habits{distance: ms}).begin(at.pop(10 * sec))
		c.wait(sec)
		c.addApp(at, f, habits{distance: ms, closes: true, resendsMax: 1, resendsAfter: sec, resendsAnswered: true}).begin(at.sell("once"), at.enqueue("job"))
		c.wait(10 * ms)
		f.kill()
		c.auditShops()
		c.expect(c.marks["copy refused"] == 1, "the script is stuck, since nothing was resent")
	})
}
