package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var hunt = flag.Int("hunt", 0, "also play up to this many seeds against each planted bug, and say how many notice")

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
)

var plantedBugs = []plantedBug{
	{"reads with no confirmation",
		"replica/read.go", "if r.leased() {", "if r.leased() || BUG {",
		"DeposedLeaderPausedThreeSeconds/confirmed", stale},
	{"a lease that looks at no clock",
		"replica/lease.go", "r.host.Now() < r.lead.leasedUntil", "r.host.Now() < r.lead.leasedUntil || BUG && r.lead.leasedUntil != 0",
		"DeposedLeaderPausedThreeSeconds/leased", stale},
	{"a lease with no margin for drift",
		"replica/lease.go", "time.Duration(start) + LeaseTime", "time.Duration(start) + LeaseTime\nif BUG { l.leasedUntil += DriftMax }",
		"LeadersClockLoses500ms/leased", stale},
	{"a promise forgotten at a restart",
		"replica/replica.go", "\tr.promise()\n", "if !BUG { r.promise() }\n",
		"RestartedFollowersKeepTheirPromise", stale},
	{"a lease kept through a hand-over",
		"replica/leader.go", "r.forfeitLease()", "if !BUG { r.forfeitLease() }",
		"HandOverArrivesLate/leased", stale},
	{"a read that joins a round already begun",
		"replica/read.go", "req.serial = l.round + 1", "req.serial = l.round + 1\nif BUG && l.unconfirmed.head != nil { req.serial = l.round }",
		"ConfirmationsArriveLate", stale},
	{"a read before the term's first commit",
		"replica/submit.go", "r.waiting.head == nil && r.serving()", "r.waiting.head == nil && r.serving() || BUG && r.lead != nil && !req.Op.Writes()",
		"ReadBeforeTheTermsFirstCommit", stale},

	{"an acknowledgement before fsync",
		"replica/replica.go", "r.held[n].batch <= r.host.Synced()", "(r.held[n].batch <= r.host.Synced() || BUG && r.held[n].Kind == AppendReply)",
		"PowerFailsEverywhereJustAfterAnAcknowledgement", lost},
	{"no fsync",
		"wal/wal.go", "l.file.Sync()", "func() error { if BUG { return nil }; return l.file.Sync() }()",
		"PowerFailsEverywhereJustAfterAnAcknowledgement", "synced data was lost|distrusts a disk that nobody has touched"},
	{"a vote request sent before its term is synced",
		"replica/replica.go", "r.hold(fromRaft(m))", "if BUG { r.sendRaft(m) } else { r.hold(fromRaft(m)) }",
		"CandidateCrashesBeforeItsTermIsSynced", "two leaders in a term"},
	{"no retry table",
		"kv/write.go", "c.Token == Token{}", "c.Token == Token{} || BUG",
		"RetryReachesALeaderThatHasOnlyASnapshot", invalid},
	{"retry records missing from a snapshot",
		"kv/snapshot.go", "f.forgotten(e.rank, e.expiry)", "BUG || f.forgotten(e.rank, e.expiry)",
		"RetryReachesALeaderThatHasOnlyASnapshot", "states diverge"},
	{"a watermark that follows the clocks back",
		"kv/once.go", "made < max(s.watermark, s.Agreed-retryWindowMillis)", "made < s.Agreed-retryWindowMillis || !BUG && made < s.watermark",
		"RetryOutlivesItsRecordAndTheClocksGoBack", invalid},
	{"expiry by the local clock",
		"replica/write.go", "return r.host.Now() + r.lead.clockOffset",
		"if BUG { return time.Duration(r.host.Health(r.host.Self()).Wall) * time.Millisecond }; return r.host.Now() + r.lead.clockOffset",
		"HoldOutlastsWallClocksAndLeadersAndThenEnds", invalid},
	{"time that passes only with writes",
		"replica/leader.go", "r.proposeTime()", "if !BUG { r.proposeTime() }",
		"HoldEndsOnTimeInAnIdleGroup", "a hold ended late"},
	{"a write refused though it may be committed",
		"replica/submit.go", "\t\tr.endWrite(r.proposed.pop(), Uncertain)\n\t}\n\tfor r.waiting", "if BUG { r.endWrite(r.proposed.pop(), Busy); continue }\nr.endWrite(r.proposed.pop(), Uncertain)\n}\nfor r.waiting",
		"WriteIsCommittedAfterItsDeadline", "a refused write was committed"},
	{"a torn party hold",
		"kv/write.go", "if !s.holds(c, key, expiry) {", "if ok := s.holds(c, key, expiry); ok && BUG && c.Verb == Set { s.set(key, c.Values[0], expiry) } else if !ok {",
		"PartyGetsAllItsSeatsOrNone", invalid},
	{"a read that overtakes its pipeline",
		"replica/submit.go", "write != nil {", "write != nil && !BUG {",
		"PipelineAcrossAChangeOfLeader", "out of order"},

	{"a vote from a wiped disk",
		"engine/engine.go", "e.start(replica.Empty(placement.GroupID(id)))",
		"if BUG { e.start(replica.Founding(placement.GroupID(id), e.Self, g.Members)) } else { e.start(replica.Empty(placement.GroupID(id))) }",
		"WipedNodeDoesNotVote", lost},
	{"a vote from a rolled-back disk",
		"replica/record.go", "s.suspect = true", "s.suspect = !BUG",
		"ThreeOfFiveCannotRuleOutARollback", lost},
	{"a witness that vouches for any log",
		"disk/disk.go", "m == witnessed", "m == witnessed || BUG && witnessed.Batch != 0",
		"WitnessExposesARollback", lost},
	{"three witnesses of five",
		"replica/rejoin.go", "missing = max(missing, needed)", "if BUG { needed-- }; missing = max(missing, needed)",
		"ThreeOfFiveCannotRuleOutARollback", lost},
	{"no fence",
		"replica/rejoin.go", "\t\tr.ask()\n\t\treturn", "if BUG { r.fence -= 2 }\n\t\tr.ask()\n\t\treturn",
		"ForgottenAcknowledgement", lost},
	{"a fence one term short",
		"replica/rejoin.go", "\t\tr.ask()\n\t\treturn", "if BUG { r.fence-- }\n\t\tr.ask()\n\t\treturn",
		"ForgottenVote", "two votes in a term"},
	{"no floor",
		"replica/rejoin.go", "r.resume(floor)", "if BUG { floor = Position{} }; r.resume(floor)",
		"FloorOutlivesItsHolder", lost},
	{"a pre-vote granted from an older term",
		"replica/election.go", "r.raiseTerm(m.Term - 1)", "if !BUG { r.raiseTerm(m.Term - 1) }",
		"ForgottenVoteForACandidateThatRanAhead", "two votes in a term"},
	{"an old pre-vote counted again",
		"replica/election.go", "m.Reject || m.Term == r.term+1", "BUG || m.Reject || m.Term == r.term+1",
		"RepeatedPreVotesDoNotLetACandidateRunAhead", "ran ahead"},
	{"one voter removed without joint consensus",
		"replica/members.go", "slices.ContainsFunc(changes, r.changesVoters)", "!BUG && slices.ContainsFunc(changes, r.changesVoters)",
		"RollbackJustAfterAVoterWasRemoved", lost},

	// These were once real: see docs/bugs.md.
	{"waiting for an ID that has an heir",
		"replica/rejoin.go", "p.From != id &&", "!BUG && p.From != id &&",
		"RebootWhileAnotherNodeIsRejoining", noLeader},
	{"a floor set by a learner",
		"replica/rejoin.go", "r.freshestConfig().votes(p.From)", "(BUG || r.freshestConfig().votes(p.From))",
		"RebootWhileAnotherNodeIsRejoining", noLeader},
	{"a fence against a sound majority",
		"replica/rejoin.go", "&& r.othersCanElect()", "&& r.othersCanElect() && !BUG",
		"RebootedNodeLeavesASoundMajorityToItsElection", "a fence spoiled"},
	{"a change of members forgotten at a restart",
		"replica/apply.go", "r.writeEntries(nil)", "if !BUG { r.writeEntries(nil) }",
		"RestartJustAfterAChangeKeepsItsNewMembers", noLeader},
	{"a move reported over before followers know it",
		"replica/apply.go", "r.lead.settlesAt = r.log.last().Index + 1", "if !BUG { r.lead.settlesAt = r.log.last().Index + 1 }",
		"MoveIsOverOnlyOnceFollowersKnowIt", noLeader},
	{"a joint configuration that nobody leaves",
		"replica/write.go", "r.applied.Index < r.lead.settlesAt", "r.applied.Index < r.lead.settlesAt && !(BUG && r.config.joint())",
		"IdleGroupFinishesAChangeAfterAFailedHandOver", "did not settle"},
	{"former members counted as lost peers",
		"engine/peers.go", "e.peersAmong(members)", "e.peersAmong(members)\nif BUG { e.partners = e.neighbours }",
		"MoveEndsThoughMostFormerMembersHaveGone", noLeader},
	{"members changed by an old map",
		"replica/members.go", "r.host.MapVersion() < r.config.MapVersion", "!BUG && r.host.MapVersion() < r.config.MapVersion",
		"LeaderWithAnOldMapDoesNotMoveTheGroupBack", "moved back"},
	{"a damaged replica left in the log",
		"disk/snapshot.go", "len(drops) > 0", "len(drops) > 0 && !BUG",
		"ReplicaWithADamagedSnapshotIsGivenUpForGood", "given up twice"},
	{"loyalty to stragglers",
		"replica/replica.go", "if r.overtaken(m)", "if r.overtaken(m) && !BUG",
		"StragglersFromADeadLeaderDoNotHoldUpTheElection/confirmed", noLeader},
	{"promises to stragglers",
		"replica/lease.go", "r.promisedRound.behind(round)", "BUG || r.promisedRound.behind(round)",
		"StragglersFromADeadLeaderDoNotHoldUpTheElection/leased", noLeader},
	{"deadlines checked only at the head of a queue",
		"replica/submit.go", "all := *q", "if BUG && !q.overdue(now) { return }\nall := *q",
		"ReadBehindAWriteIsAnsweredByItsDeadline", "outlived its deadline"},
	{"a message to one's own former ID",
		"replica/replica.go", "m.To.Node() == r.host.Self()", "!BUG && m.To.Node() == r.host.Self()",
		"RejoinedReplicaLeadsWhileItsOldIDIsAVoter", "refused a frame"},
	{"two rivals that both go on",
		"replica/election.go", "r.withdrawn && !m.Reject", "!BUG && r.withdrawn && !m.Reject",
		"RivalsOnASlowNetworkDoNotSplitTheVote", "the vote was split"},
	{"withdrawing for a rival that cannot win",
		"replica/election.go", "r.host.Health(rival.Node()).Fit", "(BUG || r.host.Health(rival.Node()).Fit)",
		"NobodyWithdrawsForARivalThatCannotWin", "reaches no majority"},
	{"loyalty to a leader that stands again",
		"replica/election.go", "m.From == r.leader &&", "!BUG && m.From == r.leader &&",
		"FollowersGiveUpALeaderThatStandsAgain", "had stepped down"},
	{"a long log on a quiet disk",
		"engine/storage.go", "e.now.Monotonic >= e.spareAt", "!BUG && e.now.Monotonic >= e.spareAt",
		"AQuietDiskKeepsTheLogShort", "would replay more"},
	{"a log replayed on one core",
		"disk/snapshot.go", "s.ReplayWrites()", "if !BUG { s.ReplayWrites() }",
		"TheLogIsReplayedAsTheDiskIsRead", "left to the engine"},
	{"a data directory whose name is not synced",
		"disk/disk.go", "d.FS.SyncDir(parent)", "func() error { if BUG { return nil }; return d.FS.SyncDir(parent) }()",
		"KilledAtEveryStepOfMakingItsDirectory", "synced data was lost"},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	binary := buildWithPlantedBugs(t, ".", "test", "-c", "-vet=off")
	run := func(bug string, args ...string) (string, error) {
		cmd := exec.Command(binary, append(args, fmt.Sprint("-first=", *first))...)
		cmd.Env = append(os.Environ(), "PLANTED_BUG="+bug)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			only := "-test.run=^Test" + strings.Replace(bug.scenario, "/", "$/", 1) + "$"
			if out, err := run("", only); err != nil {
				t.Fatalf("the scenario fails with no bug switched on:\n%s", out)
			}
			if out, err := run(bug.name, only); err == nil || !regexp.MustCompile(bug.complaint).MatchString(out) {
				t.Errorf("Test%s should have failed with %q:\n%s", bug.scenario, bug.complaint, out)
			}
			if *hunt > 0 {
				out, _ := run(bug.name, "-test.run=^TestSeeds$", "-test.v", fmt.Sprint("-seeds=", *hunt))
				tallies := regexp.MustCompile(`(\d+) of \d+ seeds in \S+ (\d+) failed`).FindAllStringSubmatch(out, -1)
				last := tallies[len(tallies)-1]
				t.Logf("%s: noticed by %s of %s seeds", bug.name, last[2], last[1])
			}
		})
	}
}

// buildWithPlantedBugs runs a go command that compiles a package over the altered copies.
func buildWithPlantedBugs(t *testing.T, pkg string, command ...string) (binary string) {
	internal, _ := filepath.Abs("..")
	sources := map[string]string{}
	for _, bug := range plantedBugs {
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
		sources[name] = strings.Replace(sources[name], bug.old, strings.ReplaceAll(bug.new, "BUG", fmt.Sprintf("(planted == %q)", bug.name)), 1)
		sources[filepath.Join(filepath.Dir(name), "planted.go")] = fmt.Sprintf(
			"package %s; import \"os\"; var planted = os.Getenv(\"PLANTED_BUG\")", filepath.Dir(bug.file))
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
