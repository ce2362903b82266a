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

func TestProxyTakesTheWrongClock(t *testing.T) {
	begin(t)
	known.Sometimes(t, 832, showed)
	play(t, "proxy-takes-the-wrong-clock")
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
