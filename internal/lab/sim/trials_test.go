package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
)

// trialTime is what spec/trials.md allows a script that is tried as a read.
const trialTime = ms

// rushOn has a crowd of scripts reach the machine at one instant. Each takes the key if that is free.
func (s *simulation) rushOn(tag int, seat string, m *machine, tokenShare float64) (crowd []*call) {
	op := history.Op{Kind: history.Set, Keys: []string{seat}, Values: []string{"v" + strconv.Itoa(s.calls)}, If: history.IfAbsent}
	for range 8 {
		c := s.newCall(tag, op, s.chance(tokenShare))
		seededScript{conditionalWrite, s, 10 * µs}.spell(c, []string{"1", seat})
		s.tryAfter(s.hop, m, c)
		crowd = append(crowd, c)
	}
	return crowd
}

// startRush keeps a seat in demand, and now and then frees it. With far keys, that is by a request which borrows the seat.
func (s *simulation) startRush(tag int, far ...string) {
	seat, hint, homeHint := key(tag, "in demand"), s.machines[0], s.machines[0]
	s.every(s.about(callGap), func() {
		if s.lulled {
			return
		}
		s.sendByHints(s.newCall(tag, history.Op{Kind: history.Get, Keys: []string{seat}}, false), &hint)
		for _, c := range s.rushOn(tag, seat, oneOf(s.dice, hint, hint, hint, oneOf(s.dice, s.machines...)), 0.05) {
			if c.token {
				s.after(s.upTo(2*sec), func() { s.echo(c, hint) })
			}
		}
		if s.chance(0.15) {
			free := history.Op{Kind: history.Del, Keys: append(far, seat)}
			s.sendByHints(s.newCall(roamingTags[homeOf(free)], free, true), &homeHint)
		}
	})
}

func TestRandomRunsWithScriptsThatAreTried(t *testing.T) {
	t.Parallel()
	playShare(t, 25, []string{"script tried", "slots handed over"}, func(s *simulation) {
		s.sideBySide = true
		s.roamEvery(oneOf(s.dice, sec, 3*sec))
		s.startRush(roamingTags[0], oneOf(s.dice, nil, []string{key(roamingTags[1], "refund")})...)
	})
}

// sellOut takes the key, and has so many attempts on it fail that the leader begins to try them as reads.
func (c stage) sellOut(leader *machine) {
	c.set(leader, "sold")
	for range 20 {
		c.end(c.rushOn(0, theKey[0], leader, 0)[0])
	}
	c.expect(c.marks["script tried"] > 0, "the script is stuck: nothing has been tried")
}

var freeing = history.Op{Kind: history.Del, Keys: theKey}

// The seat has been freed meanwhile, so the old leader must tell nobody that it is taken.
func TestDeposedLeaderMeetsARush(t *testing.T) {
	t.Parallel()
	inBothReadModes(t, func(c stage) {
		c.sideBySide = true
		c.sellOut(c.n1)
		c.n1.pause()
		c.split(c.n1)
		c.wait(3 * sec)
		c.do(c.elected(c.n2, c.n3, c.n4, c.n5), freeing)
		for at := time.Duration(0); at < sec; at += 10 * ms {
			c.after(at, func() { c.rushOn(0, theKey[0], c.n1, 0) })
		}
		c.wait(50 * ms)
		c.n1.resume()
		c.wait(3 * sec)
	})
}

// Each attempt has been told that it lost, so its copy must not take the seat once that is free.
func TestLateCopyOfAnAttemptThatLostInARush(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.sideBySide = true }), func(c stage) {
		c.sellOut(c.n1)
		crowd := c.rushOn(0, theKey[0], c.n1, 1)
		for _, lost := range crowd {
			c.expect(c.end(lost).Outcome == history.Refused, "%v has not lost", lost)
		}
		c.do(c.n1, freeing)
		for _, lost := range crowd {
			c.echo(lost, c.n1)
		}
		c.wait(100 * ms)
		c.do(c.n1, reading)
	})
}

// B2261. A read under the lease took along all that waited for a round, and so also trials and repeats of tokens.
func TestALeaseAnswersNoWriteInAMinority(t *testing.T) {
	t.Parallel()
	scenario(t, with(leased, func(s *settings) { s.sideBySide = true }), func(c stage) {
		c.sellOut(c.n1)
		c.do(c.n1, reading)
		c.split(c.n1)
		crowd := c.rushOn(0, theKey[0], c.n1, 0)
		c.wait(20 * ms)
		c.begin(c.n1, reading)
		for _, attempt := range crowd {
			c.expect(!c.end(attempt).Answered(), "a minority has answered %v", attempt)
		}
	})
}
