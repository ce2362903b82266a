package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/membership"
)

// What a leader says of its group's margin, which every health signal repeats.

func (c stage) margin() consensus.Margin {
	_, status := c.leader(0)
	return status.Margin
}

// says requires the leader to come to this word within 2 s, and to keep to it. A spare of -1 is a group that cannot commit.
func (c stage) says(spare int) {
	holds := func() bool {
		m := c.margin()
		return m.Commits == (spare >= 0) && m.Spare == max(0, spare)
	}
	c.wait(2 * sec)
	c.expect(!c.within(3*sec, 10*ms, func() bool { return !holds() }), "want %d spare, got %+v", spare, c.margin())
}

func TestMarginCountsOnlyVotersThatWouldHelp(t *testing.T) {
	t.Parallel()
	fill := func(m *machine) {
		p := m.process
		p.input(func() { p.engine.SetSpace(engine.Space{SizeBytes: 1 << 30}) })
	}
	for name, trouble := range map[string]struct {
		strike func(*machine)
		writes bool
	}{
		"dead":           {(*machine).kill, false},
		"paused":         {(*machine).pause, false},
		"full, and idle": {fill, false},
		"hung disk":      {func(m *machine) { m.diskHangs = true }, true},
		"congested":      {func(m *machine) { m.sim.link(m.sim.machine(1), m).bytesPerSecond = 20_000 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, five, func(c stage) {
				if trouble.writes {
					_, stop := c.keepWriting(1000)
					defer stop()
				}
				c.says(2)
				for i, m := range []*machine{c.n5, c.n4} {
					trouble.strike(m)
					c.says(1 - i)
					c.expect(slices.Contains(c.margin().Lacks, m.id), "%v is counted on", m)
				}
				if name != "congested" { // n1 would then give way
					trouble.strike(c.n3)
					c.says(-1)
				}
			})
		})
	}
}

func TestAnIdleGroupHearsOfAHungDiskThatAnotherFound(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups = 2 }), func(c stage) {
		c.n5.diskHangs = true
		c.try(c.n1, c.newCall(1, history.Op{Kind: history.Set, Keys: []string{key(1, "a")}, Values: []string{"x"}}, false))
		c.says(1)
	})
}

// Heartbeats get through, so n1 goes on leading, and everyone is up.
func TestALeaderThatIsNotAnsweredDoesNotSayThatItCommits(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]consensus.Kind{"acknowledgements": consensus.AppendReply, "confirmations": consensus.ConfirmReply} {
		t.Run(name, func(t *testing.T) {
			scenario(t, five, func(c stage) {
				c.hold(kind(lost))
				c.begin(c.n1, reading)
				c.begin(c.n1, setting("a"))
				c.says(-1)
				c.release()
				c.says(2)
			})
		})
	}
}

func TestASuspectIsNotCountedOn(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n5.reboot()
		c.wait(sec)
		before := c.status(c.n1).Commit
		var clearing pattern = func(m *consensus.Message) bool { return m.Commit > before }
		c.hold(clearing.to(c.n5))
		c.n5.start()
		c.says(1)
		c.release()
		c.says(2)
	})
}

// n4 and n5 are dead, and a new node is to take n5's place. Only the new voters have one to spare.
func TestMarginIsThatOfTheWeakerSetOfVoters(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		n6 := c.spare()
		each((*machine).kill, c.n4, c.n5)
		c.says(0)
		c.move(c.n1, c.n2, c.n3, c.n4, n6)
		config := c.n1.replica(0).Replica().Config
		for _, step := range []func(*membership.Config) bool{
			(*membership.Config).Joint,
			func(c *membership.Config) bool { return len(c.Former) > 0 },
		} {
			c.await("the next step", func() bool { return step(config()) })
			c.expect(c.margin().Commits && c.margin().Spare == 0, "in %+v, n1 says %+v", config(), c.margin())
		}
		c.says(1)
	})
}

// Each change of a leader's word is gossip for every node.
func TestMarginIsSteadyUnderLoad(t *testing.T) {
	t.Parallel()
	for _, hop := range []time.Duration{ms, 50 * ms} {
		scenario(t, with(five, func(s *settings) { s.hop, s.sync = hop, 30*ms }), func(c stage) {
			c.startLoad()
			var wholeIn uint64 // a term
			for range 1000 {
				c.wait(10 * ms)
				_, s := c.leader(0)
				c.expect(!s.Serving || s.Margin.Spare == 2 || s.Term != wholeIn, "the leader now says %+v", s.Margin)
				if s.Margin.Spare == 2 {
					wholeIn = s.Term
				}
			}
			c.expect(wholeIn > 0, "the group was never whole")
		})
	}
}

// A write may wait for two syncs. Were that late, no node would be ready, and a rolling restart would never end.
func TestVotersThatAreEvenlySlowAreCountedOn(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct{ sync, hop time.Duration }{
		"syncs of 300 ms":                   {300 * ms, 0},
		"syncs of 500 ms":                   {500 * ms, 0},
		"syncs of 250 ms, and trips of 200": {250 * ms, 100 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.logBytes = 1 << 20 }), func(c stage) {
				c.steady = true
				for _, m := range c.machines {
					m.syncTime = tc.sync
					c.uplinks(m, func(l *link) { l.delay = tc.hop })
				}
				stop := c.writeEvery(50*ms, 1000)
				c.wait(3 * sec)
				c.says(2)
				c.link(c.n1, c.n5).bytesPerSecond = 5000
				c.wait(sec) // for it to fall behind
				c.says(1)
				c.hold(kind(consensus.AppendReply))
				c.says(-1)
				c.release()
				stop()
			})
		})
	}
}

// Its probation grows with the time that it is allowed, but must end within the 2 s for which a leader may be wrong.
func TestAVoterThatCatchesUpOnSlowDisksIsSoonCountedOn(t *testing.T) {
	t.Parallel()
	scenarios(t, 8, with(five, func(s *settings) { s.logBytes = 1 << 20 }), func(c stage) {
		c.steady = true
		for _, m := range c.machines {
			m.syncTime = 500 * ms
		}
		stop := c.writeEvery(50*ms, 100)
		c.wait(3 * sec)
		c.hold(kind(consensus.AppendReply).from(c.n5))
		c.wait(1500*ms + c.upTo(500*ms))
		c.expect(c.margin().Spare == 1, "it counts on n5: %+v", c.margin())
		c.release()
		c.says(2)
		stop()
	})
}

// A read's round is confirmed just in time. A write that changes nothing has waited nearly as long for the next (B110).
func TestAWriteIsLateThoughARoundWasJustConfirmed(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.steady = true
		each(func(m *machine) { m.syncTime = 500 * ms }, c.machines...)
		c.busy(c.n1, 3)
		c.wait(2 * sec)
		c.watchSignals()
		c.hold(kind(consensus.ConfirmReply))
		read := c.begin(c.n1, reading)
		c.wait(50 * ms)
		confirmFirst := c.take()
		c.begin(c.n1, history.Op{Kind: history.Del, Keys: theKey})
		c.wait(1100 * ms)
		confirmFirst()
		c.wait(50 * ms)
		c.expect(read.Answered() && c.margin().Commits, "the script is stuck: the first round was late")
		c.wait(sec)
		c.release()
		c.says(2)
	})
}
