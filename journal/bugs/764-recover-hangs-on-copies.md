# B764. `recover` founded groups that could elect no leader

**Found by:** a model that tested the operator's tools.

**How it showed.** Two survivors ran on copies, and one new node joined. The command waited, and no later run helped.

**Cause.** The voters were chosen whatever their standing, and a copy counts only once a leader has recorded its generation.

**Fix.** The snapshot on which the group is founded records the source's generation. So the source counts, and its original, if that ever starts, is outdated for every replica that could lead.
The plan is refused if the voters still have no majority, which takes more than two survivors that doubt their disks.

The first fix only refused, until three new nodes waited. Also, the generations that the old log had recorded were lost on their way through the command's JSON. The source now takes them from its own log.

**Tests:** `TestTwoCopiesAndOneNewNodeAreEnough` and `TestNoGroupIsFoundedOnVotersThatCouldNotElect`.

**Cost.** None.
