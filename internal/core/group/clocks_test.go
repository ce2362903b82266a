package group

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
)

const (
	rightWall  = 10 * hourMillis
	hourMillis = 3_600_000
)

func TestAStoppedNodesClockStillOutvotesTheLeaders(t *testing.T) {
	for _, own := range []int64{rightWall + hourMillis, rightWall - hourMillis} {
		r := newRig(t, false)
		r.walls, r.unlinked[3], r.now = [5]int64{0, own, rightWall, rightWall}, true, r.now+1
		got := r.eval(0).Reply.First().Bytes
		r.expect(string(got) == "36000", "with the leader's clock at %d ms, a script saw %s s", own, got)
	}
}

func TestAnAbsoluteExpiryGoesByTheAgreedTime(t *testing.T) {
	r := newRig(t, false)
	r.walls, r.now = [5]int64{0, rightWall + hourMillis, rightWall, rightWall}, r.now+1
	r.submit(commandtest.Batch("set", "k", "held", "pxat", rightWall+600_000))
	r.Flush()
	r.acknowledge()
	left := r.submit(commandtest.Batch("ttl", "k")).Reply.First().Int
	r.expect(left == 600, "a hold of 600 s has %d left", left)
}

// The age of a request decides who gets a key that several want to borrow.
func TestARequestsAgeGoesByTheAgreedTime(t *testing.T) {
	r := newRig(t, false)
	r.walls, r.now = [5]int64{0, rightWall + 5000, rightWall, rightWall}, r.now+1
	got := r.clocksFor(&Request{Batch: commandtest.Batch("mset", "a", 1, "b", 2)}).Wall
	r.expect(got == rightWall, "it is dated %d ms ahead", got-rightWall)
}

func TestANodeThatNeverHeardAVoterIsNotMisledByOneSlowClock(t *testing.T) {
	r := newRig(t, false)
	for _, third := range []int64{0, rightWall} {
		r.walls, r.now = [5]int64{0, rightWall, rightWall - hourMillis, third}, r.now+1
		plain := r.send("set k held ex 600")
		r.settle()
		dated := []*Request{r.eval(0)}
		for _, line := range []string{"expiretime k", "expireat k 36600", "set k held exat 36600", "xpending {k}log readers"} {
			dated = append(dated, r.send(line))
		}
		r.settle()
		r.got(plain, "OK")
		for i, req := range dated {
			said := req.Reply.First().Bytes
			r.expect(bytes.HasPrefix(said, []byte("ERR this needs the time")) == (third == 0), "with the third clock at %d, request %d got %q", third, i, said)
		}
		r.expect(new(r.Status()).Condition().DisputesTime == (third == 0), "with the third clock at %d, its condition is wrong", third)
	}
}

// micros returns the TIME of a transaction that runs with the voters' clocks so far ahead of the right one.
func (r *rig) micros(ahead ...int64) int64 {
	for i, millis := range ahead {
		r.walls[1+i] = rightWall + millis
	}
	r.now++
	req := r.submit(batchOf("time; incr k"))
	r.settle()
	r.ended(Done, req)
	items := req.Reply.Cursor()
	items.Next()
	items.Next()
	seconds, _ := strconv.ParseInt(string(items.Next().Bytes), 10, 64)
	micros, _ := strconv.ParseInt(string(items.Next().Bytes), 10, 64)
	return seconds*1e6 + micros
}

func TestTheAgreedTimeDoesNotJumpAsALeadersClockDrifts(t *testing.T) {
	r, last := newRig(t, false), int64(rightWall)
	for ahead := int64(-1000); ahead <= 1000; ahead++ {
		r.walls = [5]int64{0, rightWall + ahead, rightWall, rightWall}
		got := r.AgreedWall()
		r.expect(max(got-last, last-got) <= 1, "at %d ms ahead, it moved by %d", ahead, got-last)
		r.expect(max(got-rightWall, rightWall-got) <= wallSlackMillis, "at %d ms ahead, it is off by %d", ahead, got-rightWall)
		last = got
	}
}

func TestTimeDoesNotGoBackWhenALeadersClockIsOutvoted(t *testing.T) {
	r, last := newRig(t, false), int64(0)
	for _, ahead := range []int64{250, 251, 5000, -250, 250, -250} {
		got := r.micros(ahead, 0, 0)
		r.expect(got > last, "at %d ms ahead, it went back by %d µs", ahead, last-got)
		last = got
	}
}

func TestANewLeadersTimeIsLaterThanTheLastOnes(t *testing.T) {
	for _, ahead := range []int64{0, 20, 250, 400, 5000} {
		earlier, r := newRig(t, false).micros(ahead, 0, 0), newRig(t, false)
		r.micros(0, ahead, 0)
		r.elect()
		r.acknowledge()
		step := r.micros() - earlier
		r.expect(0 < step && step <= 1000, "after a leader that was %d ms ahead, it moved by %d µs", ahead, step)
	}
}

// B1363.
func TestALeadersClockThatIsALittleAheadEndsNoHoldEarly(t *testing.T) {
	r := newRig(t, false)
	r.walls, r.now = [5]int64{0, rightWall + 200, rightWall, rightWall}, r.now+1
	r.submit(commandtest.Batch("set", "k", "held", "pxat", rightWall+1000))
	r.Flush()
	r.acknowledge()
	left := r.submit(commandtest.Batch("pttl", "k")).Reply.First().Int
	r.expect(left >= 999, "the hold ends %d ms early", 1000-left)
}

// B1471.
func TestAnAbsoluteExpiryReadsBackThoughTheOtherClocksSeemToWaver(t *testing.T) {
	for ahead := int64(-60); ahead <= 60; ahead++ {
		r := newRig(t, false)
		r.walls, r.now = [5]int64{0, rightWall + ahead, rightWall - 1, rightWall - 1}, r.now+1
		r.submit(commandtest.Batch("set", "k", "held", "pxat", rightWall+1000))
		r.settle()
		r.walls, r.now = [5]int64{0, rightWall + ahead, rightWall + 1, rightWall + 1}, r.now+1
		off := r.submit(commandtest.Batch("pexpiretime", "k")).Reply.First().Int - (rightWall + 1000)
		r.expect(off == 0, "with the leader's clock %d ms ahead, it has moved by %d", ahead, off)
	}
}

// B1385. Its refusal would blame the client's clock, and be confirmed as soon as its peers were back.
func TestALeaderThatKnowsNoRightClockTurnsATokenAway(t *testing.T) {
	r := newRig(t, false)
	r.walls, r.unlinked[2], r.unlinked[3], r.now = [5]int64{0, rightWall - hourMillis}, true, true, r.now+1
	batch := commandtest.Batch("set", "k", "v")
	batch.Token = command.StandInToken(rightWall, 1, 1)
	req := r.submit(batch)
	r.Flush()
	r.expect(req.Outcome == Unavailable, "its outcome is %v, with %v", req.Outcome, req.Reply.Err)
}
