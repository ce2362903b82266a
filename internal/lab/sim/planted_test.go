package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A plantedBug is a substitution in the source, made only in a copy. BUG in the
// new text is true when this bug is switched on, so one build serves for all.
type plantedBug struct {
	name           string
	file, old, new string
	scenario       string // must fail,
	complaint      string // and for this reason
}

const (
	invalid  = "the history is not valid"
	stale    = "a stale read"
	lost     = "a committed entry was lost"
	noLeader = "serves after 5 s"

	cannotStart = "cannot start"
	forgotten   = cannotStart + "|has no replica"

	secondHistory = "two leaders in a term|two configurations at an index|" + lost + "|" + stale

	wrongEffect = "an effect is not what its command would do"
	unsent      = "a write that no client sent"
	ranTwice    = "a token ran twice"
)

var plantedBugs = []plantedBug{
	{"reads with no confirmation",
		"core/group/read.go", "if g.replica.Leased() {", "if g.replica.Leased() || BUG {",
		"DeposedLeaderPausedThreeSeconds/confirmed", stale},
	{"a lease that looks at no clock",
		"core/consensus/lease.go", "r.host.Now() < r.lead.leasedUntil", "r.host.Now() < r.lead.leasedUntil || BUG && r.lead.leasedUntil != 0",
		"DeposedLeaderPausedThreeSeconds/leased", stale},
	{"a lease with no margin for drift",
		"core/consensus/lease.go", "time.Duration(start) + LeaseTime", "time.Duration(start) + LeaseTime\nif BUG { l.leasedUntil += DriftMax }",
		"LeadersClockLoses500ms/leased", stale},
	{"a promise forgotten at a restart",
		"core/consensus/replica.go", "\tr.promise()\n", "if !BUG { r.promise() }\n",
		"RestartedFollowersKeepTheirPromise", stale},
	{"a promise that stops only pre-votes",
		"core/consensus/votes.go", "r.promised() && !m.Transfer", "r.promised() && !m.Transfer && !(BUG && m.Kind == Vote)",
		"VoteArrivesAfterAPromise", stale},
	{"a lease from followers that promise nothing",
		"core/consensus/confirm.go", "r.host.Health(f.id.Node()).Leases", "BUG || r.host.Health(f.id.Node()).Leases",
		"LeaderAloneHasLeasesOn", stale},
	{"a lease kept through a hand-over",
		"core/consensus/handover.go", "r.forfeitLease()", "if !BUG { r.forfeitLease() }",
		"HandOverArrivesLate/leased", stale},
	{"a read that joins a round already begun",
		"core/group/read.go", "req.round = g.replica.NextRound()", "req.round = g.replica.NextRound()\nif BUG && g.reign.unconfirmed.head != nil { req.round-- }",
		"ConfirmationsArriveLate", stale},
	{"a read before the term's first commit",
		"core/group/group.go", "\tif g.waiting.head == nil &&", "if BUG && g.reign == nil && g.replica.Leads() && !req.Op.Writes() { new(command.Runner).Read(g.state, req.Op, 0, &req.Reply); g.answer(req, Done) } else if g.waiting.head == nil &&",
		"ReadBeforeTheTermsFirstCommit", stale},
	{"a confirmation one term late",
		"core/consensus/confirm.go", "r.term <= m.Term", "(r.term <= m.Term || BUG && r.term == m.Term+1)",
		"ConfirmedByThoseWhoLostTheNextLeader", stale},
	{"a confirmation from an earlier term",
		"core/consensus/confirm.go", "m.Term != r.lead.term", "m.Term != r.lead.term && !BUG",
		"ConfirmationsOfAnEarlierReign", stale},
	{"a suspect that confirms reads",
		"core/consensus/confirm.go", "r.standing == recovery.Sound", "(BUG || r.standing == recovery.Sound)",
		"RolledBackNodeConfirmsTheOldLeader", stale},

	{"an acknowledgement before fsync",
		"core/consensus/driver.go", "r.held[n].batch <= r.host.Synced()", "(r.held[n].batch <= r.host.Synced() || BUG && r.held[n].Kind == AppendReply)",
		"PowerFailsEverywhereJustAfterAnAcknowledgement", lost},
	{"no fsync",
		"disk/wal/wal.go", "l.file.Sync()", "func() error { if BUG { return nil }; return l.file.Sync() }()",
		"PowerFailsEverywhereJustAfterAnAcknowledgement", "synced data was lost|distrusts a disk that nobody has touched"},
	{"a shortcut that ignores the previous entry's term",
		"core/consensus/follow.go", "m.position() != r.log.last()", "m.position() != r.log.last() && !(BUG && m.Index == r.log.last().Index)",
		"DivergentTailOfTheSameLength", "diverge|" + lost},
	{"no retry table",
		"core/command/run.go", "c.Token == kv.Token{}", "c.Token == kv.Token{} || BUG",
		"RetryReachesALeaderThatHasOnlyASnapshot", wrongEffect},
	{"retry records missing from a snapshot",
		"core/kv/snapshot.go", "writeTable(f.retries)", "if BUG { writeTable(nil) } else { writeTable(f.retries) }",
		"RetryReachesALeaderThatHasOnlyASnapshot", "states diverge|" + ranTwice},
	{"forgotten tokens that run again when the clocks go back",
		"core/command/once.go", "|| d.Spent(made)", "|| !BUG && d.Spent(made)",
		"RetryOutlivesItsRecordAndTheClocksGoBack", ranTwice},
	{"tokens judged by the slowest clock that may be right",
		"core/group/clocks.go", "op.Timely))]", "op.Timely))]; if BUG { c.Agreed = clocks[0] }",
		"AMinorityOfWrongClocksStopsNoToken", "a timely token was refused"},
	{"a watermark in place of spans",
		"core/kv/spans.go", "return spans[i].From <= made", "return BUG || spans[i].From <= made",
		"TokensRunAgainAsSoonAsALeapIsOver", "a timely token was refused"},
	{"expiry by the local clock",
		"core/group/write.go", "return max(g.host.Now()",
		"if BUG { return max(time.Duration(g.host.Health(g.host.Self()).Wall)*time.Millisecond, g.reign.overlay.Sealed()+1) }; return max(g.host.Now()",
		"HoldOutlastsWallClocksAndLeadersAndThenEnds", invalid},
	{"time that passes only with writes",
		"core/group/group.go", "g.proposeTime()", "if !BUG { g.proposeTime() }",
		"HoldEndsOnTimeInAnIdleGroup", "a hold ended late"},
	{"a write refused though it may be committed",
		"core/group/write.go", "q.pop(); req.logged ||", "q.pop(); req.logged && !BUG ||",
		"WriteIsCommittedAfterItsDeadline", "a refused write was committed"},
	{"a torn party hold",
		"core/command/write.go", "if !holds(d, c, key, expiry) {", "if ok := holds(d, c, key, expiry); ok && BUG && c.Verb == Set { d.Put(key, c.Values[0], expiry) } else if !ok {",
		"PartyGetsAllItsSeatsOrNone", unsent},
	{"a read that overtakes its pipeline",
		"core/group/group.go", "g.reign.latest[streamOf(req)] != nil", "g.reign.latest[streamOf(req)] != nil && !BUG",
		"PipelineAcrossAChangeOfLeader", "out of order"},

	// One for each rule of spec/effects.murphi, in its order.
	{"a refusal that does not wait for what it saw",
		"core/group/write.go", "req.after > g.state.Now()", "!BUG && req.after > g.state.Now()",
		"ARefusalSeesAHoldThatIsThenLost", invalid},
	{"a refusal with no round",
		"core/group/write.go", "req.round > g.replica.Confirmed()", "!BUG && req.round > g.replica.Confirmed()",
		"LateAcknowledgementsCommitAHoldThatIsGone", stale + "|" + invalid},
	{"an expiry that is met and not committed",
		"core/kv/draft.go", "|| d.needsStamp {", "|| !BUG && d.needsStamp {",
		"ARefusalMeetsAnExpiryThatIsNotCommitted", invalid},
	{"the overlay read at committed time",
		"core/group/read.go", "\tg.reign.runner.Read(", "if BUG { g.reign.runner.Run(g.reign.overlay.Draft(g.state.Now()), req.Op, g.clocksFor(nil), &req.Reply); req.term, req.after, req.round = g.reign.term, g.reign.overlay.Sealed(), g.replica.NextRound(); g.decided.push(req); return }\ng.reign.runner.Read(",
		"AReadMeetsAPartyThatHasExpiredOnlyForTheLeader", invalid},
	{"an overlay that outlasts its reign",
		"core/kv/overlay.go", "func NewOverlay(s *State) *Overlay {", "var kept = map[*State]*Overlay{}\nfunc NewOverlay(s *State) (o *Overlay) { if BUG { defer func() { if old := kept[s]; old != nil { o.keys = old.keys }; kept[s] = o }() }\n",
		"ALeaderIsDeposedAndElectedAgain", wrongEffect + "|" + invalid},
	{"a reply released by another term's entry",
		"core/group/apply.go", "\tfor g.decided.head != nil && g.decided.head.term < term {", "if BUG && g.decided.head != nil { term = g.decided.head.term }\nfor g.decided.head != nil && g.decided.head.term < term {",
		"ARefusalSeesAHoldThatIsThenLost", invalid},
	{"a key that leaves the overlay with its first write",
		"core/kv/layer.go", "\t\tl.bytes, l.changes[n] =", "if BUG { *l.chain(l.changes[n].hash) = 0 }\nl.bytes, l.changes[n] =",
		"AWriteIsCommittedWhileAnotherToItsKeyIsNot", wrongEffect},
	{"a resend that misses its uncommitted record",
		"core/kv/draft.go", "\tif !found {\n", "if !found || BUG {\n",
		"AResendMeetsItsUncommittedRecord", ranTwice},
	{"a repeat that does not wait for its record",
		"core/group/write.go", "\tdraft.Admit()\n", "if BUG && req.Op.HasToken() && !draft.Records() { g.answer(req, Done); return }\ndraft.Admit()\n",
		"AResendMeetsItsUncommittedRecord", invalid},
	{"a refusal with no record",
		"core/command/once.go", "d.Remember(record)", "if !BUG || d.Changes() { d.Remember(record) }",
		"ACopyOfARefusedWriteFindsTheSeatFree", "a refused write was committed|" + invalid},
	{"a first attempt that looks for no record",
		"core/command/once.go", "case found:", "case found && !(BUG && c.First):",
		"AFirstAttemptComesAfterItsResendWasRefused", ranTwice},
	{"a client that marks its resend", // client.TestALateRefusalIsNotBelieved has the other rule for senders
		"lab/sim/clients.go", "c.first != nil && !c.doubtful", "c.first != nil && (BUG || !c.doubtful)",
		"AFirstAttemptComesAfterItsResendWasRefused", invalid},
	{"a read that overtakes a refusal",
		"core/group/write.go", "\tif reign.overlay.Open() >= entryBytesMax {", "if BUG && !req.logged { delete(reign.latest, streamOf(req)) }\nif reign.overlay.Open() >= entryBytesMax {",
		"AReadFollowsARefusalOnItsConnection", "out of order"},
	{"a request that runs behind one that was turned away",
		"core/group/pipeline.go", "barred := req.pipeline != nil", "barred := !BUG && req.pipeline != nil",
		"PipelineWithARefusedWriteInTheMiddle", "out of order"},
	{"a read that is bounced while the write behind it stays",
		"core/group/group.go", "followed(req) && stays[streamOf(req)]", "followed(req) && stays[streamOf(req)] && (!BUG || req.logged)",
		"AReadStaysWithTheWriteBehindIt", "out of order"},

	{"a vote from a wiped disk",
		"core/engine/engine.go", "consensus.Empty(placement.GroupID(id), e.Self, e.Random())",
		"func() *consensus.Stored { if BUG { return consensus.Founding(placement.GroupID(id), e.Self, g) }; return consensus.Empty(placement.GroupID(id), e.Self, e.Random()) }()",
		"WipedNodeDoesNotVote", lost},
	{"a vote from a rolled-back disk",
		"core/consensus/record.go", "s.standing = max(s.standing, standing)", "if !BUG { s.standing = max(s.standing, standing) }",
		"ThreeOfFiveCannotRuleOutARollback", lost},
	{"a witness that vouches for any log",
		"disk/witness.go", "read.end.has(witnessed)", "(BUG || read.end.has(witnessed))",
		"WitnessExposesARollback", lost},
	{"a known rollback taken for a possible one",
		"disk/witness.go", "\treturn recovery.Amnesiac", "if BUG { return recovery.Suspect }\nreturn recovery.Amnesiac",
		"TwoExposedRollbacksCountForNothing", lost},
	{"the witness written before the doubt",
		"disk/disk.go", "\td.head.doubt = standing", "if BUG { _ = d.witness.write(d.log.Last()) }\nd.head.doubt = standing",
		"KilledAtEveryStepOfDoubting", lost},
	{"a damaged frame passed over",
		"disk/damage.go", "r.replicas.Interrupt(g)", "if !BUG { r.replicas.Interrupt(g) }",
		"ADamagedFrameCostsOnlyItsOwnGroups/data", "misjudges"},
	{"a sole voter taken at its word",
		"core/recovery/tally.go", "needed := Quorum(len(voters))", "needed := Quorum(len(voters))\nif BUG && len(voters) == 1 && !c.Joint() { needed = 1 }",
		"SuspectThatLearnsThatItIsAloneStaysOne", lost},
	{"two of two with a suspect",
		"core/recovery/tally.go", "needed := Quorum(len(voters))", "needed := Quorum(len(voters))\nif BUG && len(voters) == 2 { needed = 2 }",
		"AnOldDirectoryBesideOneDeceiverOfTwoVoters/2", "two leaders in a term"},
	{"a sole node that does not mind what it hears",
		"core/engine/peers.go", "p != nil && p.mapVersion > version", "p != nil && p.mapVersion > version && !BUG",
		"AFounderThatHasHeardOfANewerMapWaitsForIt/cut_off", secondHistory},
	{"a sole node that takes its own word",
		"core/engine/engine.go", "\te.warnSoleVoters()", "if BUG && e.Map.Sole() && e.ticks == consensus.ListenTicks { e.Vouch() }\ne.warnSoleVoters()",
		"AnOldFounderThatNobodyReaches", secondHistory},
	{"a sole node that doubts its own witness",
		"disk/witness.go", "return recovery.Sound\n", "if BUG && d.Sole { return recovery.Suspect }\nreturn recovery.Sound\n",
		"ASoleNodeThatKeepsItsWitnessRestartsUnaided", "did not settle|did not serve"},
	{"a sole voter that does not listen",
		"core/consensus/replica.go", "if !r.listening() {", "if !r.listening() || BUG {",
		"AFounderGoesBackToTheMachineWhereItWasAlone", secondHistory},
	{"a sole voter that stops listening before the map has come",
		"core/engine/engine.go", "Warn(warned)", "Warn(warned && !BUG)",
		"AFounderThatHearsOfANewerMapGoesOnListening", secondHistory},
	{"an old disk that is old only in the groups that have grown",
		"core/engine/engine.go", "exposed && !e.exposed", "exposed && !e.exposed && !BUG",
		"AnOldFounderServesNoGroupThatHasYetToGrow", "last writes it may lack|" + secondHistory},
	{"a founder that believes a map that it never made",
		"core/engine/engine.go", "made < newest", "made < newest && !BUG",
		"AFounderThatIsGivenAMapThatItNeverMadeIsOld", "last writes it lacks"},
	{"a founder that believes any map while it has stored none",
		"core/engine/engine.go", "made < newest", "made < newest && !(BUG && made == 1)",
		"AFounderFromBeforeItsSecondMapIsOld", "last writes it lacks"},
	{"a founder that looks at a map only once it is saved",
		"core/engine/engine.go", "version); e.ticks > 0", "version); e.ticks > 0 && !BUG",
		"AnOldFounderCannotWriteOverTheSign", "last writes it lacks"},
	{"a founder that looks for its map only in what it has applied",
		"core/group/apply.go", "string(e.Key) == key", "string(e.Key) == key && !BUG",
		"AFounderKnowsItsOwnMapInEntriesThatItHasYetToApply", "distrusts a disk"},
	{"a sole voter that waits with no sign",
		"core/engine/engine.go", "warned := ", "warned := BUG && !e.Map.Sole() || ",
		"TheJudgeExcusesNoNeedlessWaitOfASoleVoter/it_has_heard_of_no_newer_map", "a quorum did not serve"},
	{"a sole voter that forgets who has answered",
		"core/consensus/lineage.go", "r.answered = append(r.answered, node)", "if !BUG { r.answered = append(r.answered, node) }",
		"TheJudgeExcusesNoNeedlessWaitOfASoleVoter/it_has_been_answered", "a quorum did not serve"},
	{"a vouch that ends no wait",
		"core/consensus/standing.go", "r.sure || r.standing <= worst", "r.sure || r.standing <= worst && !BUG",
		"TheJudgeExcusesNoNeedlessWaitOfASoleVoter/it_has_been_vouched_for", "a quorum did not serve"},
	{"a quorum that needs its suspect",
		"core/recovery/tally.go", "int { return n/2 + 2", "int { if BUG { return n/2 + 1 }; return n/2 + 2",
		"ThreeOfFiveCannotRuleOutARollback", lost},
	{"three of four with a suspect",
		"core/recovery/tally.go", "needed := Quorum(len(voters))", "needed := Quorum(len(voters))\nif BUG && len(voters) == 4 { needed = 3 }",
		"AnOldDirectoryBesideOneDeceiver/4", "two (votes|leaders) in a term|" + lost},
	{"a suspect's acknowledgement shown in full",
		"core/consensus/leader.go", "\tif !sound {", "if !sound && !BUG {",
		"ForgottenVote/still_a_suspect", "trusted too soon|" + lost},
	{"a suspect cleared by an old entry",
		"core/consensus/standing.go", "|| r.config.Generations.Of(r.id) != r.generation", "|| r.config.Generations.Of(r.id) != r.generation && !(BUG && r.leader != 0 && r.applied.Term == r.term)",
		"ForgottenVote/still_a_suspect", "trusted too soon|" + lost},
	{"a replica that is sound before its disk is",
		"core/consensus/standing.go", "case r.settled():", "case BUG || r.settled():",
		"ALeaderIsNotSoundBeforeItsDiskIs/five", "two leaders in a term|" + lost},
	{"a directory that was left behind is believed",
		"core/consensus/standing.go", "return mark.Standing ==", "return !BUG && mark.Standing ==",
		"ANodeGoesBackToTheMachineThatItLeft", lost},
	{"a confirmation from a directory that was left behind",
		"core/consensus/confirm.go", "|| r.outdated(", "|| !BUG && r.outdated(",
		"ADirectoryThatWasLeftBehindConfirmsNothing", stale},
	{"suspects of different times counted together",
		"core/recovery/recovery.go", "standing == Suspect &&", "!BUG && standing == Suspect &&",
		"TwoDeceiversInTurnVoteForOneCandidate", "two leaders in a term"},
	{"a vote granted again",
		"core/consensus/votes.go", "m.From == r.vote", "m.From == r.vote && !BUG",
		"CandidateCrashesBeforeItsTermIsSynced", "two (leaders|votes) in a term"},
	{"a vote for an earlier incarnation",
		"core/consensus/votes.go", "m.Addressee == r.incarnation", "(BUG || m.Addressee == r.incarnation)",
		"RolledBackLeaderDoesNotWinItsTermAgain", "two leaders in a term"},
	{"a heartbeat believed unchecked",
		"core/consensus/standing.go", "checked.Commit = 0", "if !BUG { checked.Commit = 0 }",
		"HeartbeatDoesNotCommitWhatARollbackBroughtBack", lost},
	{"no snapshot for a follower that has forgotten",
		"core/consensus/snapshot.go", "if r.applied.Index >= acknowledged", "if !BUG && r.applied.Index >= acknowledged",
		"FollowerReturnsWithABadDisk/rolled_back", "did not settle"},
	{"a leader that waits for suspects",
		"core/consensus/leader.go", "if r.standsInTheWay()", "if !BUG && r.standsInTheWay()",
		"LeaderMakesWayForAnElectionInWhichSuspectsCount", "did not serve"},
	{"one voter removed without joint consensus",
		"core/consensus/members.go", "c.Transition = pb.ConfChangeTransitionJointExplicit.Enum()", "if !BUG || change.Add != 0 { c.Transition = pb.ConfChangeTransitionJointExplicit.Enum() }",
		"RollbackJustAfterAVoterWasRemoved/three", lost},

	// These were once real: see docs/bugs.md.
	{"a promise broken by one's own pre-vote",
		"core/consensus/votes.go", "!r.withdrawn && !r.promised()", "!r.withdrawn && (BUG && m.From == r.id || !r.promised())",
		"OwnPreVoteDoesNotBreakAPromise", stale},
	{"a commit learned only from leaders",
		"core/consensus/inquiry.go", "made.Index > r.commit &&", "!BUG && made.Index > r.commit &&",
		"DepartingNodeHasTheLongestLog/three", noLeader},
	{"a learner that only a leader can tell that it votes",
		"core/consensus/inquiry.go", "&& r.holds(made) {", "&& r.holds(made) && !(BUG && !r.config.Votes(r.id)) {",
		"LongestLogIsOnAVoterThatThinksItIsALearner", noLeader},
	{"a leader's word still doubted after vouching",
		"core/consensus/standing.go", "if r.lead != nil {", "if r.lead != nil && !BUG {",
		"VouchingHelpsALeaderThatHasYetToCommit", noLeader},
	{"a leader that stays with no quorum",
		"core/consensus/leader.go", "if r.Wait() < stallTicks", "if BUG || r.Wait() < stallTicks",
		"SuspectBesideAnAmnesiacAsksToBeVouchedFor", "does not say what would end its wait"},
	{"the oldest of many generations forgotten",
		"core/consensus/members.go", "\treturn generations\n", "if BUG && len(generations) > 256 { return generations[1:] }\nreturn generations\n",
		"AReplicaIsRememberedHoweverManyLeaveAfterIt", lost},
	{"a change of members forgotten at a restart",
		"core/consensus/members.go", "r.writeEntries(nil)", "if !BUG { r.writeEntries(nil) }",
		"RestartJustAfterAChangeKeepsItsNewMembers", noLeader},
	{"a move reported over before followers know it",
		"core/consensus/members.go", "r.config.Outgoing,", "func() []membership.ID { if BUG { return nil }; return r.config.Outgoing }(),",
		"MoveIsOverOnlyOnceFollowersKnowIt", noLeader},
	{"members changed by an old map",
		"core/consensus/inquiry.go", "if target.Epoch > r.target.Epoch {", "if BUG { r.target = membership.Target{Epoch: r.wanted.Epoch, Nodes: r.wanted.Members} } else if target.Epoch > r.target.Epoch {",
		"LeaderWithAnOldMapDoesNotMoveTheGroupBack", "moved back"},
	{"former members counted as lost peers",
		"core/engine/peers.go", "e.othersAmong(members))", "e.othersAmong(members))\nif BUG { e.policy.SetPeers(neighbours, neighbours) }",
		"MoveEndsThoughMostFormerMembersHaveGone", noLeader},
	{judgedByItsCell,
		"core/leading/leading.go", "return commits(r.Config())", "return !BUG && commits(r.Config())",
		"AGroupsMajorityIsWillingThoughItsCellHasNone", "avoids leading"},
	{"a witness that vouches across a gap",
		"disk/damage.go", "\t\tr.gap, previous = false, wal.Mark{}", "r.gap = false\nif BUG { defer func(p wal.Mark) { r.end.Before = p }(previous) }\nprevious = wal.Mark{}",
		"TheWitnessDoesNotVouchAcrossAGap", lost + "|" + stale},
	{"a doubt that only its own start heeds",
		"disk/damage.go", "r.replicas.Doubt(h.doubt)", "if !BUG { r.replicas.Doubt(h.doubt) }",
		"ADoubtReachesAReplicaThatWasOutOfSight", lost + "|" + stale},
	{"a log that may begin anywhere",
		"disk/wal/open.go", "r.first > r.oldest", "r.first > r.oldest && !BUG",
		"ASoleNodeWaitsForAMissingFile/oldest_segment", "started without"},
	{"a log that is read from the page cache",
		"disk/wal/open.go", "if err == nil {\n\t\tf.SkipCache()", "if err == nil && !BUG {\n\t\tf.SkipCache()",
		"AFrameThatOnlyThePageCacheHasIsNotReplayed", "synced data is missing"},
	{"a log that may end anywhere",
		"disk/wal/open.go", "!slices.ContainsFunc(r.segments", "!BUG && !slices.ContainsFunc(r.segments",
		"ASoleNodeWaitsForAMissingFile/newest_segment", "started without"},
	{"a base over a replica that is out of sight",
		"core/consensus/replica.go", "; founder {", "; founder || BUG && r.baseBatch == 0 {",
		"AFileThatIsPutBackHelps/oldest_segment,_3", "does not serve"},
	{"a log released though it may have the only copy",
		"core/engine/storage.go", "e.keepsLog()}", "!BUG && e.keepsLog()}",
		"AFileThatIsPutBackHelps/oldest_segment,_3", "does not serve"},
	{"a leader's word that looks at no request",
		"core/group/group.go", "if g.keepsWaiting() {", "if !BUG && g.keepsWaiting() {",
		"AWriteIsLateThoughARoundWasJustConfirmed", "false comfort"},
	{"a disowned directory taken for recovered",
		"lab/sim/model.go", "|| m.sim.ledgers[g].hasChangeBeyond(", "|| !BUG && m.sim.ledgers[g].hasChangeBeyond(",
		"ADirectoryHasNotRecoveredWhileItLacksTheRecordOfItsCopy", "another disk may be lost"},
	{"a map believed that group 0 has not shown",
		"core/engine/storage.go", "e.mapShown == 0 ||", "e.mapShown == 0 && !BUG ||",
		"AnOldMapAmongOldMapsKeepsTheLog", "does not serve"},
	{"a stand-in that retires by its own id",
		"core/consensus/inquiry.go", "!m.Config.NeedsNode(r.host.Self())", "(BUG && !m.Config.Needs(r.id) || !m.Config.NeedsNode(r.host.Self()))",
		"AStandInKeepsTheReplicaThatIsOutOfSight/snapshots,_a_move", "still waits for it"},
	{"a stand-in that drops what it never stored",
		"core/consensus/inquiry.go", "if !r.provisional() {", "if BUG || !r.provisional() {",
		"AStandInThatIsMisledDropsNothing", "does not serve"},
	{lateFramesHeeded,
		"core/consensus/election.go", "return r.host.Overdue(", "return !BUG && r.host.Overdue(",
		"FollowersLeaveALeaderWhoseLinksShrankUnderAWideWindow/it_freezes", "acknowledged no write"},
	{"a snapshot dropped for its term",
		"core/consensus/snapshot.go", "m.Kind != Install ||", "BUG && m.Term < r.term || m.Kind != Install ||",
		"ASnapshotOutlastsASuspectInACrashLoop/suspect", "no write was acknowledged"},
	{"a leader that resigns for the jam of its own snapshots",
		"core/leading/leading.go", "if r.Stalled() && p.outcarried(r)", "if r.Stalled() && (BUG || p.outcarried(r))",
		"ASnapshotOutlastsTheJamThatItMakes", "does not serve"},
	{"loyalty to stragglers",
		"core/consensus/election.go", "return m.leads() && m.Term", "return !BUG && m.leads() && m.Term",
		"StragglersFromADeadLeaderDoNotHoldUpTheElection/confirmed", noLeader},
	{"promises to stragglers",
		"core/consensus/lease.go", "r.promisedRound.behind(round)", "BUG || r.promisedRound.behind(round)",
		"StragglersFromADeadLeaderDoNotHoldUpTheElection/leased", noLeader},
	{"a message to one's own former ID",
		"core/consensus/driver.go", "m.To.Node() != r.host.Self()", "BUG && m.Kind != Ask || m.To.Node() != r.host.Self()",
		"RejoinedReplicaLeadsWhileItsOldIDIsAVoter", "refused a frame"},
	{"two rivals that both go on",
		"core/consensus/election.go", "r.withdrawn = r.withdrawn ||", "r.withdrawn = r.withdrawn || !BUG &&",
		"RivalsOnASlowNetworkDoNotSplitTheVote", "the vote was split"},
	{"withdrawing for a rival that cannot win",
		"core/consensus/election.go", "CouldCommit(rival.Node(), &r.config))", "CouldCommit(rival.Node(), &r.config)) || BUG && r.order(rival) < r.order(r.id)",
		"NobodyWithdrawsForARivalThatCannotWin", "reaches no majority"},
	{"loyalty to a leader that stands again",
		"core/consensus/inquiry.go", "m.From == r.leader", "!BUG && m.From == r.leader",
		"FollowersGiveUpALeaderThatStandsAgain", "had stepped down"},
	{"a long log on a quiet disk",
		"core/engine/checkpoints.go", "\tif spare {", "if spare && !BUG {",
		"AQuietDiskKeepsTheLogShort", "would replay more"},
	{"a leader that does not time its links",
		"core/leading/wait.go", "\t\tif !peer.linked() {", "if BUG { trip = 0 }\nif !peer.linked() {",
		"LeaderWithACongestedUplinkGivesWay/16000", "kept all its groups|was not served|flaps"},
	{neverGivesWay,
		"core/leading/leading.go", "if wait < tolerated &&", "if BUG || wait < tolerated &&",
		"LeaderWithABadDiskGivesWay", noLeader},
	{neverGivesWay, // nor finds itself sluggish, which would cover for that
		"core/leading/leading.go", "!p.sluggish(wait)", "(BUG || !p.sluggish(wait))",
		"ASlowDiskIsNoticedHoweverFarApartTheNodesAre/0s", "still leads"},
	{neverHangsUp,
		"core/leading/leading.go", "if lost && !leads {", "if lost && !leads && !BUG {",
		"FollowersLeaveALeaderWhoseLinksShrankUnderAWideWindow/it_goes_deaf", "acknowledged no write"},
	{neverResigns,
		"core/leading/leading.go", "r.Leads() && p.resigns(", "r.Leads() && !BUG && p.resigns(",
		"LeaderWithACongestedUplinkGivesWay/16000", "kept all its groups|was not served|flaps"},
	{"a link with no window",
		"core/link/window.go", "return min(slackBytes+", "if BUG { return windowBytesMax }; return min(slackBytes+",
		"AWriteThatNeedsSecondsOnANeededLinkGetsThrough", "did not get through"},
	{"a baseline that never rises",
		"core/link/timing.go", "case alone:", "case alone && !BUG:",
		"AMajorityServesWithin5sAtRoundTripsOf400ms", "acknowledged no write"},
	{"heartbeats held back by a drain",
		"core/link/link.go", "|| beats &&", "|| !BUG && beats &&",
		"ARouteThatGrowsInASplitCostsTheMajorityNoLeader", "elections for|acknowledged no write"},
	{"old answers that all wait their turn",
		"core/link/queue.go", "l.subject == about", "l.subject == about && !BUG",
		"ABacklogEndsWithItsLoad/10s", "acknowledged no write"},
	{"an append dropped because heartbeats have passed it",
		"core/consensus/election.go", "(m.Kind != Append ||", "(BUG || m.Kind != Append ||",
		"AWriteThatNeedsSecondsOnANeededLinkGetsThrough", "did not get through|did not serve"},
	{"a leader that gives its large entry no time",
		"core/leading/wait.go", "wait < crossingTime", "!BUG && wait < crossingTime",
		"AWriteThatIsSlowOnEveryLinkGetsThrough/1.4s", "did not get through"},
	{"time without end for a large entry",
		"core/leading/load.go", "crossingTime = 3 * time.Second\n)", "crossingTimeAsItIs = 3 * time.Second\n)\nvar crossingTime = func() time.Duration { if BUG { return time.Hour }; return crossingTimeAsItIs }()",
		"LeadersThatResignTogetherAreNotElectedAgain", "acknowledged no write"},
	{"a write that was thrown away taken in again",
		"core/leading/load.go", "return bytes > writeBytesMin", "return !BUG && bytes > writeBytesMin",
		"AWriteThatNoLinkCanCarryIsRefused", "acknowledged no write"},
	{"a full link compared with idle ones",
		"core/leading/load.go", "peer.load > 0 &&", "!BUG && peer.load > 0 &&",
		"AWriteThatIsSlowOnEveryLinkGetsThrough/1s", "did not get through"},
	{"a hand-over that waits behind a large entry",
		"core/leading/load.go", "p.jammed || r.Wait() >= stuck", "p.jammed || !BUG && r.Wait() >= stuck",
		"ALeaderWithAThinDownlinkGivesWay", "still leads"},
	{"links compared only by their round trips",
		"core/leading/load.go", "return rate > 0 &&", "return !BUG && rate > 0 &&",
		"ALeaderWithAThinUplinkGivesWayOnASlowNetwork", "acknowledged no write|still leads"},
	{"a far link that starts from nothing",
		"core/link/timing.go", "if t.full || beyond(", "if BUG || t.full || beyond(",
		"ALoadThatBeginsOnFarLinksWaitsForNoWindow", "a write waited"},
	{"a large append sent on trust",
		"core/link/window.go", "if bytes <= slackBytes", "if BUG || bytes <= slackBytes",
		"ALargeWriteOnFarAndThinLinksHoldsUpNoOtherGroup", "acknowledged no write"},
	{"a window that is still opening taken for a full link",
		"core/link/link.go", "return l.full ||", "return BUG || l.full ||",
		"ALargeWriteOnFarLinksIsNeitherThrownAwayNorRefused", "acknowledged no write|elections|was refused"},
	{"padding reported as load",
		"core/link/link.go", "l.paddingEnd = l.sent", "if !BUG { l.paddingEnd = l.sent }",
		"PaddingEndsWithTheWriteThatCausedIt", "still full"},
	{"a leader that resigns and stands first",
		"core/consensus/handover.go", "\t\tr.startRaft()\n", "r.startRaft()\nif BUG { return }\n",
		"LeadersThatResignTogetherAreNotElectedAgain", "acknowledged no write"},
	{"a group's own queue held against its leader",
		"core/leading/wait.go", "s.applied != r.Applied()", "!BUG && s.applied != r.Applied()",
		"AnEvenlyOverloadedClusterChangesNoLeaders/one_that_outruns_its_window", "elections"},
	{"a relapse that the same groups feel again",
		"core/leading/leading.go", "= !p.own.reversed", "= !BUG && !p.own.reversed",
		"AFaultThatLastsCostsTwoSeconds/a_thin_uplink", "changed leader at"},
	{"an idle disk that is never tried",
		"core/leading/wait.go", "pending == 0 &&", "!BUG && pending == 0 &&",
		"IdleNodesNoticeThatTheirDisksHang", "want 0 spare"},
	{"snapshot slots shared by all peers",
		"core/engine/storage.go", "\treturn room &&", "if BUG { n := 0; for _, p := range h.neighbours { n += len(p.transfers) }; return n < transfersMax }\nreturn room &&",
		"HungDiskDoesNotKeepSnapshotsFromAHealthyNode", "was not served"},
	{"checkpoints that bring on checkpoints",
		"core/engine/checkpoints.go", "\te.restated, e.logDebt =", "if BUG { return }; e.restated, e.logDebt =",
		"NodeWithNoInputStopsWriting", "with no input"},
	{"an overlay that inherits no keys",
		"core/kv/overlay.go", "o.keys.add(c, len(e.Value)", "if BUG { break }\no.keys.add(c, len(e.Value)",
		"RequestsMeetWhatASlowLeaderHasInherited", wrongEffect + "|" + unsent + "|" + invalid},
	{"a hand-over as soon as a group serves",
		"core/leading/leading.go", "if !r.Current() {", "if !r.Current() && !BUG {",
		"AGroupThatWaitedForSnapshotsServesBeforeItIsHandedOver", "handed over at once"},
	{"a checkpoint believed before it is saved",
		"core/consensus/record.go", "\ts.standing, s.generation = c.standing, c.generation\n", "s.standing, s.generation = c.standing, c.generation\nif BUG { defer rec.saved(c.Group, c.snapshot.Index) }\n",
		"CrashAtEveryStepOfSlowCheckpoints", cannotStart},
	{"a checkpoint ignored once the base before it has gone",
		"core/consensus/record.go", "\tcase s == nil:\n", "case s == nil || BUG && s != rec[group]:\n",
		"CrashAtEveryStepOfSlowCheckpoints", forgotten},
	{"a log released up to where a checkpoint ended",
		"core/consensus/snapshot.go", "r.rebase(c.Position, c.batch)", "if BUG { c.batch = r.written }\nr.rebase(c.Position, c.batch)",
		"CrashAtEveryStepOfSlowCheckpoints", forgotten},
	{"a checkpoint that counts though its file was not saved",
		"core/consensus/snapshot.go", "r.saving == c && saved", "r.saving == c && (saved || BUG)",
		"CheckpointsFailOnAFullDisk", cannotStart},
	{"a checkpoint that outranks a leader's snapshot",
		"core/consensus/snapshot.go", "\tr.process()\n\tif r.saving", "r.process()\nif BUG { r.saving = c }\nif r.saving",
		"CrashAtEveryStepOfASnapshotThatOvertakesACheckpoint", "its base went back"},
	{"a checkpoint that spans a lost frame",
		"core/consensus/record.go", "s.standing, s.baseBatch, s.unsaved = recovery.Amnesiac, 0, nil", "if s.standing, s.baseBatch = recovery.Amnesiac, 0; !BUG { s.unsaved = nil }",
		"AFrameIsLostDuringACheckpoint", "has forgotten something|the whole directory"},
	{"a log that grows while a group is lost",
		"disk/disk.go", "d.incomplete && !c.Sole", "d.incomplete && !c.Sole && !BUG",
		"ALostGroupDoesNotFillTheDisks", "bytes of log"},
	{"a hollow with no bridge",
		"disk/damage.go", "case h.bridge != nil &&", "case h.bridge != nil && !BUG &&",
		"ALostGroupDoesNotFillTheDisks", "does not serve"},
	{"a hollow in what the start found",
		"disk/wal/wal.go", "s.number > l.kept", "s.number > l.kept || BUG",
		"ALaterStartLosesAnotherGroup", "hollows|no replica"},
	{"a bridge that spares those that wrote",
		"disk/bridge.go", "replicas.Condemn(g)", "if !BUG { replicas.Condemn(g) }",
		"ABridgeSparesOnlyThoseThatLostNothing", "has forgotten something|the whole directory"},
	{"a bridge from any frame",
		"disk/damage.go", "h.bridge.anchor == previous.Sum", "(BUG || h.bridge.anchor == previous.Sum)",
		"ABridgeSparesOnlyThoseThatLostNothing", "has forgotten something|the whole directory"},
	{"a bridge that brings back a dropped replica",
		"disk/bridge.go", "delete(replicas, g)", "if !BUG { delete(replicas, g) }",
		"AReplicaThatWasDroppedInAHollowStaysDropped", "is back"},
	{"a log released while a vouch waits",
		"core/engine/storage.go", "if slices.ContainsFunc(e.replicas, wantsCheckpoint)", "if !BUG && slices.ContainsFunc(e.replicas, wantsCheckpoint)",
		"CrashAtEveryStepOfAVouchThatWaits", "only copy is gone|" + cannotStart},
	{"entries taken between saves that fail",
		"core/consensus/replica.go", "Append && r.overlong", "Append && r.overlong && (!BUG || r.saving != nil)",
		"AReplicaThatCannotSaveItsSnapshotTakesNoMoreEntries", "more entries in memory"},
	{"a vouch that waits, and is deaf to signs",
		"core/consensus/lineage.go", "|| r.vouched", "|| r.vouched && !BUG",
		"ASignInOneGroupEndsAVouchThatWaitsInAnother", "it leads a group"},
	{"an idle node that keeps its long log",
		"core/engine/checkpoints.go", "e.logged-h.baseAt > round+share", "e.logged-h.baseAt > round+share && !BUG",
		"AnIdleLogShrinks", "bytes of log"},
	{"an idle node that keeps what it has released",
		"core/engine/checkpoints.go", "e.nudge = e.syncs", "e.nudge = !BUG && e.syncs",
		"AnIdleLogShrinks", "bytes of log"},
	{"one checkpoint a tick",
		"core/engine/checkpoints.go", "\t\t\te.checkpoint(h)\n", "e.checkpoint(h)\nif BUG { return }\n",
		"TheLogIsShortWithManyGroups", "bytes of log"},
	{"a log replayed on one core",
		"core/group/group.go", "\t\tentries, s.replayed =", "if BUG { break }\nentries, s.replayed =",
		"TheLogIsReplayedAsTheDiskIsRead", "left to the engine"},
	{"a data directory whose name is not synced",
		"disk/disk.go", "d.FS.SyncDir(parent)", "func() error { if BUG { return nil }; return d.FS.SyncDir(parent) }()",
		"KilledAtEveryStepOfMakingItsDirectory", "synced data was lost"},
}

const (
	lateFramesHeeded = "loyalty to a frozen leader's queue"
	neverResigns     = "a hand-over stuck in the leader's own queue"
	neverGivesWay    = "a leader that sees no rival"
	neverHangsUp     = "a queue left behind"
	judgedByItsCell  = "a node that is willing only if its cell has a majority"
)

// In these bugs' scenarios another rule covers for them, so that is off both with the bug and without.
var covered = map[string]string{
	"a leader that resigns for the jam of its own snapshots": "a snapshot dropped for its term",
	"one voter removed without joint consensus":              "two of two with a suspect|" + noGuards,
	"loyalty to stragglers":                                  lateFramesHeeded,
	"promises to stragglers":                                 lateFramesHeeded,
	neverResigns:                                             lateFramesHeeded,
	neverHangsUp:                                             lateFramesHeeded,
	lateFramesHeeded:                                         neverResigns,
	"a leader that waits for suspects":                       neverGivesWay,
	"a leader that stays with no quorum":                     neverGivesWay,
	"loyalty to a leader that stands again":                  neverHangsUp,
	"former members counted as lost peers":                   judgedByItsCell,
}

func TestPlantedBugsAreCaught(t *testing.T) {
	binary := buildWithPlantedBugs(t, ".", "test", "-c", "-vet=off")
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Setenv("PLANTED_TOO", cmp.Or(covered[bug.name], noGuards))
			only := "-test.run=^Test" + strings.Replace(bug.scenario, "/", "$/", 1) + "$"
			if out, err := runPlanted(binary, "", only); err != nil {
				t.Fatalf("the scenario fails with no bug switched on:\n%s", out)
			}
			if out, err := runPlanted(binary, bug.name, only); err == nil || !regexp.MustCompile(bug.complaint).MatchString(out) {
				t.Errorf("Test%s should have failed with %q:\n%s", bug.scenario, bug.complaint, out)
			}
		})
	}
}

func runPlanted(binary, bug string, args ...string) (string, error) {
	cmd := exec.Command(binary, append(args, fmt.Sprint("-first=", *first))...)
	cmd.Env = append(os.Environ(), "PLANTED_BUG="+bug)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// buildWithPlantedBugs runs a go command that compiles a package over the altered copies.
func buildWithPlantedBugs(t *testing.T, pkg string, command ...string) (binary string) {
	internal, _ := filepath.Abs("../..")
	sources := map[string]string{}
	for _, bug := range slices.Concat(plantedBugs, spreadBugs) {
		name := filepath.Join(internal, bug.file)
		if sources[name] == "" {
			text, err := os.ReadFile(name)
			if err != nil {
				t.Fatal(err)
			}
			sources[name] = string(text)
		}
		if n := strings.Count(sources[name], bug.old); n != 1 {
			t.Fatalf("%s has %q %d times, not once: plant %q anew in planted_test.go", bug.file, bug.old, n, bug.name)
		}
		sources[name] = strings.Replace(sources[name], bug.old, strings.ReplaceAll(bug.new, "BUG", fmt.Sprintf("(planted == %[1]q || plantedToo(%[1]q))", bug.name)), 1)
		sources[filepath.Join(filepath.Dir(name), "planted.go")] = fmt.Sprintf(
			`package %s; import ("os"; "slices"; "strings"); var planted, plantedOthers = os.Getenv("PLANTED_BUG"), strings.Split(os.Getenv("PLANTED_TOO"), "|")
			func plantedToo(name string) bool { return slices.Contains(plantedOthers, name) }`, filepath.Base(filepath.Dir(bug.file)))
	}

	dir, copies := t.TempDir(), map[string]string{}
	write := func(name string, text []byte) string {
		name = filepath.Join(dir, name)
		if err := os.WriteFile(name, text, 0o600); err != nil {
			t.Fatal(err)
		}
		return name
	}
	for name, text := range sources {
		copies[name] = write(fmt.Sprint(len(copies), ".go"), []byte(text))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": copies})
	binary = filepath.Join(dir, "planted.test")
	if out, err := exec.Command("go", append(command, "-overlay", write("overlay.json", overlay), "-o", binary, pkg)...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}
