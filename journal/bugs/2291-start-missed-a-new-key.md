# B2291: `standby start` missed a key that had just been written

**How it showed.** The command did not refuse a second cluster that had been given a key a few milliseconds before. The group with that key refused to follow, so nothing was lost, but the cluster was closed and the command never ended. It was never in a release.

**Cause.** It counts keys in the nodes' statuses, which are renewed every 50 ms.

**Fix.** It also asks each node's engine whether it has a key, which shows every write that has been acknowledged. The group's own refusal covers one that comes during the command.
The first fix only waited for 250 ms before it counted, which a busy node could outlast.

**Test.** `TestAStandbyThatCannotServeAsOneIsRefusedWithTheCause` failed in two of six copies that ran together.
