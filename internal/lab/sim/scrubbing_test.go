package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/wire"
)

func TestRandomRunsWithScrubbing(t *testing.T) {
	t.Parallel()
	playShare(t, 25, []string{
		"replica agrees", "replaced a damaged log", "replaced a damaged snapshot", "replaced a damaged identity", "replaced a damaged starts",
	}, func(s *simulation) {
		oneOf(s.dice, func() {}, s.startFeeds, s.startRoaming, func() { s.startCalling((*simulation).useCollections) })()
		s.startScrubbing()
	})
}

func (c stage) compareEverySecond() { c.compareEvery(sec) }

func (c stage) compareEvery(period time.Duration) {
	next := c.plan.Next()
	next.Settings = placement.Settings{ScrubEvery: period}
	c.publish(next)
	each(func(m *machine) { m.tell(next) }, c.machines...)
}

// stray applies an effect to one replica's state, behind the back of its log.
func (m *machine) stray(kind kv.Kind, value string) {
	m.diverged = true
	effect := wire.AppendBytes(wire.AppendBytes([]byte{byte(kind)}, []byte("stray")), []byte(value))
	m.replica(0).State().Apply(append(effect, 0))
}

func (c stage) expectVerdicts(want ...group.Verdict) {
	c.wait(4 * sec)
	var got []group.Verdict
	for _, m := range c.machines {
		if m.process != nil {
			got = append(got, c.status(m).Compared.Verdict)
		}
	}
	c.expect(fmt.Sprint(got) == fmt.Sprint(want), "the verdicts are wrong: %q, and not %q", got, want)
}

func TestADivergedReplicaIsNamed(t *testing.T) {
	t.Parallel()
	const agrees, odd, disputed = group.Agrees, group.Odd, group.Disputed
	scenario(t, three, func(c stage) {
		c.set(c.n1, "a")
		c.compareEverySecond()
		c.expectVerdicts(agrees, agrees, agrees)
		c.n2.stray(kv.Put, "x")
		c.expectVerdicts(agrees, odd, agrees)
		c.n1.stray(kv.Put, "y")
		c.expectVerdicts(disputed, disputed, disputed)
		c.n2.kill()
		c.n2.start()
		c.expectVerdicts(odd, agrees, agrees)
		c.n3.kill()
		c.expectVerdicts(disputed, disputed)
		c.n1.stray(kv.Remove, "")
		c.expectVerdicts(agrees, agrees)
	})
}

func TestADivergedLeaderGivesWay(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.set(c.n1, "a")
		c.compareEverySecond()
		c.n1.stray(kv.Put, "x")
		c.expectVerdicts(group.Odd, group.Agrees, group.Agrees)
		for range 30 { // The map prefers it, so the others keep offering it the lead.
			c.wait(sec)
			c.expect(!c.status(c.n1).Serving, "it serves a state that is known to be wrong")
			c.expect(c.status(c.n2).Serving || c.status(c.n3).Serving, "no other replica serves")
		}
		c.n1.stray(kv.Remove, "")
		c.expectVerdicts(group.Agrees, group.Agrees, group.Agrees)
	})
}

// B1322. A checkpoint saves the wrong state, and leaves no round in the log for the restart to repeat.
func TestADivergedReplicaIsNotElectedAfterItsRestart(t *testing.T) {
	t.Parallel()
	restartDiverged(t, 5*sec)
	restartDiverged(t, 0) // No leader has had time to tell it again.
}

// withSavedDifference goes on from where n1 has been found to differ, and has saved that state.
func withSavedDifference(t *testing.T, then func(stage)) {
	scenario(t, with(five.seeded(1), func(s *settings) { s.logBytes = 1 << 10 }), func(c stage) {
		c.set(c.n1, "a")
		c.compareEverySecond()
		c.n1.stray(kv.Put, "x")
		c.expectVerdicts(group.Odd, group.Agrees, group.Agrees, group.Agrees, group.Agrees)
		c.compareEvery(time.Hour)
		c.wait(sec)
		for compared := c.status(c.n1).Compared.Index; c.status(c.n1).Snapshot <= compared; {
			c.do(c.elected(c.n2, c.n3, c.n4, c.n5), counting)
		}
		c.wait(sec)
		then(c)
	})
}

// A recovery would then found the group on n1's state.
func TestADifferenceIsKnownAfterEverySurvivorHasRestarted(t *testing.T) {
	t.Parallel()
	known.Bug(t, 1564, `no survivor knows`)
	withSavedDifference(t, func(c stage) {
		c.n1.kill()
		c.n2.kill()
		c.n3.kill()
		c.n4.kill()
		c.n5.kill()
		c.n1.start()
		c.n1.diverged = true
		c.n2.start()
		c.wait(10 * sec)
		if !c.status(c.n1).Compared.Verdict.Differs() {
			t.Fatal("no survivor knows that the states differ")
		}
	})
}

func restartDiverged(t *testing.T, leaderDiesAfter time.Duration) {
	withSavedDifference(t, func(c stage) {
		c.n1.kill()
		c.n1.start()
		c.n1.diverged = true
		c.wait(leaderDiesAfter)
		c.elected(c.n2, c.n3, c.n4, c.n5).kill()
		c.elected(c.n2, c.n3, c.n4, c.n5)
		c.n1.stray(kv.Remove, "")
	})
}

// markOdd has n2 found to differ, and then puts the next round far off. Its files are sound.
func (c stage) markOdd() {
	c.set(c.n1, "a")
	c.compareEverySecond()
	c.n2.stray(kv.Put, "x")
	c.wait(3 * sec)
	c.compareEvery(time.Hour)
	c.expectVerdicts(group.Agrees, group.Odd, group.Agrees)
	for range 3 { // A restart would otherwise repeat the last round.
		c.wait(sec)
		c.do(c.n1, counting)
	}
}

// leaveN2TheLongestLog kills the leader after a write that n3 lacks.
func (c stage) leaveN2TheLongestLog() {
	c.link(c.n1, c.n3).cut = true
	c.set(c.n1, "b")
	c.n1.kill()
}

// B1620.
func TestAReplicaThatItsRestartHasHealedIsElected(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.markOdd()
		c.n2.kill()
		c.n2.start()
		c.wait(4 * sec)
		c.leaveN2TheLongestLog()
		c.elected(c.n2, c.n3)
	})
}

func TestAReplicaThatIsHealedWithNoLeaderIsElected(t *testing.T) {
	t.Parallel()
	known.Bug(t, 1620, "serves after 5 s")
	scenario(t, three, func(c stage) {
		c.markOdd()
		c.leaveN2TheLongestLog()
		c.n2.kill()
		c.n2.start()
		c.elected(c.n2, c.n3)
	})
}

// With no other copy, a start fails if anything that it needs is damaged.
func TestASoleNodeReplacesEveryFile(t *testing.T) {
	t.Parallel()
	scenario(t, with(one, func(s *settings) { s.logBytes = 1 << 10 }), func(c stage) {
		for c.status(c.n1).Snapshot == 1 {
			c.do(c.n1, counting)
		}
		for range 2 { // The second time, the snapshot has all of the log.
			c.wait(sec)
			p := c.n1.process
			files := p.disk.Files(p.engine, p.engine.Status().Groups)
			for _, name := range c.n1.fs.find(storeDir).names() {
				c.n1.fs.find(storeDir).put(name, new(inode))
			}
			for _, f := range files {
				p.input(func() { p.replace(f) })
			}
			c.wait(10 * sec)
			for _, f := range files {
				c.expect(c.n1.fs.find(f.Path) == nil || !isDamaged(f), "a damaged file is left: %s", f.Path)
			}
			c.n1.kill()
			c.n1.start()
			c.do(c.elected(c.n1), counting)
			c.n1.process.input(c.n1.process.engine.RewriteLog)
		}
	})
}
