package sim

import (
	"fmt"
	"testing"
	"time"
)

// once makes a write with a token, and reports whether it ran.
func (c stage) once(m *machine) (*call, bool) {
	call := c.newCall(0, counting, true)
	c.try(m, call)
	return call, c.end(call).Answered()
}

func (c stage) takesTokens(m *machine) *call {
	call, ran := c.once(m)
	c.expect(ran, "a timely token was refused: %v", call)
	c.expect(!c.status(m).RefusesTokens, "a false alarm: %v takes tokens, and says that it does not", m)
	return call
}

// The last nodes are down, and the first have wrong clocks, so they may be most of those that are left.
func TestAMinorityOfWrongClocksStopsNoToken(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][]time.Duration{
		{-time.Minute}, {time.Minute}, {-year, 0}, {0, year}, {-time.Minute, -time.Minute}, {year, year}, {-year, time.Minute},
	} {
		for down := range len(offsets) + 1 {
			t.Run(fmt.Sprint(offsets, " with ", down, " down"), func(t *testing.T) {
				scenario(t, with(five, func(s *settings) { s.nodes = 2*len(offsets) + 1 }), func(c stage) {
					for i, offset := range offsets {
						c.machines[i].setWall(offset)
					}
					up := c.machines[:c.nodes-down]
					each((*machine).kill, c.machines...) // so that none remembers the clocks of those that stay down
					each((*machine).start, up...)
					c.takesTokens(c.elected(up...))
					for range 70 { // past the time when records expire
						c.wait(sec)
						c.takesTokens(c.elected(up...))
					}
				})
			})
		}
	}
}

// If its tokens ran, they would close a time that has yet to come.
func TestAnOutvotedClockLetsNoTokenIn(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.setAllWalls(0, time.Hour)
		c.n1.setWall(time.Hour)
		c.n5.kill()
		c.wait(2 * sec)
		_, ran := c.once(c.n1)
		c.expect(!ran, "it ran")
	})
}

func TestTokensRunAgainAsSoonAsALeapIsOver(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		before := c.takesTokens(c.n1)
		c.setAllWalls(2*time.Hour, 2*time.Hour)
		c.wait(sec)
		during := c.takesTokens(c.n1)
		c.wait(40 * sec)
		c.setAllWalls(0, 0)
		c.wait(sec)
		c.takesTokens(c.n1)

		c.resend(before, c.n1)
		c.setAllWalls(2*time.Hour-40*sec, 0)
		c.wait(sec)
		c.resend(during, c.n1)
	})
}

func TestALeaderSaysWhenItRefusesTokens(t *testing.T) {
	t.Parallel()
	says := func(c stage, refuses bool, when string) {
		status := c.status(c.n1)
		c.expect(status.Condition().Serves() != refuses, "%s, the leader says %+v", when, status.Condition())
	}
	t.Run("all nodes' clocks are wrong", func(t *testing.T) {
		scenario(t, three, func(c stage) {
			c.setAllWalls(time.Hour, 0)
			c.wait(sec)
			c.once(c.n1)
			says(c, false, "after one refusal")
			for _, pause := range []time.Duration{3 * sec, 11 * sec} {
				c.wait(pause)
				says(c, false, "with no news")
				c.once(c.n1)
				says(c, true, "after more refusals")
			}
			c.setAllWalls(0, 0)
			c.wait(sec)
			c.takesTokens(c.n1)
		})
	})
	t.Run("the time that they leapt to has come", func(t *testing.T) {
		scenario(t, three, func(c stage) {
			c.setAllWalls(time.Minute, time.Minute)
			c.wait(sec)
			for end := c.now + 5*sec; c.now < end; {
				c.takesTokens(c.n1)
			}
			c.setAllWalls(0, 0)
			c.wait(57 * sec)
			says(c, true, "though no client has tried")
			c.wait(4 * sec)
			says(c, false, "once it has passed")
		})
	})
}

func TestANewLeaderStillSaysThatTokensAreRefused(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		refuses := func(m *machine) bool {
			_, ran := c.once(m)
			c.expect(!ran, "a token ran")
			return c.status(m).RefusesTokens
		}
		c.setAllWalls(40*sec, 0)
		c.wait(sec)
		refuses(c.n1)
		c.wait(3 * sec)
		c.expect(refuses(c.n1), "the first leader raises no alarm")
		c.move(c.n2, c.n1, c.n3)
		c.expect(refuses(c.elected(c.n2)), "the new leader says that it takes tokens, though none has run")
	})
}

func TestARunOfRefusalsOutlastsItsLeaders(t *testing.T) {
	t.Parallel()
	begin := func(c stage, lasting time.Duration) {
		c.setAllWalls(40*sec, 0)
		c.wait(sec)
		c.once(c.n1)
		c.wait(lasting)
		c.once(c.n1)
		c.wait(sec / 5)
	}
	t.Run("it is too short yet", func(t *testing.T) {
		scenario(t, five, func(c stage) {
			begin(c, sec)
			next := c.afterKilling(c.n1)
			c.expect(!c.status(next).RefusesTokens, "refusals of a second raise the alarm")
			c.wait(sec)
			c.once(next)
			c.expect(c.status(next).RefusesTokens, "the new leader began to count afresh")
		})
	})
	t.Run("no token comes", func(t *testing.T) {
		scenario(t, five, func(c stage) {
			begin(c, 3*sec)
			end := c.now + 10*sec
			c.wait(5 * sec)
			next := c.afterKilling(c.n1)
			c.expect(c.status(next).RefusesTokens, "the alarm ended with its leader")
			c.wait(end - c.now)
			c.expect(!c.status(next).RefusesTokens, "the alarm lasts over 10 s")
		})
	})
	t.Run("a token has run", func(t *testing.T) {
		scenario(t, five, func(c stage) {
			begin(c, 3*sec)
			c.setAllWalls(0, 0)
			c.wait(sec)
			c.takesTokens(c.n1)
			c.wait(sec / 5)
			c.expect(!c.status(c.afterKilling(c.n1)).RefusesTokens, "the new leader raises an alarm that was over")
		})
	})
}

// afterKilling returns the next leader.
func (c stage) afterKilling(leader *machine) *machine {
	leader.kill()
	return c.elected(c.n2, c.n3, c.n4, c.n5)
}

func TestTheFirstRefusalAfterAPowerCutRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.takesTokens(c.n1)
		c.wait(sec)
		c.setAllWalls(40*sec, 0)
		each((*machine).kill, c.machines...)
		each((*machine).start, c.machines...)
		leader := c.elected(c.machines...)
		c.expect(!c.status(leader).RefusesTokens, "an alarm with no refusal")
		c.once(leader)
		c.expect(c.status(leader).RefusesTokens, "it began to count afresh")
		c.setAllWalls(0, 0)
		c.wait(sec)
		c.takesTokens(c.elected(c.machines...))
	})
}

func TestForwardersAreNeverToldATimeThatIsStillToCome(t *testing.T) {
	t.Parallel()
	for _, fast := range []int{1, 2} {
		for _, remembered := range []bool{true, false} {
			t.Run(fmt.Sprint(fast, " fast, and the stopped ones remembered: ", remembered), func(t *testing.T) {
				scenario(t, with(five, func(s *settings) { s.nodes = 2*fast + 1 }), func(c stage) {
					each(func(m *machine) { m.setWall(time.Minute) }, c.machines[:fast]...)
					c.wait(sec)
					up := c.machines[:fast+1]
					each((*machine).kill, c.machines[fast+1:]...)
					if !remembered {
						each((*machine).kill, up...)
						each((*machine).start, up...)
					}
					c.wait(5 * sec)
					ahead := up[fast].process.engine.Status().Offsets.Token
					c.expect(ahead < 1000, "the node with the right clock tells a time that is %d ms ahead", ahead)
				})
			})
		}
	}
}

func TestRepeatsOfOneOldTokenRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.takesTokens(c.n1)
		c.setAllWalls(0, -2*time.Minute)
		late := c.newCall(0, counting, true)
		for range 5 {
			c.try(c.n1, late)
			c.wait(sec)
		}
		c.expect(c.status(c.n1).TokensRefused == 5, "%d were refused", c.status(c.n1).TokensRefused)
		c.expect(!c.status(c.n1).RefusesTokens, "one token raised the alarm")
	})
}
