# B91: no signal said that a leaving node waited for a vouch

**How it showed.** Found by an independent AI model that tested the operator's tools. One of two nodes rebooted while it was being removed. Groups stopped until it was vouched for, but only its log said so.

**Cause.** `status` and `/readyz` told what a replica waits for only if the map wanted it to stay. One that is leaving votes until the move is over.

**Fix.** `status` tells of every replica of a group that is moving, and `/readyz` of every one whose group cannot commit.

**Test.** `tools.TestALeavingNodeSaysThatItWaits`. **Cost.** None.

**Review.** An independent AI model saw the wait in `status` and `/readyz`.
