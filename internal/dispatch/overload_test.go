package dispatch

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// A model is one link in steps of a millisecond. Each function gives its value at a step.
type model struct {
	offered  func(ms, backlog int) int
	capacity func(ms int) int
	delay    func(ms int) int // the least that a call takes
	others   func(backlog int) int
}

// Offered, it stops the client's process for the step.
const paused = -1

type outcome struct{ served, refused, lastRefusal, lastWait, worstLateWait int }

func (m model) run(steps int) (o outcome) {
	var l load
	var c Client
	var queue fifo[time.Time]
	lastRound := time.UnixMilli(0)
	for ms, replies := 0, 0; ms < steps; ms++ {
		now, offered := time.UnixMilli(int64(ms)), m.offered(ms, queue.len())
		if offered == paused {
			continue
		}
		for range offered {
			if now = now.Add(1); l.refuses(now, queue.len()) { // no two calls begin at one instant
				o.refused, o.lastRefusal = o.refused+1, ms
			} else {
				queue.push(now)
			}
		}
		for n := m.capacity(ms); n > 0 && queue.len() > 0 && ms-int(queue.all()[0].UnixMilli()) >= m.delay(ms); n-- {
			o.served, o.lastWait, replies = o.served+1, ms-int(queue.pop().UnixMilli()), replies+1
		}
		if ms > steps*4/5 {
			o.worstLateWait = max(o.worstLateWait, o.lastWait)
		}
		if waited, pending := time.Duration(0), queue.len(); ms%10 == 0 {
			if pending > 0 {
				waited = now.Sub(queue.all()[0])
			}
			if m.others != nil {
				pending += m.others(queue.len())
			}
			c.pending.Store(int64(pending))
			c.refused.Store(int64(o.refused))
			l.judge(now, waited, queue.len(), replies, c.unmet(lastRound, now))
			replies, lastRound = 0, now
		}
	}
	return o
}

func always(n int) func(int) int { return func(int) int { return n } }

func between(from, to, then, otherwise int) func(int) int {
	return func(ms int) int {
		if from <= ms && ms < to {
			return then
		}
		return otherwise
	}
}

func openLoop(rate func(int) int) func(int, int) int {
	dice := rand.New(rand.NewPCG(1, 1))
	return func(ms, _ int) int { return dice.IntN(2*rate(ms) + 1) }
}

func TestOverloadIsRefusedAndTheRestServed(t *testing.T) {
	for _, capacity := range []int{4, 200} {
		for _, percent := range []int{125, 200, 1000} {
			for _, delay := range []int{2, 60} {
				m := model{offered: openLoop(between(0, 10_000, capacity*percent/100, capacity/2)), capacity: always(capacity), delay: always(delay)}
				if o := m.run(10_000); o.served < 9500*capacity || o.worstLateWait > min(550, 2*resp.PipelineDepthMax/capacity) {
					t.Errorf("%d%% of %d a ms, %d ms away: %+v", percent, capacity, delay, o)
				}
				if o := m.run(15_000); o.lastRefusal > 10_100 {
					t.Errorf("%d%% of %d a ms, %d ms away, went on being refused: %+v", percent, capacity, delay, o)
				}
			}
		}
	}
}

func TestOverloadIsSeenThoughTheNodeAnswersInFits(t *testing.T) {
	fits := func(ms int) int { return []int{0, 30, 250, 120}[ms/100%4] }
	if o := (model{openLoop(always(200)), fits, always(2), nil}).run(10_000); o.served < 950_000 || o.lastWait > 500 {
		t.Errorf("%+v", o)
	}
}

func TestOverloadIsSeenThoughMostOfItComesInShortSilences(t *testing.T) {
	fits := func(ms int) int { return []int{180, 0}[ms/400%2] }
	for _, steps := range []int{10_000, 30_000} {
		if o := (model{openLoop(always(200)), fits, always(2), nil}).run(steps); o.served < 85*steps || o.worstLateWait > 900 {
			t.Errorf("after %d ms: %+v", steps, o)
		}
	}
}

func TestNothingIsRefusedWheneverAndHoweverMuchANetworkTurnsSlow(t *testing.T) {
	for delay := 450; delay < 800; delay += 10 {
		for at := 1000; at < 1100; at += 10 {
			if o := (model{openLoop(always(10)), always(100), between(0, at, 2, delay), nil}).run(3000); o.refused > 0 {
				t.Errorf("by %d ms, after %d: %+v", delay, at, o)
			}
		}
	}
}

// The patrol sleeps while there are no calls.
func TestALimitLapsesUnjudged(t *testing.T) {
	now := time.Now()
	if l := (load{until: now.Add(limitLasts)}); !l.refuses(now, 1) || l.refuses(now.Add(2*limitLasts), 1) {
		t.Error("a limit does not hold, or holds for ever")
	}
}

func TestNothingButOverloadIsRefused(t *testing.T) {
	const deep = 300_000
	dice := rand.New(rand.NewPCG(1, 1))
	steady := func() func(int, int) int { return openLoop(always(30)) }
	for name, m := range map[string]model{
		"a network that turns slow":     {steady(), always(100), between(1000, 9000, 1500, 2), nil},
		"the same, hardly used":         {openLoop(func(ms int) int { return 1 - min(1, ms%20) }), always(100), always(1500), nil},
		"one that slows gradually":      {steady(), always(100), func(ms int) int { return min(ms/2, 450) }, nil},
		"an election":                   {steady(), between(1000, 3000, 0, 40), always(2), nil},
		"one election after another":    {steady(), between(1000, 3000, 1, 40), always(2), nil},
		"a short rush":                  {openLoop(between(1000, 1400, 200, 30)), always(100), always(2), nil},
		"a burst, and then another":     {func(ms, _ int) int { return between(0, 1, deep, 0)(ms%1000 + ms/2000) }, always(100), always(2), nil},
		"a client that was paused":      {func(ms, _ int) int { return between(1050, 4050, paused, between(4050, 5050, 120, 30)(ms))(ms) }, always(40), always(2), nil},
		"a deep pipeline":               {func(_, backlog int) int { return min(2000, deep-backlog) }, always(100), always(2), nil},
		"one that fills more slowly":    {func(_, backlog int) int { return min(1000, deep-backlog) }, always(100), always(2), nil},
		"one that deepens a little":     {func(ms, backlog int) int { return min(1000, deep+ms-backlog) }, always(100), always(2), nil},
		"a few callers who join slowly": {func(ms, backlog int) int { return min(1+ms/200, 16) - backlog }, func(ms int) int { return 1 - min(1, ms%100) }, always(2), nil},
		"one batch after another":       {func(_, backlog int) int { return deep * (1 - min(1, backlog)) }, always(100), always(2), nil},
		"a deep pipeline whose calls gather at the slowest node": {
			func(_, backlog int) int { return min(200, deep-backlog) }, always(100), always(2), func(backlog int) int { return deep - backlog },
		},
		"the same, from callers who are short of CPU": {
			func(_, backlog int) int { return min(200, deep-backlog) }, always(100), always(2), func(backlog int) int { return max(0, deep-backlog-dice.IntN(deep/4)) },
		},
	} {
		if o := m.run(10_000); o.refused > 0 {
			t.Errorf("%s: %+v", name, o)
		}
	}
}

func TestACallThatIsRefusedEndsAtOnceAndIsNeverSent(t *testing.T) {
	f := startFake(t, 1, func(int, string) string { time.Sleep(time.Millisecond); return "+OK" })
	c := f.dial(t, Options{Timeout: time.Minute})
	var done, refused atomic.Int64
	var all sync.WaitGroup
	for start := time.Now(); refused.Load() == 0; time.Sleep(time.Millisecond) {
		if time.Since(start) > 20*time.Second {
			t.Fatal("three times the capacity is not refused")
		}
		for range 3 {
			all.Add(1)
			c.Go(&Call{Command: write, Finished: func(call *Call) {
				defer all.Done()
				if call.Outcome == Done {
					done.Add(1)
				} else if refused.Add(1); call.Outcome != NotDone || call.Attempts > 0 || !errors.Is(call.Err, ErrOverloaded) {
					t.Errorf("a call ended as %+v", call.Result)
				}
			}})
		}
	}
	if all.Wait(); len(f.commands()) != int(done.Load()) {
		t.Errorf("%d were done, of %d that the node saw", done.Load(), len(f.commands()))
	}
}

// At its onset this looks like overload. But a limit does not shorten the wait.
func TestALimitEndsOnANetworkThatHasSlowedGradually(t *testing.T) {
	for _, delay := range []int{700, 800, 1500} {
		for _, rate := range []int{1, 3, 30} {
			m := model{openLoop(always(rate)), always(100), func(ms int) int { return min(ms/4, delay) }, nil}
			if o := m.run(20_000); o.lastRefusal > 4*delay+3000 {
				t.Errorf("%d a ms, %d ms away: %+v", rate, delay, o)
			}
		}
	}
}

func TestALimitEndsOnceTheNodeHasCaughtUp(t *testing.T) {
	rush := openLoop(always(400))
	batches := func(ms, backlog int) int {
		if ms < 3000 {
			return rush(ms, backlog)
		}
		return 20_000 * (1 - min(1, ms%400))
	}
	if o := (model{batches, always(200), always(2), nil}).run(10_000); o.refused == 0 || o.lastRefusal > 3500 {
		t.Errorf("a node that is idle for three quarters of the time: %+v", o)
	}
}

// Each batch meets a limit that follows from what the last was allowed, and the steady calls never leave the link empty.
func TestALimitEndsThoughTheLinkIsNeverIdle(t *testing.T) {
	for _, period := range []int{400, 1000, 1900} {
		for _, delay := range []int{2, 20, 60} {
			steady := openLoop(between(0, 3000, 400, 10))
			batches := func(ms, backlog int) int { return steady(ms, backlog) + 20_000*(1-min(1, ms%period)) }
			if o := (model{batches, always(200), always(delay), nil}).run(10_000); o.refused == 0 || o.lastRefusal > 3500 {
				t.Errorf("a batch every %d ms, %d ms away: %+v", period, delay, o)
			}
		}
	}
}

func TestWhatEndsALimit(t *testing.T) {
	const ms = time.Millisecond
	for name, tc := range map[string]struct {
		emptyAgo, refusedAgo, waited time.Duration
		backlog                      int
		ends                         bool
	}{
		"the link is idle":                {time.Second, ms, 0, 0, true},
		"a full queue was worked off":     {time.Second, 200 * ms, 10 * ms, 10, true},
		"a lone call is slow":             {1010 * ms, ms, 1010 * ms, 1000, true},
		"one is a little less slow":       {990 * ms, ms, 990 * ms, 1000, false},
		"the queue is still half full":    {time.Second, 200 * ms, 200 * ms, 200, false},
		"the link has only run empty":     {150 * ms, 200 * ms, 10 * ms, 10, false},
		"the node has answered in a rush": {time.Second, 10 * ms, 10 * ms, 10, false},
	} {
		now := time.Now()
		l := load{at: now, rate: 1000, emptyAt: now.Add(-tc.emptyAgo), until: now.Add(limitLasts - tc.refusedAgo)}
		replies := 1
		if tc.waited == tc.emptyAgo {
			replies = 0 // the oldest call is the lone one
		}
		if l.judge(now, tc.waited, tc.backlog, replies, 0); l.until.IsZero() != tc.ends {
			t.Errorf("%s: %+v", name, l)
		}
	}
}

// Refused within Go, it would be called again and again from the reader, which would never read the replies that end the refusals.
func TestFinishedMayStartACallThatIsRefused(t *testing.T) {
	const depth, total = 4, 5000
	f := startFake(t, 1, inTurn("+OK"))
	c := f.dial(t, Options{Timeout: time.Minute})
	var begun, deepest atomic.Int64
	var all sync.WaitGroup
	l := c.routes.leader(0).link(0)
	again := func(call *Call) {
		if frames := int64(runtime.Callers(0, make([]uintptr, 1000))); frames > deepest.Load() {
			deepest.Store(frames)
		}
		n := begun.Add(1)
		if n == 100 {
			l.mu.Lock()
			l.load.until, l.load.emptyAt = time.Now().Add(queueMax), time.Time{}
			l.mu.Unlock()
		}
		if n > total || deepest.Load() == 1000 {
			all.Done()
			return
		}
		c.Go(call)
	}
	for range depth {
		all.Add(1)
		c.Go(&Call{Command: write, Finished: again})
	}
	if all.Wait(); deepest.Load() == 1000 || c.refused.Load() == 0 {
		t.Errorf("the stack grew to %d frames, in %d refusals", deepest.Load(), c.refused.Load())
	}
}

func TestAnUnevenNodeIsNotTakenForADistantOne(t *testing.T) {
	uneven := func(ms int) int { return []int{8, 4, 4, 4}[ms/100%4] }
	for steps := 6000; steps < 20_000; steps += 500 {
		if o := (model{openLoop(always(15)), uneven, always(2), nil}).run(steps); o.lastWait > 900 || o.served < steps*49/10 {
			t.Fatalf("after %d ms: %+v", steps, o)
		}
	}
}

func TestAnOverloadedLinkTakesARetry(t *testing.T) {
	var l atomic.Pointer[link]
	answers := inTurn("-UNCERTAIN", "+OK")
	c := startFake(t, 1, func(node int, command string) string {
		l := l.Load()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.load.until, l.load.emptyAt = time.Now().Add(time.Hour), time.Time{}
		return answers(node, command)
	}).dial(t, Options{})
	l.Store(c.routes.leader(0).link(0))
	if r := c.do(t.Context(), write); r.Outcome != Done || r.Attempts != 2 {
		t.Errorf("a write in doubt ended as %+v", r)
	}
}

func TestOverloadIsStillRefusedWhenCapacityCollapses(t *testing.T) {
	for _, left := range []int{50, 20, 5} {
		m := model{openLoop(always(200)), between(0, 4000, 100, left), always(2), nil}
		if o := m.run(15_000); o.worstLateWait > 550 || o.served < (4000*100+11_000*left)*95/100 {
			t.Errorf("from 100 a ms to %d: %+v", left, o)
		}
	}
}

func TestOverloadIsRefusedFromFarAway(t *testing.T) {
	for _, capacity := range []int{4, 200} {
		for _, delay := range []int{200, 350, 700} {
			m := model{openLoop(always(2 * capacity)), always(capacity), always(delay), nil}
			if o := m.run(20_000); o.served < 16_000*capacity || o.worstLateWait > delay+550 {
				t.Errorf("%d a ms, %d ms away: %+v", capacity, delay, o)
			}
		}
	}
}

// The load halves as the network slows, so from then on nothing need be refused.
func TestALimitEndsOnANetworkThatSlowsUnderIt(t *testing.T) {
	for _, capacity := range []int{4, 100} {
		for delay := 100; delay <= 800; delay += 50 {
			m := model{openLoop(between(0, 4000, 2*capacity, capacity/2)), always(capacity), between(0, 4000, 2, delay), nil}
			if o := m.run(20_000); o.lastRefusal > 15_000 {
				t.Errorf("%d a ms, %d ms away: %+v", capacity, delay, o)
			}
		}
	}
}

func TestOverloadIsSeenAsSoonWhateverCameBefore(t *testing.T) {
	rush := func(before func(int) int) func(int, int) int {
		return func(ms, _ int) int { return between(0, 8000, before(ms), 200)(ms) }
	}
	for name, m := range map[string]model{
		"a bulk load":    {rush(between(0, 1, 500_000, 0)), always(100), always(2), nil},
		"a slow network": {rush(always(30)), always(100), between(0, 4000, 1500, 2), nil},
	} {
		if o := m.run(9300); o.refused == 0 {
			t.Errorf("after %s: %+v", name, o)
		}
	}
}

func TestNothingIsRefusedOnANetworkThatDeliversInClumps(t *testing.T) {
	for _, delay := range []int{400, 800, 1500} {
		for _, every := range []int{50, 150, 450} {
			clumps := func(ms int) int { return between(0, 10, 3000, between(0, 3000, 3000, 0)(ms))(ms % every) }
			if o := (model{openLoop(always(30)), clumps, between(0, 3000, 2, delay), nil}).run(10_000); o.refused > 0 {
				t.Errorf("%d ms away, a clump every %d: %+v", delay, every, o)
			}
		}
	}
}

// The node has time to spare, and makes up for each silence before the next.
func TestShortSilencesDoNotAddUpOnASlowNetwork(t *testing.T) {
	fits := func(ms int) int { return between(0, 1000, 5, 0)(ms % 1450) }
	for _, delay := range []int{700, 800, 1100} {
		if o := (model{openLoop(always(2)), fits, between(0, 4000, 100, delay), nil}).run(30_000); o.refused > 0 {
			t.Errorf("%d ms away: %+v", delay, o)
		}
	}
}

// The node could serve nearly twice the load, silences and all.
func TestNothingIsRefusedWhenTheNetworkSlowsAfterAShortSilence(t *testing.T) {
	fits := func(ms int) int { return between(0, 1000, 5, 0)(ms % 1400) }
	if o := (model{openLoop(always(2)), fits, between(0, 4300, 100, 600), nil}).run(15_000); o.refused > 0 {
		t.Errorf("%d calls were refused with no overload: %+v", o.refused, o)
	}
}

func TestNothingIsRefusedHoweverSilencesAndSlowingMeet(t *testing.T) {
	for _, silence := range []int{300, 400, 450, 510} {
		fits := func(ms int) int { return between(0, 1000, 5, 0)(ms % (1000 + silence)) }
		for delay := 500; delay <= 1500; delay += 200 {
			for after := -200; after <= 400; after += 100 {
				if o := (model{openLoop(always(2)), fits, between(0, 2*(1000+silence)+after, 100, delay), nil}).run(8000); o.refused > 0 {
					t.Errorf("%d ms away, from %d after a silence of %d: %+v", delay, after, silence, o)
				}
			}
		}
	}
}

func TestNothingIsRefusedInTwoElectionsRunning(t *testing.T) {
	for _, start := range []int{300, 3000, 3050} {
		for _, length := range []int{700, 1000, 2000} {
			second := start + length + 200
			capacity := func(ms int) int {
				return between(start, start+length, 0, between(second, second+length, 0, 60)(ms))(ms)
			}
			if o := (model{openLoop(always(30)), capacity, always(300), nil}).run(12_000); o.refused > 0 {
				t.Errorf("of %d ms each, from %d: %+v", length, start, o)
			}
		}
	}
}

// In an election, each request is held until its deadline. So replies come at a steady pace, and the callers outrun it.
func TestRepliesThatTellOfAnElectionAreNoOverload(t *testing.T) {
	f := startFake(t, 1, func(int, string) string { time.Sleep(time.Millisecond); return "-CLUSTERDOWN x" })
	c := f.dial(t, Options{Timeout: time.Minute})
	for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(time.Millisecond) {
		for range 3 {
			c.Go(&Call{Command: write})
		}
	}
	if n := c.refused.Load(); n > 0 {
		t.Errorf("%d calls were refused", n)
	}
}

// One interval's growth alone can be more than a second's work (B580).
func TestAnElectionIsNoOverloadHoweverFarCallersOutrunIt(t *testing.T) {
	for times := 2; times < 2*excessFactor; times++ {
		var l load
		for ms := 10; ms < 5000; ms += 10 {
			backlog := ms * (times - 1)
			l.noteElection()
			l.judge(time.UnixMilli(int64(ms)), time.Duration(ms-ms/times)*time.Millisecond, backlog, 10, backlog)
		}
		if !l.until.IsZero() {
			t.Errorf("callers at %d times the pace of the replies were limited", times)
		}
	}
}
