# B3005: collections that had shrunk kept their memory

**How it showed.** Two models found it, one testing storage and one testing limits. Hashes that had lost 60% of their fields took 1.9 times what they counted for, and in another pattern three times. A quarter more is promised.

**Cause.** A leaf of a tree kept its buffer until that was twice its size and 1 KiB more, while the tree counted only the bytes in use. The 1 KiB was there so that a small collection stays in the buffer that its state lends it for an edit.
An inner node's list of children never shrank at all.

**Fix.** A leaf or a list that has shrunk is copied once over a quarter of its size is spare. A parent does that for its leaves. For a tree of one leaf the state does it, since only the state knows whether the buffer is lent.

**What else we weighed.** Counting the capacity would make a replica's size depend on its history, and would refuse writes for memory that holds nothing. A flag for the lent buffer in each node took nodes from 104 to 112 bytes.

**Cost.** `go test ./internal/core/kv/tree -run xxx -bench Churn -benchmem` puts one element of 110 bytes and removes another. The machine was too busy for its times to mean much, so these are the bytes allocated for each pair.

| A leaf is copied when its spare room is over | As a queue | Scattered |
|---|--:|--:|
| Its size and 1 KiB, as before | 1,096 | 1 |
| A half | 1,371 | 16 |
| A third | 1,502 | 383 |
| **A quarter** | 1,707 | 1,095 |

Only the last keeps the promise whatever is removed. Its cost is a copy of about 1 KiB for each pair where large elements come and go all over a collection, which took between 0.3 and 1.4 µs more in three runs.

**Tests.** `tree.TestATreeThatHasShrunkTakesAtMostAQuarterMoreThanItsSize` and `kv.TestHashesThatHaveShrunkGiveBackTheirMemory`.
