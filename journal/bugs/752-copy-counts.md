# B752. A copy that first started without its log forgot that it was a copy

**Found by:** a model that tested storage and restarts.

**How it showed.** Copies were started without their log files, which were then put back. They took a vouch, and a seat was sold twice.

**Cause.** A new home began at the batch after the last that the start could see, so all that was put back seemed to have been written there.

**Fix.** A home begins with a new segment, whose number never goes back. Homes that earlier releases noted are still judged by batch.

**Test:** `TestACopyThatFirstStartedWithoutItsLogIsStillACopy`.

**Cost.** The identity file has one more field, which earlier releases ignore.
