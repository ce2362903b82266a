package open

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

func TestSlowReadersDrainQueue(t *testing.T) {
	begin(t)
	known.Sometimes(t, 701, showed)
	play(t, "slow-readers-drain-queue")
}

func TestBurstRunsTwice(t *testing.T) {
	begin(t)
	known.Sometimes(t, 705, showed)
	play(t, "burst-runs-twice")
}

func TestCeleryResendsAfterUncertain(t *testing.T) {
	begin(t)
	known.Sometimes(t, 711, showed)
	play(t, "celery-resends-after-uncertain")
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

func TestBlmovePassedOver(t *testing.T) {
	begin(t)
	known.Sometimes(t, 729, showed)
	play(t, "blmove-passed-over")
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

func TestScriptNeverRuns(t *testing.T) {
	begin(t)
	known.Bug(t, 739, showed)
	play(t, "script-never-runs")
}

func TestJourneysInAPartialSplit(t *testing.T) {
	begin(t)
	known.Sometimes(t, 740, showed)
	play(t, "journeys-in-a-partial-split")
}

func TestLuaPowersDiffer(t *testing.T) {
	begin(t)
	known.Sometimes(t, 777, showed)
	play(t, "lua-powers-differ")
}

func TestOwedCrowdStalls(t *testing.T) {
	begin(t)
	known.Sometimes(t, 786, showed)
	play(t, "owed-crowd-stalls")
}

func TestComparisonsStallANode(t *testing.T) {
	begin(t)
	known.Sometimes(t, 787, showed)
	play(t, "comparisons-stall-a-node")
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

func TestProxyMemory(t *testing.T) {
	begin(t)
	known.Sometimes(t, 791, showed)
	play(t, "proxy-memory")
}

func TestScriptMessagesTimeOut(t *testing.T) {
	begin(t)
	known.Sometimes(t, 798, showed)
	play(t, "script-messages-time-out")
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

func TestJourneysStarveSplit(t *testing.T) {
	begin(t)
	known.Sometimes(t, 828, showed)
	play(t, "journeys-starve-split")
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

func TestLedgerMissesADeletedFeed(t *testing.T) {
	begin(t)
	known.Bug(t, 860, showed)
	play(t, "ledger-misses-a-deleted-feed")
}

func TestResentRequestLosesItsMessages(t *testing.T) {
	begin(t)
	known.Sometimes(t, 861, showed)
	play(t, "resent-request-loses-its-messages")
}

func TestUnknownScriptFailsTransaction(t *testing.T) {
	begin(t)
	known.Bug(t, 863, showed)
	play(t, "unknown-script-fails-transaction")
}

func TestPartialBackupDropsHealthyGroups(t *testing.T) {
	begin(t)
	known.Sometimes(t, 866, showed)
	play(t, "partial-backup-drops-healthy-groups")
}

func TestBackupHasNoDetour(t *testing.T) {
	begin(t)
	known.Sometimes(t, 868, showed)
	play(t, "backup-has-no-detour")
}

func TestOldBuildServesAfterFinish(t *testing.T) {
	begin(t)
	known.Sometimes(t, 869, showed)
	play(t, "old-build-serves-after-finish", oldBuild(t, "0d1a02ad"))
}

func TestPopAcrossGroupsForgetsItsItem(t *testing.T) {
	begin(t)
	known.Sometimes(t, 916, showed)
	play(t, "pop-across-groups-forgets-its-item")
}

func TestLongPatienceDoublesWrites(t *testing.T) {
	begin(t)
	known.Sometimes(t, 918, showed)
	play(t, "long-patience-doubles-writes")
}

func TestPoppedItemsFillMemory(t *testing.T) {
	begin(t)
	known.Sometimes(t, 920, showed)
	play(t, "popped-items-fill-memory")
}

func TestJourneysShareAConnection(t *testing.T) {
	begin(t)
	known.Sometimes(t, 922, showed)
	play(t, "journeys-share-a-connection")
}

func TestCrowdBorrowsOneKey(t *testing.T) {
	begin(t)
	known.Sometimes(t, 923, showed)
	play(t, "crowd-borrows-one-key")
}

func TestScriptFloodStarvesCallers(t *testing.T) {
	begin(t)
	known.Sometimes(t, 924, showed)
	play(t, "script-flood-starves-callers")
}
