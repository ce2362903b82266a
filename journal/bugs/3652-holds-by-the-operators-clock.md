# B3652: `restore --match` timed holds by the operator's clock

**Who found it.** A model that tested the operator's tools on real processes.

**How it showed.** The operator's machine was 20 s ahead of the nodes. A hold with 15 s left was taken for expired, and the status was 0. With that machine behind, an ended hold came back.

**Cause.** The age of a cut was this machine's time less the cut's, which is the cluster's.

**Fix.** The command asks the cluster for its time, and goes by that for an archive. A backup is dated by the machine that took it, so nothing says which of two clocks is right.
If those are over a second apart, or the cluster does not tell its time, the keys that expire are listed, and the status is 3.

**What is left.** A backup that was taken on a machine with a wrong clock, and is put back from one with a right clock, still gives wrong lives.

**Cost.** One `TIME`.

**Test.** `restores.TestAHoldIsPutBackByTheClustersClock`.
