# B1047. A backup lost its feeds if the earlier release had a part in restoring it

**Found by:** a model that tested the operator's tools.

**How it showed.** A backup of a cluster at level 11 was restored by the earlier tool, or into earlier nodes. The restore reported success, and the feeds recorded no later sale.

**Cause.** Level 11 stores a slot's feeds in a new form. The backup still said that it had format 3, and the restore sent that form to any node.

**Fix.** Such a backup, salvaged or not, has format 4, which the earlier tool refuses. A node at level 11 gives no file to a tool that would label it as format 3. A restore sends the old form to a cluster at level 10.

**Test:** `TestNoFormOfALaterLevelReachesAnEarlierRelease`.

**Cost.** After `upgrade finish`, the machine that takes backups needs this release too.
