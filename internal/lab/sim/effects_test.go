package sim

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
)

// Ways in which a leader's uncommitted effects could leak into a reply.

var appends = kind(consensus.Append)

func seats(names ...string) history.Op {
	return history.Op{Kind: history.Get, Keys: holding("", 0, names...).Keys}
}

func releasing(holder, seat string) history.Op {
	return history.Op{Kind: history.Del, Keys: seats(seat).Keys, If: history.IfEquals, Expect: holder}
}

// soon sends a call, and gives a healthy group the time to answer it.
func (c stage) soon(m *machine, op history.Op) *call {
	call := c.begin(m, op)
	c.wait(10 * ms)
	return call
}

// replace cuts n1 off, with all that has been held back, and returns the next leader.
func (c stage) replace() *machine {
	c.split(c.n1)
	c.take()
	c.release()
	return c.elected(c.n2, c.n3)
}

func TestARefusalSeesAHoldThatIsThenLost(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, group.Deadline - 400*ms} { // the second outlasts the hold's request
		scenario(t, three, func(c stage) {
			c.link(c.n2, c.n3).cut = true // or n1 would give way to them
			c.hold(appends)
			c.soon(c.n1, holding("ann", time.Minute, "a"))
			c.wait(500 * ms)
			c.soon(c.n1, holding("bob", time.Minute, "a"))
			c.soon(c.n1, setting("an entry that follows"))
			c.wait(wait)
			c.link(c.n2, c.n3).cut = false
			leader := c.replace()
			c.set(leader, "another in its place")
			c.reconnect()
			c.wait(300 * ms)
			c.do(leader, seats("a"))
		})
	}
}

func TestLateAcknowledgementsCommitAHoldThatIsGone(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.hold(kind(consensus.AppendReply))
		c.soon(c.n1, holding("ann", time.Minute, "a"))
		acknowledge := c.take()
		c.n1.pause()
		c.hold(pattern(func(*consensus.Message) bool { return true }).to(c.n1))
		c.do(c.elected(c.n2, c.n3), releasing("ann", "a"))
		c.n1.resume()
		c.soon(c.n1, holding("bob", time.Minute, "a"))
		acknowledge()
		c.wait(10 * ms)
	})
}

// expiring returns once a party's hold has ended by n1's clock, and by no entry.
func (c stage) expiring(seats ...string) {
	c.do(c.n1, holding("ann", 200*ms, seats...))
	c.hold(kind(consensus.AppendReply))
	c.wait(150 * ms)
	c.soon(c.n1, setting("while this is in flight, time alone makes no entry"))
	c.wait(50 * ms)
}

func TestARefusalMeetsAnExpiryThatIsNotCommitted(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.expiring("a")
		acknowledge := c.take()
		c.hold(appends)
		c.soon(c.n1, releasing("ann", "a"))
		acknowledge()
		c.wait(5 * ms)
		c.do(c.replace(), seats("a"))
	})
}

func TestAReadMeetsAPartyThatHasExpiredOnlyForTheLeader(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.expiring("a", "b")
		c.soon(c.n1, holding("bob", time.Minute, "a"))
		c.soon(c.n1, seats("a", "b"))
	})
}

func TestALeaderIsDeposedAndElectedAgain(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.hold(appends)
		c.soon(c.n1, holding("ann", time.Minute, "a"))
		c.replace()
		c.reconnect()
		c.move(c.n1, c.n2, c.n3)
		c.do(c.elected(c.n1), holding("bob", time.Minute, "a"))
	})
}

func TestAWriteIsCommittedWhileAnotherToItsKeyIsNot(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.hold(appends)
		c.soon(c.n1, counting)
		first := c.take()
		c.soon(c.n1, counting)
		first()
		c.wait(10 * ms)
		c.soon(c.n1, counting)
	})
}

func TestAResendMeetsItsUncommittedRecord(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		scenario(t, three, func(c stage) {
			c.hold(appends)
			once := c.newCall(0, counting, true)
			once.patience = 20 * ms
			once.retry = func(*attempt) *machine {
				once.patience, once.retry = 5*sec, nil
				return c.n1
			}
			c.try(c.n1, once)
			if c.wait(50 * ms); lost {
				c.do(c.replace(), counting)
			}
		})
	}
}

func TestACopyOfARefusedWriteFindsTheSeatFree(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.do(c.n1, holding("ann", time.Minute, "a"))
		refused := c.newCall(0, holding("bob", time.Minute, "a"), true)
		c.try(c.n1, refused)
		c.end(refused)
		c.do(c.n1, releasing("ann", "a"))
		c.resend(refused, c.n1)
	})
}

func TestAFirstAttemptComesAfterItsResendWasRefused(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.do(c.n1, holding("ann", time.Minute, "a"))
		refused := c.newCall(0, holding("bob", time.Minute, "a"), true)
		refused.markFirst()
		refused.doubtful = true // the first is on its way
		c.try(c.n1, refused)
		c.end(refused)
		c.do(c.n1, releasing("ann", "a"))
		refused.batch.First = true
		c.resend(refused, c.n1)
	})
}

func TestAReadFollowsARefusalOnItsConnection(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.hold(appends)
		c.soon(c.n1, holding("ann", time.Minute, "a"))
		refused, read := c.newCall(0, holding("bob", time.Minute, "a"), false), c.newCall(0, seats("a"), false)
		c.try(c.n1, refused, read)
		c.wait(100 * ms)
		c.release()
		c.expect(c.end(refused).Outcome == history.Refused && c.end(read).Answered(), "the script is stuck")
		c.expect(read.Saw[0].Present, "pipelined calls took effect out of order: the read missed the hold that had refused the write")
	})
}
