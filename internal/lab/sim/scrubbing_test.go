package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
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
	next.Settings, next.Level = placement.Settings{ScrubEvery: period}, cmp.Or(next.Level, format.Spoken.Newest)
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
	for level := format.Spoken.Oldest; level <= format.Spoken.Newest; level++ {
		restartDiverged(t, level, 5*sec)
		restartDiverged(t, level, 0) // No leader has had time to tell it again.
	}
}

// withSavedDifference goes on from where n1 has been found to differ, and has saved that state.
func withSavedDifference(t *testing.T, level format.Level, then func(stage)) {
	scenario(t, with(five.seeded(1), func(s *settings) { s.logBytes = 1 << 10 }), func(c stage) {
		next := c.plan.Next()
		next.Level = level
		c.publish(next)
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
		logged := len(c.n1.replica(0).State().Findings()) > 0
		c.expect(logged == level.LogsVerdicts(), "at level %d, whether findings are logged is %v", level, logged)
		then(c)
		c.n1.stray(kv.Remove, "")
	})
}

// B1564. A recovery would then found the group on n1's state.
func TestADifferenceIsKnownAfterEverySurvivorHasRestarted(t *testing.T) {
	t.Parallel()
	withSavedDifference(t, format.Spoken.Newest, func(c stage) {
		c.n1.kill()
		c.n2.kill()
		c.n3.kill()
		c.n4.kill()
		c.n5.kill()
		c.n1.start()
		c.n1.diverged = true
		c.n2.start()
		c.wait(10 * sec)
		c.expect(c.status(c.n1).Compared.Verdict.Differs(), "no survivor knows that the states differ")
	})
}

// restartAll keeps the invariants from comparing the state of one that differs.
func (c stage) restartAll(differs *machine) {
	each((*machine).kill, c.machines...)
	each((*machine).start, c.machines...)
	differs.diverged = true
}

func (c stage) neverServes(m *machine) {
	c.expect(!c.within(10*sec, ms, func() bool { return c.status(m).Serving }), "it serves a state that is known to be wrong")
}

// B1564. Every replica has the finding only in its snapshot. The map prefers n1.
func TestADivergedReplicaIsNotElectedAfterAllHaveRestarted(t *testing.T) {
	t.Parallel()
	withSavedDifference(t, format.Spoken.Newest, func(c stage) {
		logged := c.status(c.n2).Applied
		for slices.ContainsFunc(c.machines, func(m *machine) bool { return c.status(m).Snapshot <= logged }) {
			c.do(c.elected(c.n2, c.n3, c.n4, c.n5), counting)
		}
		c.wait(sec)
		c.restartAll(c.n1)
		c.neverServes(c.n1)
		c.elected(c.n2, c.n3, c.n4, c.n5)
	})
}

// The finding has only just been applied, so no disk knows that it is committed. The start repeats its round, on a snapshot that is wrong.
func TestAFindingAtTheEndOfTheLogOutlastsARestart(t *testing.T) {
	t.Parallel()
	scenario(t, with(three, func(s *settings) { s.logBytes = 1 << 10 }), func(c stage) {
		c.n1.stray(kv.Put, "x")
		for c.status(c.n1).Snapshot == 1 {
			c.do(c.n1, counting)
		}
		c.wait(2 * time.Minute) // No retry record is left to bring on further entries.
		c.compareEverySecond()
		c.await("the finding", func() bool { return c.status(c.n1).Compared.Verdict == group.Odd })
		c.compareEvery(time.Hour)
		logged := func() bool { return len(c.n1.replica(0).State().Findings()) > 0 }
		c.expect(c.within(5*sec, 100*µs, logged), "no survivor knows it from the log")
		c.restartAll(c.n1)
		c.expect(c.status(c.n1).Compared.Verdict == group.Odd, "no survivor knows that the states differ")
		c.neverServes(c.n1)
		c.n1.stray(kv.Remove, "")
	})
}

// A recovery must not choose between them.
func TestATieOutlastsRestartsAndStopsNoElection(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.n3.kill()
		c.n2.stray(kv.Put, "x")
		c.compareEverySecond()
		c.expectVerdicts(group.Disputed, group.Disputed)
		c.compareEvery(time.Hour)
		c.wait(sec)
		each((*machine).kill, c.n1, c.n2)
		each((*machine).start, c.n1, c.n2)
		c.elected(c.n1, c.n2)
		c.expectVerdicts(group.Disputed, group.Disputed)
		c.compareEverySecond()
		c.expectVerdicts(group.Agrees, group.Agrees)
	})
}

// B1755. In most rounds, a sound replica hears the odd one's digest before a majority's.
func TestNoSoundReplicaIsDoubtedInTheMiddleOfARound(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.compareEverySecond()
		c.n2.stray(kv.Put, "x")
		doubted := func() bool {
			return c.status(c.n1).Compared.Verdict.Differs() || c.status(c.n3).Compared.Verdict.Differs()
		}
		c.expect(!c.within(30*sec, ms, doubted), "the verdicts are wrong: a sound replica is doubted")
		c.expectVerdicts(group.Agrees, group.Odd, group.Agrees)
		c.n2.stray(kv.Remove, "")
	})
}

func restartDiverged(t *testing.T, level format.Level, leaderDiesAfter time.Duration) {
	withSavedDifference(t, level, func(c stage) {
		c.n1.kill()
		c.n1.start()
		c.n1.diverged = true
		c.wait(leaderDiesAfter)
		c.elected(c.n2, c.n3, c.n4, c.n5).kill()
		c.elected(c.n2, c.n3, c.n4, c.n5)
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

// B1620.
func TestAReplicaThatIsHealedWithNoLeaderIsElected(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.markOdd()
		c.leaveN2TheLongestLog()
		c.n2.kill()
		c.n2.start()
		c.elected(c.n2, c.n3)
	})
}

// B1757. No restart heals n2, and n3 cannot win against its log.
func TestAnOddReplicaPassesOnTheWritesThatOnlyItHas(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.markOdd()
		c.leaveN2TheLongestLog()
		wrong := func() bool { return c.status(c.n2).Serving }
		c.within(5*sec, 100*µs, func() bool { return wrong() || c.status(c.n3).Serving })
		c.expect(!wrong(), "it serves a state that is known to be wrong")
		c.expect(c.status(c.n3).Serving, "the sound replica does not serve after 5 s")
		c.do(c.n3, reading)
		c.neverServes(c.n2)
		c.n2.stray(kv.Remove, "")
	})
}

// strayValue is empty for a machine that is down, or whose state has none.
func (m *machine) strayValue() string {
	if m.replica(0) == nil {
		return ""
	}
	name := []byte("stray")
	v, _, _ := m.replica(0).State().Tx(placement.Slot(name)).Get(name)
	return string(v.Bytes())
}

// The state of n1, which the map prefers, goes wrong again and again, while nodes restart and checkpoints save whatever it has.
func TestAReplicaGoesWrongAmidRestarts(t *testing.T) {
	t.Parallel()
	var named int
	scenarios(t, 16, with(five, func(s *settings) { s.logBytes = 2 << 10 }), func(c stage) {
		each(func(m *machine) { m.diverged = true }, c.machines...) // A snapshot may spread what no round has found yet.
		c.compareEverySecond()
		var value string
		var since uint64 // n1 has had that value at every later index.
		servesThoughNamed := func() bool {
			if c.n1.replica(0) == nil {
				return false
			}
			if now := c.n1.strayValue(); now != value {
				value, since = now, c.status(c.n1).Applied
			}
			r := c.n1.replica(0)
			logged := consensus.DecodeFindings(r.State().Findings()).Of(r.Replica().ID())
			spread := slices.ContainsFunc(c.allBut(c.n1), func(m *machine) bool { return m.strayValue() == value })
			if value == "" || spread || !logged.Odd || logged.Round <= since {
				return false
			}
			named++
			return r.Status().Serving
		}
		for step := range 150 {
			m := oneOf(c.dice, c.machines...)
			oneOf(c.dice, m.kill, m.start, m.start, c.n1.kill, c.n1.start, func() { each((*machine).start, c.machines...) }, func() { c.restartAll(c.n1) }, func() {
				if c.n1.replica(0) != nil {
					c.n1.stray(kv.Put, fmt.Sprint(step))
				}
			})()
			if leader, _ := c.leader(0); leader != nil {
				c.begin(leader, setting(fmt.Sprintf("%200d", step)))
			}
			c.expect(!c.within(c.upTo(2*sec), 2*ms, servesThoughNamed), "it serves a state that is known to be wrong")
		}
		each((*machine).start, c.machines...)
		c.elected(c.machines...)
		c.wait(2 * sec)
		each(func(m *machine) { m.stray(kv.Remove, "") }, c.machines...)
		c.expectVerdicts(slices.Repeat([]group.Verdict{group.Agrees}, 5)...)
	})
	if named == 0 {
		t.Error("the script is stuck: n1 was never named")
	}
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
