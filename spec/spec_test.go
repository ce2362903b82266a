// Package spec_test runs the models in this directory. README.md describes them.
package spec_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A model without the rules that a size cannot use compiles and runs faster.
var (
	raft     = model{"constants", "log", "replica", "quorum", "disk", "generation", "replication", "election"}
	recovery = slices.Concat(raft, model{"faults", "safety", "trust", "progress"})
	members  = slices.Concat(recovery, model{"members"})
	reads    = slices.Concat(recovery, model{"reads"})
	whole    = slices.Concat(members, model{"reads"})
	healing  = slices.Concat(members, model{"healing"})
	moves    = model{"moves"}
)

func (m model) forked() model { return slices.Concat(m, model{"copies"}) }

// The defaults in constants.murphi are three voters, two terms, two entries and no faults.
const (
	two     = "Ids=2 Founders=2 "
	four    = "Ids=4 Founders=4 "
	five    = "Ids=5 Founders=5 "
	aMove   = "Ids=4 Learners=1 Moves=1 "
	resize  = "Resizes=true Replaces=false "
	twoMore = resize + "Ids=5 Learners=2 LearnersMax=2 Moves=1 "      // three voters become five
	fromOne = resize + "Founders=1 Learners=2 LearnersMax=2 Moves=1 " // one becomes three
	aFork   = "Copies=1 Returns=1 "
	known   = "KnownCopies=true Copies=2 Returns=2 "
	seals   = "Seals=true TermMax=1 IndexMax=4 LowDraws=true " // with room for every change that two faults call for
)

// The properties.
const (
	oneLeader  = "one leader a term"
	stays      = "committed entries stay"
	applies    = "only committed entries are applied"
	confirmed  = "confirmed reads are fresh"
	leased     = "leased reads are fresh"
	elects     = "the documented set can elect"
	keeps      = "no needed replica deletes itself"
	notNeeded  = "a node that may go is not needed"
	moveEnds   = "every move can end"
	rebuilds   = "a group whose move waits can be made whole"
	oneVote    = "a node has one vote"
	leaderSits = "a leader is a voter"
	upToDate   = "a disk that has not gone back is not outdated"
	disowns    = "no record that can never be committed disowns"
	heals      = "every replica can become sound"
	trueAcks   = "acknowledgements are true"
)

type size struct {
	name     string
	model    model
	settings string
}

func TestTheProtocolPasses(t *testing.T) {
	t.Parallel()
	for _, s := range []size{
		{"deceivers", reads, "IndexMax=3 Writes=1 Rivals=1 Deceits=Any Rounds=true Progress=true"},
		{"three terms", recovery, "TermMax=3 Deceits=2"},
		{"slow disk", recovery, "Rivals=1 SlowDisks=1 Crashes=1 Deceits=1"},
		{"every standing", recovery, "Reboots=1 Exposures=1 Deceits=1 Progress=true"},
		{"five voters", recovery, five + "Writes=1 Deceits=2"},
		{"leases", reads, "Writes=1 Crashes=1 Deceits=1 Leases=true HandOvers=true"},
		{"leases and a slow disk", reads, "SlowDisks=1 Crashes=1 Leases=true"},
		{"a move and a deceiver", members, aMove + "IndexMax=4 Deceits=1"},
		{"a move and progress", members, aMove + "TermMax=1 IndexMax=5 Writes=1 Progress=true"},
		{"a move back and progress", members, "Ids=4 Learners=1 Moves=2 TermMax=1 IndexMax=7 Progress=true"},
		{"down to one and back", members, resize + "Ids=2 Founders=2 Moves=2 IndexMax=6 Writes=1 Deceits=1 Progress=true"},
		{"up from one", members, resize + "Ids=2 Founders=1 Learners=1 Moves=1 IndexMax=4 Writes=1 Reboots=1 Deceits=1 Progress=true"},
		{"one to three, progress", members, fromOne + "TermMax=1 IndexMax=4 Reboots=1 Deceits=1 Progress=true"},
		{"one to three, a fork", members.forked(), fromOne + aFork + "IndexMax=3"},
		{"three to five", members, twoMore + "IndexMax=4"},
		{"a fork", reads.forked(), aFork + "Writes=1 Rounds=true Leases=true"},
		{"a fork and progress", members.forked(), aFork + "Seals=true IndexMax=3 Writes=1 Progress=true"},
		{"a fork and a deceiver", recovery.forked(), five + aFork + "TermMax=1 IndexMax=1 Rivals=1 Deceits=1"},
		{"two voters, a fork and a deceiver", reads.forked(), two + aFork + "IndexMax=3 Writes=2 Deceits=1 Rounds=true"},
		{"up from one, a fork and a deceiver", members.forked(), resize + aFork + "Ids=2 Founders=1 Learners=1 Moves=1 IndexMax=4 Deceits=1"},
		{"a majority of known copies", recovery.forked(), known + "IndexMax=3 Writes=2 CalmUntil=3"},
		{"a single node's known copy", recovery.forked(), known + "Ids=1 Founders=1 Writes=1"},
		{"known copies, whose originals reboot", recovery.forked(), known + "ColdReturns=true IndexMax=3 Writes=2 CalmUntil=3"},
		{"damage", recovery, "Damage=true Exposures=1 IndexMax=3 Writes=1 Deceits=1"},
		{"damage and a fork", recovery.forked(), aFork + "Damage=true Exposures=1 Writes=1"},
		{"lost draws", recovery, "LowDraws=true SlowDisks=1 Crashes=1 Reboots=1 Progress=true"},
		{"healing", healing.forked(), seals + aFork + "Deceits=1 IndexMax=5"},
		{"late snapshots", recovery, "LateSnapshots=true TermMax=3 Writes=1 Deceits=1 Progress=true"},
		{"targets", moves, "Nodes=4 Size=3 Ids=5 EpochMax=3"},
	} {
		t.Run(s.name, func(t *testing.T) { s.model.passes(t, s.settings) })
	}
}

// Each is a switch, and a small size at which it matters.
var rules = []struct {
	size
	property string
}{
	{size{"AnswersWaitForDisk", recovery, "SlowDisks=1 Crashes=1"}, stays},
	{size{"OwnAnswersWaitForDisk", recovery, "SlowDisks=1 Crashes=1"}, stays},
	{size{"CommitGoesWithEntries", members, aMove + "IndexMax=5 Crashes=1 CalmUntil=3"}, stays},
	{size{"EmptyDrawsNewId", recovery, "Exposures=1"}, stays},
	{size{"StandingOnDisk", recovery, "Deceits=1 Crashes=1"}, stays},
	{size{"SoleVoterIsDoubted", members, resize + "Ids=2 Founders=1 Learners=1 Moves=1 Deceits=1"}, stays},
	{size{"VoteEchoesIncarnation", recovery, "TermMax=1 Rivals=1 SlowDisks=1 Crashes=1"}, oneLeader},
	{size{"OneGrantATerm", recovery, "TermMax=1 Rivals=1 SlowDisks=1 Crashes=1"}, oneLeader},
	{size{"AmnesiacsNeverCount", recovery, "Exposures=2"}, stays},
	{size{"SpareInVotes", recovery, "Deceits=1"}, stays},
	{size{"SpareInAcks", recovery, five + "Deceits=1"}, stays},
	{size{"SpareInOldHalf", members, aMove + "IndexMax=3 Writes=1 Deceits=1 CalmUntil=3"}, stays},
	{size{"SpareInNewHalf", members, aMove + "IndexMax=4 Writes=1 Deceits=1 CalmUntil=4"}, stays},
	{size{"SpareInHalfOfOne", members, resize + "Ids=2 Founders=2 Moves=1 IndexMax=4 Writes=1 Deceits=1"}, stays},
	{size{"SpareOfTwo", recovery.forked(), two + aFork + "Writes=1 Deceits=1"}, stays},
	{size{"SpareOfFour", recovery.forked(), four + aFork + "Writes=1 Deceits=1"}, stays},
	{size{"SinceInVotes", recovery, "TermMax=1 Rivals=1 Deceits=2"}, oneLeader},
	{size{"SinceInAcks", recovery, "Deceits=2"}, stays},
	{size{"UnsoundStartDraws", recovery, "Writes=1 Deceits=1"}, stays},
	{size{"DrawsDiffer", recovery, "IndexMax=3 Writes=2 Deceits=2 LowDraws=true"}, stays},
	{size{"SpeaksAfterSync", recovery, "LowDraws=true SlowDisks=1 Crashes=1 Reboots=1 Progress=true"}, upToDate},
	{size{"SealsNews", healing, seals + "Deceits=1"}, heals},
	{size{"RecordsOnlyRise", recovery.forked(), aFork + "IndexMax=3 Writes=2 CalmUntil=3"}, stays},
	{size{"RecordsOutliveMembers", members.forked(), "Resizes=true Ids=2 Founders=1 Learners=1 Moves=1 IndexMax=6 Rivals=1 Copies=1 Returns=2 CalmUntil=5"}, oneLeader},
	{size{"TrustAfterCommit", recovery, "IndexMax=3 Writes=2 Deceits=1"}, stays},
	{size{"TrustAfterHolding", members, "Ids=2 Founders=1 Learners=1 Moves=1 TermMax=3 IndexMax=4 Deceits=1 CalmUntil=3"}, stays},
	{size{"TrustAfterSync", members, "Ids=2 Founders=1 Learners=1 Moves=1 IndexMax=4 Rivals=1 SlowDisks=1 Crashes=1 Deceits=1 CalmUntil=3"}, oneLeader},
	{size{"SoundAcksAgain", healing, seals + "Reboots=1 Deceits=1"}, heals},
	{size{"OutdatedNeverCount", recovery.forked(), aFork + "Writes=1"}, stays},
	{size{"OutdatedNeverConfirm", reads.forked(), aFork + "Writes=1 Rounds=true"}, confirmed},
	{size{"OutdatedByWholeLog", members.forked(), aFork + "Seals=true IndexMax=3 Writes=1"}, stays},
	{size{"OutdatedTurnsAmnesiac", recovery.forked(), aFork + "IndexMax=3 Writes=2 CalmUntil=3"}, stays},
	{size{"OnlyLaterLogsOutdate", recovery.forked(), aFork}, disowns},
	{size{"OutdatedSuspectDraws", healing, seals + "Reboots=1 Deceits=1"}, heals},
	{size{"DamageAwaitsNewEntry", recovery, "Damage=true Exposures=1 Writes=1"}, stays},
	{size{"OnlySoundDisksStayLevel", recovery.forked(), aFork + "Damage=true Exposures=1 Writes=1"}, stays},
	{size{"HeartbeatNamesTerm", recovery, "Deceits=1"}, applies},
	{size{"SnapshotSparesLog", recovery, "LateSnapshots=true TermMax=3 IndexMax=3 Writes=1"}, stays},
	{size{"SnapshotKeepsTerm", recovery, "LateSnapshots=true TermMax=3 Writes=1"}, stays},
	{size{"SnapshotEndsCampaign", members, aMove + "LateSnapshots=true IndexMax=4"}, leaderSits},
	{size{"OnlySoundConfirm", reads, "Deceits=1 Rounds=true"}, confirmed},
	{size{"ServesAfterOwnEntry", reads, "Rounds=true"}, confirmed},
	{size{"ConfirmComparesTerms", reads, "Rounds=true"}, confirmed},
	{size{"RoundBeginsAfterRead", reads, "Rounds=true"}, confirmed},
	{size{"CopyIsAmnesiac", recovery.forked(), known}, stays},
	{size{"CopyTakesNoVouch", recovery.forked(), known}, stays},
	{size{"LeftHomeNeverCounts", recovery.forked(), known + "ColdReturns=true IndexMax=3 Writes=2 CalmUntil=3"}, stays},
	{size{"JointConsensus", members, aMove + "IndexMax=3 Writes=1"}, stays},
	{size{"LearnerCatchesUp", members, resize + "Ids=2 Founders=2 Moves=2 TermMax=1 IndexMax=7 Progress=true"}, keeps},
	{size{"ListsFormer", members, aMove + "TermMax=1 IndexMax=4 Progress=true"}, elects},
	{size{"Reports", members, aMove + "TermMax=1 IndexMax=4 Writes=1 Progress=true"}, elects},
	{size{"ReportNamesTerm", members, resize + "Moves=1 IndexMax=3 Writes=2"}, applies},
	// The one rule whose removal has given no wrong answer, but only a false acknowledgement.
	{size{"ReportRaisesTerm", members, aMove + "TermMax=3 IndexMax=3 Lemmas=true"}, trueAcks},
	{size{"ReportEndsCampaign", members, aMove + "IndexMax=4"}, leaderSits},
	{size{"DeletesOnLaterReport", members, "Ids=4 Moves=1 TermMax=1 IndexMax=4 Progress=true"}, keeps},
	{size{"PromiseBarsVotes", reads, "Leases=true"}, leased},
	{size{"PromiseBarsStanding", reads, "Leases=true"}, leased},
	{size{"PromiseBarsOwnPreVote", reads, "SlowDisks=1 Leases=true"}, leased},
	{size{"PromiseAtStart", reads, "Crashes=1 Leases=true"}, leased},
	{size{"HandOverEndsLease", reads, "Leases=true HandOvers=true"}, leased},
	{size{"LeaseFollowsVoters", whole, aMove + "IndexMax=4 Leases=true CalmUntil=3"}, leased},
	{size{"OneDeceiverAtATime", recovery, "Deceits=2"}, stays},
	{size{"CopyDeceivesAtFirst", recovery.forked(), five + aFork + "TermMax=1 IndexMax=1 Rivals=1 Deceits=1"}, oneLeader},
	{size{"CopyStartsUnsound", recovery.forked(), aFork}, stays},
	{size{"VouchEndsOlderCopies", recovery.forked(), aFork}, stays},
	{size{"ReplacesOnSameNode", moves, ""}, oneVote},
	{size{"YieldsLearnersSeat", moves, ""}, moveEnds},
	{size{"RebuildsLeavingVoter", moves, ""}, rebuilds},
	{size{"FollowsNewerTarget", moves, ""}, notNeeded},
	{size{"RecordsNewerEpoch", moves, ""}, moveEnds},
	{size{"EndsAtSameEpoch", moves, ""}, notNeeded},
	{size{"EndsAfterFormer", moves, ""}, notNeeded},
}

func TestEachRuleIsNeeded(t *testing.T) {
	t.Parallel()
	for _, r := range rules {
		settings := r.settings + " " + r.name + "=false"
		if !slices.Equal(r.model, moves) {
			settings = "Lemmas=false " + settings
		}
		t.Run(r.name, func(t *testing.T) { r.model.fails(t, settings, r.property) })
	}
}

func TestEverySwitchIsTried(t *testing.T) {
	_, protocol, _ := strings.Cut(read(t, "constants.murphi"), "-- The protocol.")
	switches := regexp.MustCompile(`(?m)^  (\w+): true;`).FindAllStringSubmatch(protocol+read(t, "moves.murphi"), -1)
	if len(switches) != len(rules) {
		t.Errorf("the models have %d switches, and %d are tried", len(switches), len(rules))
	}
}

func TestLargeSizes(t *testing.T) {
	if !*large {
		t.Skip("needs -large")
	}
	for _, s := range []size{
		{"fork, slow disk", recovery.forked(), aFork + "Writes=1 SlowDisks=1 Crashes=1"},
		{"fork, deceiver", recovery.forked(), aFork + "IndexMax=3 Writes=2 Deceits=1"},
		{"fork, three terms", reads.forked(), aFork + "TermMax=3 IndexMax=3 Writes=1 Rounds=true LateSnapshots=true"},
		{"fork, leases", reads.forked(), aFork + "IndexMax=3 Writes=1 Leases=true HandOvers=true"},
		{"fork, progress", recovery.forked(), aFork + "Writes=1 Reboots=1 Exposures=1 Progress=true"},
		{"fork, damage", recovery.forked(), aFork + "Damage=true Exposures=1 IndexMax=3 Writes=1"},
		{"back and forth", recovery.forked(), "Copies=1 Returns=Any IndexMax=3 Writes=2 Reboots=1"},
		{"two known copies", recovery.forked(), known + "Writes=1"},
		{"two known copies, cold", recovery.forked(), known + "ColdReturns=true Writes=1"},
		{"two forks", recovery.forked(), "Copies=2 Returns=2 IndexMax=3 Writes=2"},
		{"fork, a move", members.forked(), aMove + aFork + "IndexMax=4 Writes=1"},
		{"fork, a move, seals", members.forked(), aMove + aFork + "IndexMax=4 Seals=true"},
		{"fork, added again", members.forked(), "Resizes=true Ids=2 Founders=1 Learners=1 Moves=1 IndexMax=6 Rivals=1 Copies=1 Returns=2 CalmUntil=5"},
		{"four, a fork and a deceiver", recovery.forked(), four + aFork + "Writes=1 Deceits=1"},
		{"five, a fork", reads.forked(), five + aFork + "Writes=1 Rounds=true"},
		{"five, a fork and a deceiver", recovery.forked(), five + aFork + "Writes=1 Deceits=1"},
		{"five, two forks", recovery.forked(), five + "Copies=2 Returns=2 Writes=1"},
		{"resize, slow disk, two deceivers", members, resize + "Founders=2 Learners=1 Moves=1 IndexMax=4 Writes=1 SlowDisks=1 Crashes=1 Deceits=2 CalmUntil=3"},
		{"move, held votes", members, aMove + "IndexMax=4 Rivals=1 SlowDisks=1 Deceits=1 CalmUntil=3"},
		{"move, slow disk, two deceivers", members, aMove + "IndexMax=4 Rivals=1 SlowDisks=1 Crashes=1 Deceits=2 CalmUntil=3"},
		{"move, late snapshots", members, aMove + "IndexMax=4 Deceits=1 LateSnapshots=true"},
		{"late snapshots, slow disk", reads, "TermMax=3 LateSnapshots=true SlowDisks=1 Crashes=1 Deceits=1 Rounds=true"},
		{"four terms", recovery, "TermMax=4 IndexMax=4 Writes=1 Deceits=Any"},
		{"every fault", recovery, "Rivals=1 SlowDisks=1 Crashes=Any Reboots=Any Exposures=Any Deceits=Any"},
		{"slow disks", recovery, "Rivals=1 SlowDisks=3 Crashes=Any Deceits=Any"},
		{"five, three terms", recovery, five + "TermMax=3 IndexMax=3 Deceits=2"},
		{"five, deceivers", recovery, five + "IndexMax=3 Writes=1 Rivals=1 Deceits=Any"},
		{"five, slow disk", recovery, five + "SlowDisks=1 Crashes=1 Deceits=2"},
		{"five, reads", reads, five + "Deceits=1 Rounds=true Leases=true"},
		{"five, a move", members, "Ids=6 Founders=5 Learners=1 Moves=1 IndexMax=4 Deceits=1"},
		{"move, three terms", members, aMove + "TermMax=3 IndexMax=4 Deceits=1"},
		{"move, two deceivers", members, aMove + "IndexMax=4 Writes=1 Deceits=2"},
		{"move, slow disk", members, aMove + "IndexMax=3 SlowDisks=1 Crashes=1 Deceits=1"},
		{"move, rounds", whole, aMove + "IndexMax=4 Deceits=1 Rounds=true"},
		{"move, leases", whole, aMove + "IndexMax=4 Deceits=1 Leases=true"},
		{"move, progress", members, aMove + "IndexMax=4 Deceits=1 Progress=true"},
		{"move, progress, slow disk", members, aMove + "IndexMax=4 Writes=1 TermMax=1 SlowDisks=1 Crashes=1 Deceits=1 Progress=true"},
		{"move back", members, "Ids=4 Learners=1 Moves=2 IndexMax=7 Deceits=1"},
		{"move back, two deceivers", members, "Ids=4 Learners=1 Moves=2 IndexMax=7 Deceits=2"},
		{"move back, progress", members, "Ids=4 Learners=1 Moves=2 IndexMax=7 Progress=true"},
		{"move back, progress, deceiver", members, "Ids=4 Learners=1 Moves=2 TermMax=1 IndexMax=7 Writes=1 Deceits=1 Progress=true"},
		{"two wipes", members, "Ids=5 Learners=2 LearnersMax=2 Moves=2 IndexMax=5 Deceits=1 CalmUntil=4"},
		{"any changes", members, "Resizes=true Founders=2 Moves=Any IndexMax=6 Writes=1 Deceits=1"},
		{"down to one", members, resize + "Ids=2 Founders=2 Moves=2 IndexMax=7 Writes=1 Reboots=1 Deceits=1 Progress=true"},
		{"up from one", members, "Resizes=true Founders=1 Learners=1 Moves=Any IndexMax=5 Writes=1 Deceits=2"},
		{"up from one, slow disk", members, "Resizes=true Ids=2 Founders=1 Learners=1 Moves=1 IndexMax=4 Writes=1 SlowDisks=1 Crashes=1 Exposures=1 Deceits=1"},
		{"resize, progress", members, resize + "Ids=4 Learners=1 Moves=1 TermMax=1 IndexMax=4 Writes=1 Deceits=1 Progress=true"},
		{"one to three", members, fromOne + "IndexMax=4 Writes=1 Reboots=1 Deceits=1"},
		{"three to five, deceiver", members, twoMore + "IndexMax=4 Deceits=1"},
		{"three to five, write", members, twoMore + "IndexMax=3 Writes=1 Deceits=1"},
		{"three to five, fork", members.forked(), twoMore + aFork + "IndexMax=3 CalmUntil=2"},
		{"three to five, progress", members, twoMore + "TermMax=1 IndexMax=4 Deceits=1 Progress=true"},
		{"no term from reports", members, aMove + "TermMax=3 IndexMax=3 Deceits=1 Lemmas=false ReportRaisesTerm=false"},
	} {
		t.Run(s.name, func(t *testing.T) { s.model.passes(t, s.settings) })
	}
}
