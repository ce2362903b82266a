package group

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestATurnsWritesLeaveInItAsOneEntry(t *testing.T) {
	r := newRig(t, false)
	first, second := r.add(1), r.add(1)
	r.Flush()
	r.expect(len(r.log) == 2, "the log has %d entries", len(r.log))
	r.acknowledge()
	r.ended(Done, first, second)
	r.expect(r.Status().Keys == 1, "its status is %+v", r.Status())
}

func TestAStartAppliesWhatIsKnownToBeCommitted(t *testing.T) {
	r := newRig(t, false)
	for range 2 {
		r.add(1)
		r.Flush()
		r.acknowledge()
	}
	r.Group = New(r, Load(r.replay[7], kv.New()), plan)
	r.expect(r.Status().Applied == 3 && r.Status().Keys == 1, "a start left it at %+v", r.Status())
}

func TestALeaseAnswersAReadAtOnce(t *testing.T) {
	r := newRig(t, true)
	first := r.get()
	r.Flush()
	r.ended(0, first)
	r.confirm()
	r.ended(Done, first, r.get())
	r.expect(r.Status().Reads == 2, "it counted %d reads", r.Status().Reads)
}

func TestAWriteThatTimedOutLendsItsReplyToNobody(t *testing.T) {
	r := newRig(t, false)
	late, behind := r.add(1), r.get()
	r.Flush()
	r.now += Deadline / 2
	later := r.get()
	r.now += Deadline / 2
	r.tick()
	r.ended(Uncertain, late, behind) // the read must not be sent again, after the later one
	r.seen(late, behind)
	r.confirm()
	r.ended(0, later) // it has seen that write

	next := r.add(10)
	r.Flush()
	r.acknowledge()
	r.found(later, "1")
	r.expect(next.Reply.First().Int == 11, "the next write was told %d", next.Reply.First().Int)
}

func TestAReadWaitsForTheLatestWriteOfItsStream(t *testing.T) {
	r := newRig(t, false)
	first, behind := r.add(1), r.get()
	r.Flush()
	onlyTheFirst := r.acknowledgement()
	r.add(1)
	r.hear(onlyTheFirst)
	read := r.get()
	r.Flush()
	r.confirm()
	r.acknowledge()
	r.confirm()
	r.found(behind, "1")
	r.found(read, "2")

	r.Submit(first) // it is the caller's again
	r.Flush()
	r.acknowledge()
	r.expect(r.unanswered == 0 && r.reign.unconfirmed.head == nil, "a read was taken twice")
}

func TestARequestDoesNotOvertakeOneThatWaitedForTheLeader(t *testing.T) {
	r := newRig(t, false)
	r.elect()
	first := r.add(1)
	r.step(r.acknowledgement())
	r.step(consensus.Message{Kind: consensus.HeartbeatReply})
	r.add(10)
	r.Flush()
	r.acknowledge()
	r.expect(first.Reply.First().Int == 1, "the first was told %d", first.Reply.First().Int)
}

func TestAWaitingRequestIsServedInTheTurnOfTheFirstCommit(t *testing.T) {
	r := newRig(t, false)
	r.elect()
	write := r.add(1)
	r.acknowledge()
	r.acknowledge()
	r.ended(Done, write)
}

func TestAWriteThatWasNeverProposedWaitsToLearnWhereToGo(t *testing.T) {
	r := newRig(t, false)
	write := r.add(1)
	r.hear(consensus.Message{Kind: consensus.Vote, Term: r.term() + 1, Transfer: true})
	r.tick()
	r.ended(0, write)
	r.depose()
	r.expect(write.Outcome == Moved && write.Leader == 2, "it has outcome %d, and leader %d", write.Outcome, write.Leader)
}

// The entry is proposed after the first read, and so shows that the term had not ended then. Nothing shows that for the second.
func TestADeposedLeaderServesOnlyTheReadsThatItsLastEntryFollowed(t *testing.T) {
	r := newRig(t, false)
	r.add(1)
	r.Flush()
	first := r.last()
	write, followed := r.add(1), r.get()
	r.Flush()
	read := r.get()
	r.Flush()
	r.depose()
	for _, e := range []*pb.Entry{first, r.last()} {
		r.hear(consensus.Message{Kind: consensus.Heartbeat, LogTerm: e.GetTerm(), Commit: e.GetIndex()})
	}
	r.ended(Done, write)
	r.found(followed, "2")
	r.ended(Moved, read)
}

// The next entry is of a later term, which would otherwise mean that the write had missed its chance.
func TestAWriteThatASnapshotMayHoldIsUncertain(t *testing.T) {
	r := newRig(t, false)
	write := r.add(1)
	r.Flush()
	term := r.term() + 1
	r.Install(&consensus.Message{Kind: consensus.Install, From: 2, To: 1, Term: term, LogTerm: term, Index: 9, Config: r.replica.Config()}, kv.New())
	r.ended(Uncertain, write)
}

func TestAHandOverProposesWhatWasTakenIn(t *testing.T) {
	r := newRig(t, false)
	write := r.add(1)
	r.HandOver(2)
	r.expect(!r.Status().Serving, "it began no hand-over")
	r.Flush()
	r.acknowledge()
	r.ended(Done, write)
}

func TestCloseAnswersEveryRequest(t *testing.T) {
	r := newRig(t, false)
	read, proposed := r.get(), r.add(1)
	r.HandOver(2)
	waiting := r.add(1)
	r.Close()
	r.ended(Uncertain, read, proposed)
	r.ended(Busy, waiting)
}

func TestTheUnansweredAreBounded(t *testing.T) {
	r := newRig(t, false)
	for range requestsMax {
		r.ended(0, r.get())
	}
	r.ended(Busy, r.get())
	r.expect(r.unanswered == requestsMax, "it holds %d", r.unanswered)
}

func TestAnIdleLeaderMakesOneEntryWhenAHoldIsDue(t *testing.T) {
	r := newRig(t, false)
	r.submit(commandtest.Batch("set", "k", "k", "px", 1000))
	r.Flush()
	r.acknowledge()
	r.tick()
	r.expect(len(r.log) == 2, "it made an entry with nothing due")
	r.now += 2 * time.Second
	r.tick()
	r.tick()
	r.expect(len(r.log) == 3, "it made %d entries, not one", len(r.log)-2)
}

func TestClocksBefore1970AndEmptyEntriesLeaveTheTimeAlone(t *testing.T) {
	r := newRig(t, false)
	r.walls[3] = -5
	r.walls[2] = 900
	clocks := r.credibleClocks()
	r.expect(slices.Equal(clocks, []int64{900, 1000}), "it goes by %v", clocks)
	r.now += time.Second
	r.add(1)
	r.Flush()
	r.acknowledge()
	r.elect()
	r.acknowledge()
	r.expect(r.State().Now() == time.Second, "an empty entry made it %v", r.State().Now())
}

// Just after a start, a peer counts as linked before it has been heard.
func TestAClockThatWasNeverHeardOutvotesNobody(t *testing.T) {
	r := newRig(t, false)
	r.walls = [5]int64{0, 1000, 1 << 24, 0}
	write := r.submit(commandtest.Once(kv.Token{2: 1}, commandtest.Batch("incrby", "k", 0)))
	r.Flush()
	r.acknowledge()
	r.expect(write.Outcome == Done && write.Reply.Err == command.OK, "it got %v", write.Reply.Err)
}

func TestEachTokenOfOneTurnGoesByItsOwnClock(t *testing.T) {
	r := newRig(t, false)
	r.walls = [5]int64{0, 1 << 24, 2 << 24, 0}
	var writes []*Request
	for i, time := range []byte{1, 2, 3, 1} {
		writes = append(writes, r.submit(commandtest.Once(kv.Token{2: time, 15: byte(i)}, commandtest.Batch("incr", "k"))))
	}
	r.Flush()
	r.acknowledge()
	for i, want := range []struct {
		Int int64
		Err command.Error
	}{{Int: 1}, {Int: 2}, {Err: command.TokenTooNew}, {Int: 3}} {
		got := writes[i].Reply
		r.expect(got.First().Int == want.Int && got.Err == want.Err, "write %d got %d, %v", i, got.First().Int, got.Err)
	}
	r.expect(r.Status().TokensRefused == 1, "it counted %d refusals", r.Status().TokensRefused)
}

func TestTheLogIsKeptWhileItIsCheaperToSendThanTheState(t *testing.T) {
	r := newRig(t, false)
	r.submit(commandtest.Batch("set", "k", make([]byte, 10<<10)))
	r.Flush()
	big := r.acknowledgement()
	r.submit(commandtest.Batch("pexpire", "k", 3600_000))
	r.Flush()
	r.acknowledge()
	r.tick()
	catchUp := func(has uint64) consensus.Kind {
		r.replica.Step(&consensus.Message{Kind: consensus.AppendReply, From: 3, To: 1, Term: r.term(), Index: has})
		r.Flush()
		return r.sent[len(r.sent)-1].Kind
	}
	r.expect(catchUp(big.Index-1) == consensus.Install, "the large entry was kept")
	r.expect(catchUp(big.Index) == consensus.Append, "the small one was not")
}

// Effects mean what they did at their own stamps. Applied again, they would make each hold longer.
func TestAStartAppliesNoEntryTwice(t *testing.T) {
	r := newRig(t, false)
	for range 2 {
		r.submit(commandtest.Batch("set", "k", "k", "px", 5000))
		r.commit()
	}
	r.add(1) // its record has the commit index
	r.Flush()
	stored := Load(r.replay[7], kv.New())
	commandtest.Run(stored.State, commandtest.Batch("del", "k"), 0, new(command.Reply))
	r.Group = New(r, stored, plan)
	r.expect(r.Status().Applied == 3 && r.Status().Keys == 0, "a start left it at %+v", r.Status())
}

func TestAFollowerWithNoClientWaitingAppliesAside(t *testing.T) {
	r := newRig(t, false)
	r.overwrite(true)
	r.expect(r.asides == 1, "it made %d jobs", r.asides)
}

func TestOnlyAReplicaWithNoLeaderAndNoMajoritySendsClientsToThoseItCannotReach(t *testing.T) {
	r := newRig(t, false)
	r.ticks, r.unlinked = turnAwayTicks, [5]bool{false, false, true, true}
	r.elect()
	waiting := r.get()
	r.tick()
	r.ended(0, waiting)
	r.acknowledge()
	r.replica.Resign()
	r.tick()
	r.ended(CutOff, waiting)
	r.expect(r.unanswered == 0, "it holds %d", r.unanswered)

	four := placement.Group{Members: []placement.NodeID{1, 2, 3, 4}, Leader: 1, Epoch: 1}
	r.Group = New(r, Load(consensus.Founding(7, 1, four), kv.New()), four)
	r.toName = []placement.NodeID{4} // but it is within reach again
	half := r.get()
	r.tick()
	r.expect(half.Outcome == CutOff && half.Leader != 4, "with half in reach it got %d, and node %d", half.Outcome, half.Leader)
}
