package open

import (
	"flag"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// Several of these scripts need an idle machine for minutes, so CI leaves them out.
var reported = flag.Bool("reported", false, "with -open, also run the scripts of reported_test.go")

func beginReported(t *testing.T) {
	if !*reported {
		t.Skip("this needs -reported=true")
	}
	begin(t)
}

// B3007.
func TestForwarderUsesUpFiles(t *testing.T) {
	beginReported(t)
	play(t, "forwarder-uses-up-files")
}

// B3009.
func TestSpareConnectionsFailRequests(t *testing.T) {
	beginReported(t)
	play(t, "spare-connections-fail-requests")
}

func TestWarmPoolsTakenForAFlood(t *testing.T) {
	beginReported(t)
	known.Sometimes(t, 3010, showed)
	play(t, "warm-pools-taken-for-a-flood")
}

// B3012.
func TestRushOutlastsItsLoad(t *testing.T) {
	beginReported(t)
	play(t, "rush-outlasts-its-load")
}

// B3013.
func TestHealedNodeRefusesClients(t *testing.T) {
	beginReported(t)
	play(t, "healed-node-refuses-clients")
}

func TestPopInDoubtIsLost(t *testing.T) {
	beginReported(t)
	known.Sometimes(t, 2043, showed)
	play(t, "pop-in-doubt-is-lost")
}

func TestKilledProxyRepeatsWrite(t *testing.T) {
	beginReported(t)
	known.Sometimes(t, 3024, showed)
	play(t, "killed-proxy-repeats-write")
}

func TestClusterResendRunsTwice(t *testing.T) {
	beginReported(t)
	known.Sometimes(t, 3025, showed)
	play(t, "cluster-resend-runs-twice")
}

// B3045.
func TestLaterWriteWithoutEarlier(t *testing.T) {
	beginReported(t)
	play(t, "later-write-without-earlier")
}

// B3089.
func TestBranchNotTakenFailsScript(t *testing.T) {
	beginReported(t)
	play(t, "branch-not-taken-fails-script")
}

func TestKeylessFunctionBorrows(t *testing.T) {
	beginReported(t)
	known.Sometimes(t, 3090, showed)
	play(t, "keyless-function-borrows")
}

// B3092.
func TestUnlistedDifferences(t *testing.T) {
	beginReported(t)
	play(t, "unlisted-differences")
}

// B3000 to B3002, and B3004.
func TestFullNodeIsCopied(t *testing.T) {
	beginReported(t)
	play(t, "full-node-is-copied")
}

// B3340.
func TestTwoReadersOutgrowTheBound(t *testing.T) {
	beginReported(t)
	play(t, "two-readers-outgrow-the-bound")
}

// B3400.
func TestUpgradeStopsSales(t *testing.T) {
	beginReported(t)
	play(t, "upgrade-stops-sales") // RELEASE must name a build of 1.2.0.
}

// B3402.
func TestUnrecordedFlush(t *testing.T) {
	beginReported(t)
	play(t, "unrecorded-flush")
}

// B3668.
func TestFirewallHidesALostReply(t *testing.T) {
	beginReported(t)
	play(t, "firewall-hides-a-lost-reply")
}

// B3669.
func TestWriteBehindAPopRunsTwice(t *testing.T) {
	beginReported(t)
	play(t, "write-behind-a-pop-runs-twice")
}

func TestRushEndsSlowly(t *testing.T) {
	beginReported(t)
	known.Sometimes(t, 3603, showed)
	play(t, "rush-ends-slowly")
}

// B3422.
func TestStopRepeatsAWriteBeforeAWait(t *testing.T) {
	beginReported(t)
	play(t, "stop-repeats-a-write-before-a-wait")
}

// B3623.
func TestAStoppedNodeLosesAJobElsewhere(t *testing.T) {
	beginReported(t)
	play(t, "a-stop-elsewhere-loses-a-job")
}

func TestAStoppedProxyLosesAJobElsewhere(t *testing.T) {
	beginReported(t)
	known.Sometimes(t, 3801, showed)
	play(t, "a-stop-elsewhere-loses-a-job", "PROXIES=1")
}

func TestATimeoutRefusesEarlierWrites(t *testing.T) {
	beginReported(t)
	known.Sometimes(t, 3800, showed)
	play(t, "a-timeout-refuses-earlier-writes")
}
