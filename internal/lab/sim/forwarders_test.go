package sim

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// TestForwarderSeeds draws forwarders, their clients and mild faults from each seed, so that every error can be judged. For many:
//
//	go test ./internal/lab/sim -run TestForwarderSeeds -timeout 0 -seeds 100000
func TestForwarderSeeds(t *testing.T) {
	t.Parallel()
	marks := []string{
		"forwarded write sent again", "forwarded wait tried again", "reply outlived its retry record", "token voided",
		"app timed out", "reply came after its timeout", "write put off", "copy refused", "app got an error", "worker got a job",
	}
	counts := make([]atomic.Int64, len(marks))
	for n := range max(1, *seeds/10) {
		t.Run(fmt.Sprint(*first+n), func(t *testing.T) {
			t.Parallel()
			d := newDice(*first + n)
			set := with(three.seeded(*first+n), func(s *settings) { s.hop, s.sync = oneOf(d, 100*µs, ms, 15*ms), oneOf(d, 300*µs, 30*ms) })
			scenario(t, set, func(c stage) {
				if set.seed%2 == 0 { // The other seeds stand for a cluster whose upgrade is unfinished.
					c.finishUpgrade()
				}
				c.mildFaults = true
				c.startForwarders([]int{0}, 200)
				c.wait(c.upTo(10 * sec))
				for range 3 {
					c.troubleForwarders()
				}
				c.auditShops()
				for i, mark := range marks {
					counts[i].Add(int64(c.marks[mark]))
				}
			})
		})
	}
	t.Cleanup(func() {
		for i, mark := range marks {
			if t.Log(counts[i].Load(), mark); counts[i].Load() == 0 && *seeds >= 500 {
				t.Error("that tests too little")
			}
		}
	})
}

// Here the nodes suffer every kind of fault, and the forwarders are cut off as well.
func TestRandomRunsWithForwarders(t *testing.T) {
	t.Parallel()
	playShare(t, 10, []string{"forwarded write sent again", "copy refused", "worker got a job"}, func(s *simulation) {
		groups := []int{0, s.groups - 1}
		if s.chance(0.3) {
			s.startRoaming()
			groups = roamingTags
		}
		s.startForwarders(groups, 10)
		s.every(s.about(8*sec), func() {
			if f := oneOf(s.dice, s.forwarders...); !s.shopsClosed && s.now >= f.cut.until {
				s.cutForwarder(f, s.upTo(oneOf(s.dice, 3*sec, 3*sec, time.Minute)))
			}
		})
	})
}

// proxy starts one with the real constants, and a shop in database 0 or in a numbered one.
func (c stage) proxy(numbered bool) (*forwarder, *shop) {
	c.mildFaults = true
	return c.addForwarder(forwarderSettings{window: 1000, tryLength: 10 * sec, attemptTimeout: 3 * sec}), c.addShop(0, numbered)
}

func (c stage) served(orders ...*order) {
	for _, o := range orders {
		c.expect(o.answer != nil && o.answer.fate == retry.Served, "%v was not served", o.words)
	}
}

// B710.
func TestAClientThatResendsAfterOneSecond(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		f, at := c.proxy(false)
		c.troubledUntil = time.Hour
		each((*machine).pause, c.machines...)
		for range 16 {
			c.addApp(at, f, habits{distance: ms, timeout: sec, closes: true, resendsMax: 1}).begin(at.sell("alike"))
		}
		c.wait(1100 * ms)
		each((*machine).resume, c.machines...)
		c.wait(5 * sec)
		c.auditShops()
		c.expect(c.marks["app timed out"] >= 16, "the script is stuck, since no client timed out")
	})
}

// crossTimeout has pipelines of many lengths time out while they are being served, and checks that each write runs once.
func crossTimeout(t *testing.T, window, buffer int, h habits) {
	h.distance, h.timeout, h.timesVolley, h.closes, h.resendsMax = 20*ms, sec, true, true, 1
	for length := 20; length < 60; length++ {
		scenario(t, with(three, func(s *settings) { s.sync = 30 * ms }), func(c stage) {
			f, at := c.proxy(false)
			f.window, f.buffer = window, buffer
			var volley []*order
			for i := range length * window {
				volley = append(volley, at.sell(strconv.Itoa(i)))
			}
			c.addApp(at, f, h).begin(volley...)
			c.auditShops()
		})
	}
}

// B1730. The forwarder sends the last reply just before the client's timeout, and it arrives just after.
func TestAPipelineWhoseLastReplyCrossesItsTimeout(t *testing.T) {
	t.Parallel()
	crossTimeout(t, 1, 0, habits{resendsAnswered: true})
}

// B1730. The copy begins with a write that has been answered, and goes on to some that have not been taken.
func TestAPipelineThatIsResentFromAReplyThatCrossedItsTimeout(t *testing.T) {
	t.Parallel()
	crossTimeout(t, 2, 0, habits{})
}

func TestAReplyThatCrossesATimeoutBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	known.Bug(t, 1730, "runs outnumber calls")
	crossTimeout(t, 1, 0, habits{resendsAnswered: true, balanced: true})
}

// B1830.
func TestAPipelineWhoseEndIsStuckBehindItsInput(t *testing.T) {
	t.Parallel()
	crossTimeout(t, 1, 4, habits{resendsAnswered: true})
	crossTimeout(t, 2, 4, habits{})
}

// B1788.
func TestAPipelineThatIsSentInPieces(t *testing.T) {
	t.Parallel()
	stallPieces(t, 12)
}

func TestAPipelineOfMorePiecesThanAreRemembered(t *testing.T) {
	t.Parallel()
	known.Bug(t, 1788, "runs outnumber calls")
	stallPieces(t, 60)
}

// stallPieces has so many commands of a pipeline answered while it is being sent, and then stalls the cluster.
func stallPieces(t *testing.T, answered int) {
	scenarios(t, 20, three, func(c stage) {
		f, at := c.proxy(false)
		c.wait(2 * patience.Usual)
		c.troubledUntil = time.Hour
		var volley []*order
		for i := range answered + 8 {
			volley = append(volley, at.sell(strconv.Itoa(i)))
		}
		c.addApp(at, f, habits{distance: ms, pieceMax: 1 + c.rand.IntN(2), pieceGap: 100 * ms, timeout: sec, closes: true, resendsMax: 1, resendsAnswered: true}).begin(volley...)
		c.within(5*sec, ms, func() bool { return volley[answered].answer != nil })
		each((*machine).pause, c.machines...)
		c.within(5*sec, ms, func() bool { return c.marks["app timed out"] > 0 })
		each((*machine).resume, c.machines...)
		c.auditShops()
		c.expect(c.marks["app timed out"] > 0, "the script is stuck, since the client did not time out")
	})
}

// B940.
func TestAPipelineThatIsBeingServedRunsToItsEnd(t *testing.T) {
	t.Parallel()
	scenario(t, with(three, func(s *settings) { s.sync = 30 * ms }), func(c stage) {
		f, at := c.proxy(false)
		f.window = 4
		c.wait(2 * patience.Usual)
		var volley []*order
		for i := range 1000 {
			volley = append(volley, at.sell(strconv.Itoa(i)))
		}
		c.addApp(at, f, habits{distance: ms}).begin(volley...)
		began := c.now
		c.auditShops()
		c.served(volley...)
		c.expect(c.now-began > 3*patience.Usual, "the script is stuck, since the pipeline took only %v", c.now-began)
	})
}

// B711. The group serves another forwarder throughout, and so forgets its retry records.
func TestAJobQueueOutlastsACutOfItsForwarder(t *testing.T) {
	t.Parallel()
	for name, ways := range map[string]cut{"requests": {sends: true, replies: true}, "replies": {replies: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(t, three, func(c stage) {
				f, at := c.proxy(true)
				other, _ := c.proxy(true)
				c.troubledUntil = time.Hour
				pop, sale := at.pop(time.Hour), at.sell("in doubt")
				c.addApp(at, f, habits{distance: ms}).begin(pop)
				c.wait(sec)
				f.cut = cut{c.now, c.now + 10*time.Minute, ways.sends, ways.replies}
				c.addApp(at, f, habits{distance: ms}).begin(sale)
				c.addApp(at, other, habits{distance: ms}).begin(at.enqueue("job"))
				c.addApp(at, other, habits{distance: ms, volleyMax: 1, alike: true, pause: 10 * sec}).think()
				c.wait(10 * time.Minute)
				c.auditShops()
				c.served(pop, sale)
			})
		})
	}
}

// B1482. Five waits end their tries at about the time when one pipeline pushes five items and pops. Other pops are being confirmed.
func TestAPipelineDoesNotPassWaitsBetweenTheirTries(t *testing.T) {
	t.Parallel()
	scenarios(t, 100, with(three, func(s *settings) { s.hop = 10 * ms }), func(c stage) {
		f, at := c.proxy(false)
		f.tryLength = sec
		var pops, volley []*order
		for i := range 5 {
			pops, volley = append(pops, at.pop(2*sec)), append(volley, at.enqueue(strconv.Itoa(i)))
			c.addApp(at, f, habits{distance: ms}).begin(pops[i])
			c.wait(10 * ms)
		}
		c.addApp(at, f, habits{distance: ms}).begin(at.pop(sec + c.upTo(50*ms))) // When this times out, the line is stirred.
		c.wait(900*ms + c.upTo(200*ms))
		late := at.order("lpop", at.jobs())
		c.addApp(at, f, habits{distance: ms}).begin(append(volley, late)...)
		c.auditShops()
		c.served(late)
		c.expect(len(late.answer.items[0].Bytes) == 0, "a later pop passed a wait, and got %s", late.answer.items[0].Bytes)
	})
}

// The leader gives the item to a try whose reply is lost, and then the forwarder sends its waiting clients away.
func TestARecalledPopFetchesItsItem(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		f, at := c.proxy(false)
		other, _ := c.proxy(false)
		pop := at.pop(time.Hour)
		c.addApp(at, f, habits{distance: ms}).begin(pop)
		c.wait(sec)
		f.cut = cut{since: c.now, until: c.now + 5*sec, replies: true}
		c.addApp(at, other, habits{distance: ms}).begin(at.enqueue("job"))
		c.wait(sec)
		f.recall()
		c.auditShops()
		c.served(pop)
	})
}
