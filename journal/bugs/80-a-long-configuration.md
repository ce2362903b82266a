# B80: a group with some 4,600 records of generations could send no snapshot

Found by an independent review of B77's fix.

**How it showed.** By reading, in the review of [B77](77-forgotten-generations.md), whose fix brought it in. No release had it.

**Cause.** A snapshot's head has the group's configuration, which now grows for good, by about 14 bytes a record. The receiver read only 64 KiB of a head, and refused what was cut off.
From then on no new or lagging replica of that group could have caught up, and nothing would have made the list shorter.

**Fix.** A head may be as large as a frame, in which the same configuration travels with each report: 64 MiB, or over four million records. It takes room as a body does, so the receiver's bounds are as they were.

**Test.** `peer.TestALongHeadArrivesWhole`.

**Cost.** None.

**Review.** The test fails without the fix. An independent review read the receiver's bounds, and found nothing.
