# B85: a single node refused to start over a gap that had cost it nothing

**How it showed.** Found by reading, in a review of [B73](73-a-lost-group-fills-disks.md), and then by a test. A cluster had shrunk to one node, whose log still had a hollow. Its witness showed that the end of the log was gone,
so it waited. At its next start, as after putting that end back, it exited, and asked for a file that it had itself deleted. So it could never be vouched for.

**Cause.** A single node does not start if its log has a gap and it lacks a group. But after a start that found the disk old, every group counts as lacking, and any earlier gap took the blame, healed or not.

**Fix** ([damage.go](../../internal/disk/damage.go)). If all groups are whole just before such a start's first frame, the gaps before that do not stop the node. A file that is missing right there still does, and so does any that cost a group.

**Test.** `disk.TestAnOldHollowDoesNotKeepASoleNodeFromStarting`.

**Cost.** None. The node's log may still name the deleted file while it waits for the vouch.

**Review.** An independent AI model kept this fix. It ran a single node through kills, reboots, rollbacks, cut logs, growth, shrinking and upgrades, under 28,000 increments, and got no wrong answer.
But what sets this bug off never arose on real processes, so only the test above shows the fix.
