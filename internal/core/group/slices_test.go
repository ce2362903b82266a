package group

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// clearBacklog names its members, so they go one by one. A range would go in one step, unless the set had millions.
var clearBacklog = func() string {
	words := []string{"zrem", "k", "early", "late"}
	for i := range 24_000 {
		words = append(words, strconv.Itoa(i))
	}
	return strings.Join(words, " ")
}()

// withBacklog returns a leader with a sorted set of which clearBacklog removes over twice what one turn allows, and leaves as much.
func withBacklog(t *testing.T) *rig { return withMembers(t, 48_000) }

func withMembers(t *testing.T, count int) *rig {
	r := newRig(t, false)
	for from := 0; from < count; from += 4000 {
		args := []string{"k"}
		for i := from; i < from+4000; i++ {
			args = append(args, strconv.Itoa(i), strconv.Itoa(i))
		}
		r.submit(command.New("zadd", args...))
		r.Flush()
		r.acknowledge()
	}
	return r
}

// tickUntil has node 2 answer everything, and returns the number of ticks.
func (r *rig) tickUntil(done func() bool) (ticks int) {
	for ; !done(); ticks++ {
		r.expect(ticks < 100, "it has not happened by the deadline")
		r.now, r.ticks = r.now+consensus.TickInterval, r.ticks+1
		r.tick()
		r.acknowledge()
		if slices.ContainsFunc(r.sent, func(m consensus.Message) bool { return m.Kind == consensus.Confirm }) {
			r.confirm()
		}
	}
	return ticks
}

func (r *rig) await(req *Request) (ticks int) {
	return r.tickUntil(func() bool { return req.Outcome != 0 })
}

func (r *rig) members() int { return r.State().Tx(slotOfK).Elements([]byte("k")).Len() / 2 }

// midway returns a request that has had some of its slices.
func (r *rig) midway(b command.Batch) *Request {
	req, ticks := r.submit(b), r.ticks
	r.tickUntil(func() bool { return r.ticks == ticks+3 })
	r.expect(req.Outcome == 0 && r.slicing(), "it has ended as %v", req.Outcome)
	return req
}

func TestABacklogIsClearedInSlicesAsIfInOnePiece(t *testing.T) {
	r := withBacklog(t)
	before := r.submit(batchOf("zadd k 5 early")) // It is not committed when the slices are to begin.
	req := r.midway(once(clearBacklog))
	count, after := r.submit(batchOf("zcard k")), r.submit(batchOf("zadd k 5 late"))
	ticks := r.await(req)
	r.await(after)
	r.expect(before.Outcome == Done && req.Reply.First().Int == 24_001, "it removed %d: %s", req.Reply.First().Int, req.Reply.First().Bytes)
	r.expect(count.Reply.First().Int == 24_000 && r.members() == 24_001, "the next request saw %d, and %d are left", count.Reply.First().Int, r.members())
	r.expect(ticks > 5, "it took only %d more ticks", ticks)

	again := r.submit(once(clearBacklog))
	r.await(again)
	r.expect(again.Reply.First().Int == 24_001 && r.members() == 24_001, "its token ran again")
}

func TestABacklogThatWouldTakeOverASecondOneByOneIsCleared(t *testing.T) {
	r := withMembers(t, 200_000)
	req := r.submit(batchOf("zremrangebyscore k 0 99999"))
	r.await(req)
	r.expect(r.members() == 100_000, "it got %s", req.Reply.First().Bytes)
}

// drainingScript has a token, takes over a second to remove 100,000 members, and then runs some more commands.
func drainingScript(more ...string) command.Batch { return drainingScriptOf(100_000, more...) }

func drainingScriptOf(members int, more ...string) command.Batch {
	commands := make([]string, members)
	for i := range commands {
		commands[i] = "zrem k " + strconv.Itoa(i)
	}
	b := scripted("evalsha sha 1 k", append(commands, more...)...)
	b.Token = once("del k").Token
	return b
}

// BullMQ removes its surplus jobs in this way.
func TestAScriptThatTakesOverASecondClearsItsBacklog(t *testing.T) {
	r, b := withMembers(t, 100_000), drainingScript()
	req := r.submit(b.Copy())
	r.await(req)
	r.expect(req.Outcome == Uncertain, "it ended as %v: %s", req.Outcome, req.Reply.First().Bytes)
	clear(req.Rows()) // Its caller uses its memory again.

	r.session = 1
	count := r.submit(batchOf("zcard k"))
	r.await(count)
	r.expect(count.Outcome != Done || count.Reply.First().Int == 0, "a read passed it, and saw %d members", count.Reply.First().Int)
	r.tickUntil(func() bool { return r.unanswered == 0 })
	r.expect(r.members() == 0, "%d members are left", r.members())

	r.session = 2
	again := r.submit(b)
	r.await(again)
	r.expect(again.Outcome == Done && string(again.Reply.First().Bytes) == "1", "its repeat ended as %v: %s", again.Outcome, again.Reply.First().Bytes)
}

// B3015.
func TestThereIsOvertimeOnlyForASenderThatCanFetchTheReply(t *testing.T) {
	patient := retry.Call{Terms: retry.Terms{Writes: true, Waiting: retry.Waiting{OutTrouble: true}}}
	for name, c := range map[string]struct {
		token     kv.Token
		forwarded bool
		left      int
	}{
		"no token":                  {left: 100_000},
		"a forwarder that gives up": {once("del k").Token, true, 100_000},
		"a forwarder that waits":    {patient.Adopt(once("del k").Token), true, 0},
	} {
		r, b := withMembers(t, 100_000), drainingScript()
		b.Token, b.Blocking.Confirms = c.token, c.forwarded
		req := r.submit(b)
		r.await(req)
		r.tickUntil(func() bool { return r.unanswered == 0 })
		isRefused := req.Outcome == Done && strings.Contains(string(req.Reply.First().Bytes), "nothing was done")
		r.expect(r.members() == c.left && isRefused == (c.left > 0), "with %s it ended as %v, and %d members are left", name, req.Outcome, r.members())
	}
}

// B3015.
func TestOvertimeRemovesNothingIfItsReplyIsTooLargeToFetch(t *testing.T) {
	r, b := withMembers(t, 100_000), drainingScript("mget {k}job {k}job {k}job {k}job {k}job")
	r.await(r.submit(batchOf("set {k}job " + strings.Repeat("x", 900<<10))))
	first := b.Copy()
	first.First = true
	req := r.submit(first)
	r.await(req)
	r.tickUntil(func() bool { return r.unanswered == 0 })
	r.expect(req.Outcome == Uncertain && r.members() == 100_000, "it ended as %v, and %d members are left", req.Outcome, r.members())

	r.session = 1
	again := r.submit(b)
	r.await(again)
	r.expect(again.Outcome == Done && strings.Contains(string(again.Reply.First().Bytes), "over 4 MiB, so nothing was done"), "its repeat ended as %v", again.Outcome)
}

func TestABacklogThatOutgrowsAnEntryIsCleared(t *testing.T) {
	known.Bug(t, 788, "at most 9 MiB")
	r, commands := newRig(t, false), make([]string, 100)
	for i := range commands {
		member := strings.Repeat("x", 100<<10) + strconv.Itoa(i)
		r.await(r.submit(batchOf("zadd k 1 " + member)))
		commands[i] = "zrem k " + member
	}
	req := r.submit(scripted("evalsha sha 1 k", commands...))
	r.await(req)
	r.expect(r.members() == 0, "it got %s", req.Reply.First().Bytes)
}

func TestOvertimeLeavesNoTraceIfItsLeaderGoes(t *testing.T) {
	r, b := withBacklog(t), once("evalsha sha 1 k")
	_ = b.Attach(looping{chain{commands: []string{clearBacklog[:len(clearBacklog)/2], clearBacklog, "zincrby k 1 a"}}})
	req := r.submit(b)
	r.await(req)
	ticks := r.ticks
	r.tickUntil(func() bool { return r.ticks == ticks+3 })
	r.expect(req.Outcome == Uncertain && r.slicing(), "it ended as %v", req.Outcome)
	r.overwrite(true)
	r.expect(r.unanswered == 0 && r.members() == 48_000, "%d are unanswered, and it has %d members", r.unanswered, r.members())
}

func TestSlicesLeaveNoTraceIfTheirLeaderGoes(t *testing.T) {
	r := withBacklog(t)
	req := r.midway(batchOf(clearBacklog))
	next := r.submit(batchOf("del k"))
	r.overwrite(true)
	r.expect(req.Outcome == Moved && next.Outcome == Moved && r.members() == 48_000, "got %v and %v, and %d members", req.Outcome, next.Outcome, r.members())
}

func TestSlicesAreUndoneForAHandOver(t *testing.T) {
	r := withBacklog(t)
	req, entries := r.midway(batchOf(clearBacklog)), len(r.log)
	r.HandOver(2)
	r.Flush()
	r.expect(r.reign.overlay.Memory() == 0, "its changes are still in the overlay")
	r.depose()
	r.expect(req.Outcome == Moved && len(r.log) == entries, "got %v, and %d more entries", req.Outcome, len(r.log)-entries)
}

// looping is a script that repeats its last command for ever.
type looping struct{ chain }

func (s looping) Run(e *command.Eval, allowed time.Duration) (time.Duration, error) {
	_, err := s.chain.Run(e, allowed)
	for s.commands = s.commands[len(s.commands)-1:]; err == nil; {
		if _, err = s.chain.Run(e, allowed); e.InSlices() {
			e.Worked(time.Millisecond)
		}
	}
	return 0, err
}

func TestARunawayThatRemovesDataFailsInTimeAndThenHasToWait(t *testing.T) {
	for last, ticksMax := range map[string]int{"zscore k 1": 25, "zincrby k 1 1": 55} {
		r, b := withBacklog(t), batchOf("evalsha sha 1 k")
		_ = b.Attach(looping{chain{commands: []string{"zrem k 0", last}}})
		req := r.midway(b)
		r.session = 1
		other := r.submit(batchOf("zcard k"))
		ticks := r.await(req)
		r.await(other)
		r.expect(strings.Contains(string(req.Reply.First().Bytes), "too many elements") && ticks <= ticksMax, "after %d ticks: %s", ticks, req.Reply.First().Bytes)
		r.expect(other.Outcome == Done && other.Reply.First().Int == 48_000, "another got %v, and saw %d", other.Outcome, other.Reply.First().Int)
		r.expect(r.submit(b).Outcome == Busy, "it had the group to itself again at once")
	}
}

// B3764. It removes enough to get overtime, and then never ends.
func TestNoRequestStopsItsGroupForOverFiveSeconds(t *testing.T) {
	r, b := withBacklog(t), once("evalsha sha 1 k")
	var commands []string
	for i := range 20_000 {
		commands = append(commands, "zrem k "+strconv.Itoa(i))
	}
	_ = b.Attach(looping{chain{commands: append(commands, "zincrby k 1 last")}})
	began, req := r.now, r.submit(b)
	r.await(req)
	r.expect(req.Outcome == Uncertain, "it ended as %v: %s", req.Outcome, req.Reply.First().Bytes)
	for r.slicing() {
		ticks := r.ticks
		r.tickUntil(func() bool { return r.ticks > ticks })
	}
	r.expect(r.now-began+slicedCommitTime <= 5*time.Second, "the group served nobody for %v, before any commit", r.now-began)
}

func TestARequestThatHasWaitedTooLongForItsSlicesIsWorthSendingAgain(t *testing.T) {
	r := withBacklog(t)
	r.submit(batchOf("zadd k 5 early"))
	req := r.submit(batchOf(clearBacklog))
	r.now += Deadline - slicedCommitTime
	r.tick()
	r.expect(req.Outcome == Busy && !r.slicing(), "got %v", req.Outcome)
}

// tiring is a script that takes 5 ms if it has an argument. Otherwise it runs its commands, fills a slice, and runs out of time.
type tiring struct{ chain }

func (s tiring) Run(e *command.Eval, allowed time.Duration) (time.Duration, error) {
	if len(e.Args) > 0 {
		_, err := chain{}.Run(e, allowed)
		return 5 * time.Millisecond, err
	}
	if _, _ = s.chain.Run(e, allowed); e.InSlices() {
		e.Worked(20 * time.Millisecond)
	}
	return allowed, errors.New("ERR out of time")
}

func TestATransactionInSlicesIsUndoneIfAScriptRunsOutOfTime(t *testing.T) {
	r := newRig(t, false)
	r.await(r.submit(batchOf("zadd k 1 a 2 b")))
	b := batchOf("zadd k 3 c; evalsha sha 1 k quick; evalsha sha 1 k")
	_ = b.Attach(tiring{chain{commands: []string{"zrem k a"}}})
	req := r.submit(b)
	r.expect(r.slicing(), "it has ended as %v", req.Outcome)
	r.await(req)
	r.expect(strings.Contains(string(req.Reply.First().Bytes), "nothing was done") && r.members() == 2, "it got %q, and left %d members", req.Reply.First().Bytes, r.members())
}

// plodding is a script that runs out of time in one piece. In slices, it runs its commands and works for two ticks, ten times over.
type plodding struct{ chain }

func (s plodding) Run(e *command.Eval, allowed time.Duration) (time.Duration, error) {
	if !e.InSlices() {
		return tiring(s).Run(e, allowed)
	}
	for range 10 {
		_, _ = s.chain.Run(e, allowed)
		e.Worked(2 * consensus.TickInterval)
	}
	return 0, errors.New("ERR it has ended")
}

// A turn that has a slice has no time for the node's other groups.
func TestLongSlicesLeaveSomeTicksToOthers(t *testing.T) {
	r, b := newRig(t, false), batchOf("evalsha sha 1 k")
	_ = b.Attach(plodding{chain{commands: []string{"set k 1", "del k"}}})
	req := r.submit(b)
	ticks := r.await(req)
	r.expect(string(req.Reply.First().Bytes) == "ERR it has ended" && ticks >= 26, "after %d ticks it got %q", ticks, req.Reply.First().Bytes)
}

func TestTheGroupsOfANodeRunTheirSlicesOneAfterAnother(t *testing.T) {
	rigs := []*rig{newRig(t, false), newRig(t, false), newRig(t, false)}
	var requests []*Request
	for _, r := range rigs {
		b := batchOf("evalsha sha 1 k")
		_ = b.Attach(plodding{chain{commands: []string{"set k 1", "del k"}}})
		r.slicer, requests = rigs[0].slicer, append(requests, r.submit(b))
	}
	for i, req := range requests[:2] {
		ticks := 0
		for ; req.Outcome == 0; ticks++ {
			for _, r := range rigs {
				was := r.ticks
				r.tickUntil(func() bool { return r.ticks > was })
			}
		}
		rigs[i].got(req, "ERR it has ended")
		rigs[i].expect(ticks >= 26, "request %d ended %d ticks after the one before", i, ticks)
	}
	rigs[2].await(requests[2])
	rigs[2].ended(Busy, requests[2]) // It has not had all of its time, and so is worth sending again.
}

func TestALeaderThatGoesLeavesTheSlicesToOtherGroups(t *testing.T) {
	first, second := withBacklog(t), withBacklog(t)
	second.slicer = first.slicer
	first.midway(batchOf(clearBacklog))
	first.depose()
	req := second.submit(batchOf(clearBacklog))
	second.await(req)
	second.expect(second.members() == 24_000, "it ended as %v", req.Outcome)
}

func TestAReadAfterSlicesSeesNoHoldThatEndedMeanwhile(t *testing.T) {
	r := withBacklog(t)
	r.await(r.submit(batchOf("set {k}hold ann px 150")))
	r.midway(batchOf(clearBacklog))
	r.session = 1
	read := r.submit(batchOf("exists {k}hold"))
	r.await(read)
	r.expect(read.Outcome == Done && read.Reply.First().Int == 0, "it ended as %v, and saw %d", read.Outcome, read.Reply.First().Int)
}

func TestAHandoffGoesOnJustAfterSlices(t *testing.T) {
	r := withBacklog(t)
	r.await(r.midway(batchOf(clearBacklog)))
	for _, name := range []string{command.Survey, command.Copy, command.Drain} {
		step := command.Step{Name: name, Copy: 1}
		step.Group, step.To, step.Version = 1, 2, 5
		req := r.submit(step.Batch())
		r.await(req)
		r.expect(req.Reply.First().Int == int64(command.Agreed), "%s got the verdict %d", name, req.Reply.First().Int)
	}
}

// B3404. This script needs about 0.9 s, and a plain address gives up on it after 0.8.
func TestSlicesEndBeforeTheirForwarderGivesUp(t *testing.T) {
	for _, forwarded := range []bool{false, true} {
		r, b := withMembers(t, 100_000), drainingScriptOf(64_000)
		b.Blocking.Confirms = forwarded
		req := r.submit(b)
		took := time.Duration(r.await(req)) * consensus.TickInterval
		if forwarded {
			r.expect(took < patience.Brief && r.members() == 100_000, "after %v, %d members are left", took, r.members())
		} else {
			r.expect(took > patience.Brief && req.Outcome == Done && r.members() < 100_000, "sent directly, it ended as %v after %v, and left %d", req.Outcome, took, r.members())
		}
	}
}
