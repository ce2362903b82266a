package open

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

func TestFailoverLosesLargerJobs(t *testing.T) {
	begin(t)
	known.Sometimes(t, 703, showed)
	play(t, "failover-loses-larger-jobs")
}

func TestTicketAfterWrite(t *testing.T) {
	begin(t)
	known.Bug(t, 708, showed)
	play(t, "ticket-after-write")
}

func TestRubyWriteRunsTwice(t *testing.T) {
	begin(t)
	known.Sometimes(t, 710, showed)
	play(t, "ruby-write-runs-twice")
}

func TestCeleryResendsAfterUncertain(t *testing.T) {
	begin(t)
	known.Sometimes(t, 711, showed)
	play(t, "celery-resends-after-uncertain")
}

func TestNewLoginAfterMove(t *testing.T) {
	begin(t)
	known.Sometimes(t, 712, showed)
	play(t, "new-login-after-move")
}

func TestWaitersUseUpFiles(t *testing.T) {
	begin(t)
	known.Sometimes(t, 713, showed)
	play(t, "waiters-use-up-files")
}

func TestDetourHidesNoscript(t *testing.T) {
	begin(t)
	known.Sometimes(t, 714, showed)
	play(t, "detour-hides-noscript")
}

func TestPlainPartialSplit(t *testing.T) {
	begin(t)
	known.Sometimes(t, 715, showed)
	play(t, "plain-partial-split")
}

func TestMinorityKeepsWaiter(t *testing.T) {
	begin(t)
	known.Sometimes(t, 716, showed)
	play(t, "minority-keeps-waiter")
}

func TestGoForgetsNodes(t *testing.T) {
	begin(t)
	known.Sometimes(t, 717, showed)
	play(t, "go-forgets-nodes")
}

func TestStoppedGroupSpreads(t *testing.T) {
	begin(t)
	known.Sometimes(t, 718, showed)
	play(t, "stopped-group-spreads")
}

func TestForgottenFlowsFailRequests(t *testing.T) {
	begin(t)
	known.Sometimes(t, 719, showed)
	play(t, "forgotten-flows-fail-requests")
}

func TestBlockedCallOutwaits(t *testing.T) {
	begin(t)
	known.Sometimes(t, 720, showed)
	play(t, "blocked-call-outwaits")
}

func TestResentPopSleeps(t *testing.T) {
	begin(t)
	known.Sometimes(t, 721, showed)
	play(t, "resent-pop-sleeps")
}

func TestBlmovePassedOver(t *testing.T) {
	begin(t)
	known.Sometimes(t, 729, showed)
	play(t, "blmove-passed-over")
}

func TestStaleExpiry(t *testing.T) {
	begin(t)
	known.Sometimes(t, 730, showed)
	play(t, "stale-expiry")
}

func TestMoveForAGoneClient(t *testing.T) {
	begin(t)
	known.Sometimes(t, 731, showed)
	play(t, "move-for-a-gone-client")
}

func TestBlockNeverEnds(t *testing.T) {
	begin(t)
	known.Sometimes(t, 733, showed)
	play(t, "block-never-ends")
}

func TestReadAcrossGroupsStarves(t *testing.T) {
	begin(t)
	known.Sometimes(t, 734, showed)
	play(t, "read-across-groups-starves")
}

func TestLentKeyNeverComesBack(t *testing.T) {
	begin(t)
	known.Sometimes(t, 735, showed)
	play(t, "lent-key-never-comes-back")
}

func TestOomDeletes(t *testing.T) {
	begin(t)
	known.Sometimes(t, 736, showed)
	play(t, "oom-deletes")
}

func TestHoldOutlives(t *testing.T) {
	begin(t)
	known.Sometimes(t, 737, showed)
	play(t, "hold-outlives")
}

func TestSortPattern(t *testing.T) {
	begin(t)
	known.Bug(t, 738, showed)
	play(t, "sort-pattern")
}

func TestScriptNeverRuns(t *testing.T) {
	begin(t)
	known.Sometimes(t, 739, showed)
	play(t, "script-never-runs")
}

func TestJourneysInAPartialSplit(t *testing.T) {
	begin(t)
	known.Sometimes(t, 740, showed)
	play(t, "journeys-in-a-partial-split")
}

func TestRecoverIgnoresNewerBackup(t *testing.T) {
	begin(t)
	known.Sometimes(t, 745, showed)
	play(t, "recover-ignores-newer-backup")
}

func TestRefillDiscardsSurvivor(t *testing.T) {
	begin(t)
	known.Sometimes(t, 746, showed)
	play(t, "refill-discards-survivor")
}

func TestSalvageIgnoresLastCopy(t *testing.T) {
	begin(t)
	known.Sometimes(t, 748, showed)
	play(t, "salvage-ignores-last-copy")
}

func TestRerunGivesUpSurvivor(t *testing.T) {
	begin(t)
	known.Sometimes(t, 749, showed)
	play(t, "rerun-gives-up-survivor")
}

func TestBadBlockReused(t *testing.T) {
	begin(t)
	known.Sometimes(t, 750, showed)
	play(t, "bad-block-reused")
}

func TestTokenRunsTwiceAfterRecover(t *testing.T) {
	begin(t)
	known.Sometimes(t, 753, showed)
	play(t, "token-runs-twice-after-recover")
}

func TestDifferingReplicaServes(t *testing.T) {
	begin(t)
	known.Sometimes(t, 754, showed)
	play(t, "differing-replica-serves")
}

func TestFoundersOldDirectory(t *testing.T) {
	begin(t)
	known.Sometimes(t, 755, showed)
	play(t, "founders-old-directory")
}

func TestPlanCountsNoKeys(t *testing.T) {
	begin(t)
	known.Sometimes(t, 756, showed)
	play(t, "plan-counts-no-keys")
}

func TestRenamedAfterMovingBack(t *testing.T) {
	begin(t)
	known.Sometimes(t, 757, showed)
	play(t, "renamed-after-moving-back")
}

func TestReadOnlyDiskStaysUp(t *testing.T) {
	begin(t)
	known.Sometimes(t, 758, showed)
	play(t, "read-only-disk-stays-up")
}

func TestRecoveredMapCrashesNode(t *testing.T) {
	begin(t)
	known.Sometimes(t, 760, showed)
	play(t, "recovered-map-crashes-node")
}

func TestRecoveredGroupsLookStopped(t *testing.T) {
	begin(t)
	known.Sometimes(t, 761, showed)
	play(t, "recovered-groups-look-stopped")
}

func TestRestoreClosesLiveGroups(t *testing.T) {
	begin(t)
	known.Sometimes(t, 762, showed)
	play(t, "restore-closes-live-groups")
}

func TestRecoverLeavesGroupsClosed(t *testing.T) {
	begin(t)
	known.Sometimes(t, 763, showed)
	play(t, "recover-leaves-groups-closed")
}

func TestRecoverHangsOnCopies(t *testing.T) {
	begin(t)
	known.Sometimes(t, 764, showed)
	play(t, "recover-hangs-on-copies")
}

func TestTakenForACopy(t *testing.T) {
	begin(t)
	known.Sometimes(t, 765, showed)
	play(t, "taken-for-a-copy")
}

func TestFarBackupNeverEnds(t *testing.T) {
	begin(t)
	known.Sometimes(t, 766, showed)
	play(t, "far-backup-never-ends")
}

func TestFalseDamageAtStop(t *testing.T) {
	begin(t)
	known.Sometimes(t, 767, showed)
	play(t, "false-damage-at-stop")
}

func TestCommentAfterTab(t *testing.T) {
	begin(t)
	known.Bug(t, 768, showed)
	play(t, "comment-after-tab")
}

func TestRestoreOnLossyLinks(t *testing.T) {
	begin(t)
	known.Sometimes(t, 769, showed)
	play(t, "restore-on-lossy-links")
}

func TestSingleNodeNamesWrongFile(t *testing.T) {
	begin(t)
	known.Bug(t, 770, showed)
	play(t, "single-node-names-wrong-file")
}

func TestProfileHoldsExit(t *testing.T) {
	begin(t)
	known.Sometimes(t, 771, showed)
	play(t, "profile-holds-exit")
}

func TestPartialBackupFailsAfterMerge(t *testing.T) {
	begin(t)
	known.Sometimes(t, 772, showed)
	play(t, "partial-backup-fails-after-merge")
}

func TestLostNodesBecomeFounders(t *testing.T) {
	begin(t)
	known.Sometimes(t, 773, showed)
	play(t, "lost-nodes-become-founders")
}

func TestArgvRemembersOtherScripts(t *testing.T) {
	begin(t)
	known.Bug(t, 776, showed)
	play(t, "argv-remembers-other-scripts")
}

func TestLuaPowersDiffer(t *testing.T) {
	begin(t)
	known.Bug(t, 777, showed)
	play(t, "lua-powers-differ")
}

func TestStrangerOutstaysProxy(t *testing.T) {
	begin(t)
	known.Sometimes(t, 785, showed)
	play(t, "stranger-outstays-proxy")
}

func TestOwedCrowdStalls(t *testing.T) {
	begin(t)
	known.Sometimes(t, 786, showed)
	play(t, "owed-crowd-stalls")
}

func TestSlowNumeralsStallANode(t *testing.T) {
	begin(t)
	known.Sometimes(t, 787, showed)
	play(t, "slow-numerals-stall-a-node")
}

func TestStalledJobsStayStuck(t *testing.T) {
	begin(t)
	known.Sometimes(t, 788, showed)
	play(t, "stalled-jobs-stay-stuck")
}

func TestRqCleanupKillsWorkers(t *testing.T) {
	begin(t)
	known.Sometimes(t, 789, showed)
	play(t, "rq-cleanup-kills-workers")
}

func TestEventsNeverResume(t *testing.T) {
	begin(t)
	known.Sometimes(t, 790, showed)
	play(t, "events-never-resume")
}

func TestProxyMemory(t *testing.T) {
	begin(t)
	known.Sometimes(t, 791, showed)
	play(t, "proxy-memory")
}

func TestLogBytesFillsMemory(t *testing.T) {
	begin(t)
	known.Sometimes(t, 792, showed)
	play(t, "log-bytes-fills-memory")
}

func TestRoughTrimRefused(t *testing.T) {
	begin(t)
	known.Bug(t, 793, showed)
	play(t, "rough-trim-refused")
}

func TestScanCannotPassALongMember(t *testing.T) {
	begin(t)
	known.Bug(t, 794, showed)
	play(t, "scan-cannot-pass-a-long-member")
}

func TestLuaRefusesNilArguments(t *testing.T) {
	begin(t)
	known.Bug(t, 795, showed)
	play(t, "lua-refuses-nil-arguments")
}

func TestScriptMessagesTimeOut(t *testing.T) {
	begin(t)
	known.Sometimes(t, 798, showed)
	play(t, "script-messages-time-out")
}

func TestSubscriptionsDropForwarder(t *testing.T) {
	begin(t)
	known.Sometimes(t, 799, showed)
	play(t, "subscriptions-drop-forwarder")
}

func TestFullNodeDropsMessages(t *testing.T) {
	begin(t)
	known.Sometimes(t, 803, showed)
	play(t, "full-node-drops-messages")
}

func TestCeleryResultNeverComes(t *testing.T) {
	begin(t)
	known.Sometimes(t, 812, showed)
	play(t, "celery-result-never-comes")
}

func TestPatternsStopPublishing(t *testing.T) {
	begin(t)
	known.Sometimes(t, 814, showed)
	play(t, "patterns-stop-publishing")
}

func TestScanMissesChange(t *testing.T) {
	begin(t)
	known.Sometimes(t, 821, showed)
	play(t, "scan-misses-change")
}

func TestLeaderKeepsOldMap(t *testing.T) {
	begin(t)
	known.Sometimes(t, 826, showed)
	play(t, "leader-keeps-old-map")
}

func TestMergeStopsTaker(t *testing.T) {
	begin(t)
	known.Sometimes(t, 827, showed)
	play(t, "merge-stops-taker")
}

func TestJourneysStarveSplit(t *testing.T) {
	begin(t)
	known.Sometimes(t, 828, showed)
	play(t, "journeys-starve-split")
}

func TestIntermediateExpiresUnseen(t *testing.T) {
	begin(t)
	known.Sometimes(t, 829, showed)
	play(t, "intermediate-expires-unseen")
}

func TestProxyTakesTheWrongClock(t *testing.T) {
	begin(t)
	known.Sometimes(t, 832, showed)
	play(t, "proxy-takes-the-wrong-clock")
}

func TestOneClientUnreadiesCluster(t *testing.T) {
	begin(t)
	known.Sometimes(t, 850, showed)
	play(t, "one-client-unreadies-cluster")
}

func TestStartOverQuotaExits(t *testing.T) {
	begin(t)
	known.Sometimes(t, 851, showed)
	play(t, "start-over-quota-exits")
}

func TestStuckNewcomerIsReady(t *testing.T) {
	begin(t)
	known.Sometimes(t, 852, showed)
	play(t, "stuck-newcomer-is-ready")
}

func TestFullDiskStopsAllRepairs(t *testing.T) {
	begin(t)
	known.Sometimes(t, 853, showed)
	play(t, "full-disk-stops-all-repairs")
}
