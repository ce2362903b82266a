package group

import (
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// wallClocks are what the leader last went by. They are its own business: the log has only what it made of them.
type wallClocks struct {
	command.Clocks
	readAt time.Duration
	offset int64 // This is added to the leader's own clock. It stays the same while the agreed time only wavers.
}

// waverMillis is more than rounding can move the agreed time. To follow that would give one Unix time several expiries.
const waverMillis = 5

// clocksFor returns an agreed time that suits the request's token, if any clock that may be right does.
func (g *Group) clocksFor(req *Request) command.Clocks {
	c, now := &g.reign.clocks, g.host.Now()
	if c.readAt != now || c.Wall == 0 {
		var room [placement.Replicas]int64
		own, heard := g.ownWall(), g.heardClocks(room[:0])
		if offset := cmp.Or(agreedAmong(heard, own), own) - own; max(offset-c.offset, c.offset-offset) > waverMillis || c.Wall == 0 {
			c.offset = offset
		}
		c.Clocks, c.readAt = command.Clocks{Wall: own + c.offset}, now
		g.reign.runner.DisputeTime(g.disputedAmong(heard))
	}
	if req.HasToken() && (c.Agreed == 0 || !req.Timely(c.Agreed)) {
		clocks := g.credibleClocks()
		c.Agreed = clocks[max(0, slices.IndexFunc(clocks, req.Timely))]
	}
	return c.Clocks
}

// cannotDate reports whether a token suits no clock that the leader knows, while one that it does not know may be the right one.
func (g *Group) cannotDate(req *Request) bool {
	return req.HasToken() && g.clocksFor(req).Agreed == 0 && !req.Timely(0)
}

// wallSlackMillis is how far from the others' a leader's clock may seem to be, and still be believed. A hold with EXAT can end this much early.
const wallSlackMillis = 20

func (g *Group) ownWall() int64 { return g.host.Health(g.host.Self()).Wall }

// AgreedWall is the time by which all commands run. It is the middle one of the voters' clocks, so a minority of wrong ones
// cannot move it. This node's own stands in for that if it is near, since it runs more evenly. It is 0 if too few are known.
func (g *Group) AgreedWall() int64 { return g.agreedWallBy(g.ownWall()) }

// agreedWallBy is AgreedWall for the node that has the given clock.
func (g *Group) agreedWallBy(clock int64) int64 {
	var room [placement.Replicas]int64
	return agreedAmong(g.heardClocks(room[:0]), clock)
}

func agreedAmong(clocks []int64, clock int64) int64 {
	if len(clocks) == 0 {
		return 0
	}
	return drawnTo(clocks[(len(clocks)-1)/2], clock)
}

// drawnTo believes a clock up to the slack, and less and less up to twice that. So one that wavers about the slack makes no jumps.
func drawnTo(middle, clock int64) int64 {
	within := max(0, 2*wallSlackMillis-max(clock-middle, middle-clock))
	return min(max(clock, middle-within), middle+within)
}

// followEarlierLeaders has TIME go on from the latest that another voter can have given by its own clock.
func (g *Group) followEarlierLeaders() {
	for _, id := range g.replica.Config().Voters {
		if wall := g.host.Health(id.Node()).Wall; wall > 0 && id.Node() != g.host.Self() {
			g.reign.runner.TellTimeAfter(g.agreedWallBy(wall))
		}
	}
}

// disputeMillis is further apart than right clocks ever seem.
const disputeMillis = 2000

// TimeDisputed reports whether the clocks that may be right disagree. That takes a voter that has not been heard since this node started.
func (g *Group) TimeDisputed() bool {
	var room [placement.Replicas]int64
	return g.disputedAmong(g.heardClocks(room[:0]))
}

func (g *Group) disputedAmong(clocks []int64) bool {
	unheard := func(id membership.ID) bool { return g.host.Health(id.Node()).Wall <= 0 }
	return len(clocks) > 1 && clocks[len(clocks)-1]-clocks[0] > disputeMillis && slices.ContainsFunc(g.replica.Config().Voters, unheard)
}

// heardClocks returns, in order, the voters' clocks that no majority outvotes, or none until a majority has been heard.
// The clock of a voter that has stopped runs on from its last word, so of an odd number only one is left once all have spoken.
func (g *Group) heardClocks(clocks []int64) []int64 {
	voters := g.replica.Config().Voters
	for _, id := range voters {
		if wall := g.host.Health(id.Node()).Wall; wall > 0 {
			clocks = append(clocks, wall)
		}
	}
	out := len(clocks) - membership.Majority(len(voters))
	if out < 0 {
		return nil
	}
	slices.Sort(clocks)
	return clocks[out : len(clocks)-out]
}

// TokenClocks returns the times by which a forwarder might date its tokens, earliest first.
func (g *Group) TokenClocks() []int64 { return g.heardClocks(nil) }

// credibleClocks returns the clocks by which a token is let in, in order. There is one at least; 0 is not known.
// Only voters that are in touch count here, since a silent one's clock may have been set right meanwhile.
//
// A clock is out if a majority of all the voters read later than it, or a majority earlier. So with all in touch, only the
// middle is left; and while wrong clocks are a minority, a right one is left, whoever is down. Safety needs none of this.
func (g *Group) credibleClocks() []int64 {
	voters := g.replica.Config().Voters
	clocks := make([]int64, 0, len(voters))
	for _, id := range voters {
		if health := g.host.Health(id.Node()); health.Linked && health.Wall > 0 {
			clocks = append(clocks, health.Wall)
		}
	}
	out := len(clocks) - membership.Majority(len(voters))
	if out < 0 {
		// This leader is out of touch, but its entry may yet commit: it goes by what it last heard.
		clocks, out = clocks[:0], 0
		for _, id := range voters {
			clocks = append(clocks, max(0, g.host.Health(id.Node()).Wall))
		}
	}
	slices.Sort(clocks)
	return clocks[out : len(clocks)-out]
}

const (
	refusingAfter = 2 * time.Second  // so one late retry is no alarm
	refusingFor   = 10 * time.Second // after the last refusal, if no token comes to show otherwise
)

// refusals is a run of tokens that were turned away, with none let in between them.
// It is the group's, and not one leader's: followers keep a copy, and a successor carries it on.
type refusals struct {
	begun       bool
	first, last time.Duration
	made        int64 // This is the time in the newest of them. Only the leader knows it.
}

// Restarted takes it that a run had begun, until a leader or a token shows otherwise. One more refusal then raises the alarm.
func (g *Group) Restarted() {
	longAgo := g.host.Now() - refusingFor
	g.refusals = refusals{begun: true, first: longAgo, last: longAgo}
}

// Memo gives the run by its ages in milliseconds, as nodes share no clock. The first is 0 if there is no run.
func (m machine) Memo() consensus.Memo {
	if !m.refusals.begun {
		return consensus.Memo{}
	}
	age := func(at time.Duration) uint64 { return 1 + uint64((m.host.Now()-at)/time.Millisecond) }
	return consensus.Memo{age(m.refusals.first), age(m.refusals.last)}
}

func (m machine) Remember(ages consensus.Memo) {
	at := func(age uint64) time.Duration { return m.host.Now() - time.Duration(age)*time.Millisecond }
	m.refusals = refusals{begun: ages[0] != 0, first: at(ages[0]), last: at(ages[1])}
}

// noteToken is for a request that is about to be answered.
func (g *Group) noteToken(req *Request, outcome Outcome) {
	if g.reign == nil || outcome != Done || !req.HasToken() {
		return
	}
	run, now := &g.refusals, g.host.Now()
	if req.Reply.Err != command.TokenTooOld && req.Reply.Err != command.TokenTooNew {
		*run = refusals{}
		return
	}
	g.counts.TokensRefused++
	made := req.Token.UnixMilli()
	if !run.begun {
		run.begun, run.first = true, now
	} else if made <= run.made && made > run.made-kv.RetryWindowMillis { // A repeat says nothing about any clock.
		return
	}
	run.last, run.made = now, made
}

// refusesTokens reports whether the leader would refuse a token made by its voters' clocks, or has lately refused
// every one. Only the second shows that all of those clocks are wrong together.
func (g *Group) refusesTokens() bool {
	if g.reign == nil {
		return false
	}
	run := g.refusals
	lately := run.last-run.first >= refusingAfter && g.host.Now()-run.last < refusingFor
	return lately || !slices.ContainsFunc(g.credibleClocks(), func(clock int64) bool { return !g.state.Spent(clock) })
}
