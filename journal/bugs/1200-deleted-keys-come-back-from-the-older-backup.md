# B1200. With two backups, `recover` brought deleted keys back from the older one

**Found by:** a model that tested the change which let `recover` take several backups ([B1050](1050-a-newer-log-hides-a-copy.md)). That change caused it.

**How it showed.** A restored cluster refunded 150 seats and was lost. `recover` got a salvaged backup that had the refunds, and the original backup. 100 of those seats were sold again.

**Cause.** An empty slot that has never moved leaves no trace in its group's file. A group was taken to have only the slots between those that had keys, so the rest came from the other cluster's backup.

**Fix.** `backup/sources.go` works out how many groups the cluster can have been founded with, from the keys that have never moved and from the groups that were restored without taking slots.
That gives each slot's founder, whose file has the slot even if it is empty. If the founder stays in doubt, and that decides whether the other cluster's keys come back, the plan is refused.

**Other designs.** A table of slots in the manifest would be missing from existing backups, and a salvaged log may be older than the table. The slot's present owner is the wrong guess after a split. Both were only reasoned through.

**Test:** `TestKeysThatWereDeletedAfterTheRestoreStayDeleted`.

**Cost.** The refusal. It takes a cluster that has split or merged, and another cluster's backup beside one that lacks some groups and has few keys that never moved.
A first version also refused clusters that had never split, so the map now removes doubts, though it never changes a choice.
