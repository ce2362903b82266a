package sim

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// withCopy goes on from where n2 has taken a snapshot from n1, and no round has followed.
func withCopy(t *testing.T, before func(stage), then func(stage)) {
	scenario(t, three, func(c stage) {
		each(func(m *machine) { m.diverged = true }, c.machines...)
		c.compareEvery(1000 * time.Hour)
		c.set(c.n1, "a")
		before(c)
		c.n2.kill()
		c.n2.wipe()
		c.n2.start()
		c.wait(5 * sec)
		c.n2.diverged = true
		then(c)
		each(func(m *machine) { m.stray(kv.Remove, "") }, c.machines...)
	})
}

func spoilLeader(c stage) { c.n1.stray(kv.Put, "x") }

// B3780.
func TestACopyDoesNotOutvoteASoundReplica(t *testing.T) {
	t.Parallel()
	const agrees, disputed = group.Agrees, group.Disputed
	withCopy(t, spoilLeader, func(c stage) {
		c.expect(c.n2.strayValue() == "x", "the script is stuck: the difference has not spread")
		c.n2.kill()
		c.n2.start()
		c.n2.diverged = true
		c.compareEverySecond()
		c.expectVerdicts(disputed, disputed, disputed)

		c.n3.kill() // The two have nobody to disagree with, which proves nothing.
		c.await("a round", func() bool {
			return c.status(c.n1).Compared.Verdict == agrees && c.status(c.n2).Compared.Verdict == agrees
		})
		c.n3.start()
		c.expectVerdicts(disputed, disputed, disputed)
		c.expect(c.n3.strayValue() == "", "the script is stuck: n3 has taken a snapshot too")
	})
}

func TestACopyCountsOnceARoundHasConfirmedIt(t *testing.T) {
	t.Parallel()
	withCopy(t, func(stage) {}, func(c stage) {
		c.wait(time.Minute) // The leader asks for that round without waiting for the period.
		c.n3.stray(kv.Put, "x")
		c.compareEverySecond()
		c.expectVerdicts(group.Agrees, group.Agrees, group.Odd)
	})
}

func TestACopyThatGoesWrongIsNamed(t *testing.T) {
	t.Parallel()
	withCopy(t, func(stage) {}, func(c stage) {
		c.n2.stray(kv.Put, "x")
		c.compareEverySecond()
		c.expectVerdicts(group.Agrees, group.Odd, group.Agrees)
	})
}

func TestACopyDoesNotReopenAFinding(t *testing.T) {
	t.Parallel()
	nameN3 := func(c stage) {
		c.n3.stray(kv.Put, "x")
		c.compareEverySecond()
		c.expectVerdicts(group.Agrees, group.Agrees, group.Odd)
		c.compareEvery(1000 * time.Hour)
	}
	withCopy(t, nameN3, func(c stage) {
		c.compareEverySecond()
		c.expectVerdicts(group.Agrees, group.Agrees, group.Odd)
	})
}

func TestAWrongStateIsNotServedOnceARoundHasSeenIt(t *testing.T) {
	t.Parallel()
	known.Bug(t, 3781, "serves a wrong state")
	withCopy(t, spoilLeader, func(c stage) {
		c.compareEverySecond()
		c.wait(10 * sec)
		c.expect(!c.status(c.n1).Serving && !c.status(c.n2).Serving, "it serves a wrong state")
	})
}
