package group

import (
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
		for _, line := range []string{"expiretime k", "expireat k 36600", "set k held exat 36600", "xadd {k}log * a b"} {
			dated = append(dated, r.send(line))
		}
		r.settle()
		r.got(plain, "OK")
		for i, req := range dated {
			r.expect((req.Reply.Err == command.TimeDisputed) == (third == 0), "with the third clock at %d, request %d got %v", third, i, req.Reply.Err)
		}
	}
}
