# B1563. Salvage took a replica that differs from four others

**Found by:** a model that read the fix of [B1322](1322-a-state-that-differs-comes-back.md).

**How it showed.** On five real nodes, a bit flipped in the first one's memory, and a checkpoint saved it. Salvage of all five called its backup complete, and that had the wrong value.

**Cause.** Salvage went by the ends of logs alone. The snapshot had good checksums, and verdicts are not stored.

**Fix.** Salvage hashes each replica's state at the end of the group's third newest log. One that over half contradict is named, and treated like one whose snapshot is damaged.
That also finds a difference which scrubbing had yet to find. [B1564](1564-a-difference-is-forgotten.md) is what remains.

**Test:** `salvage.TestAStateThatDiffersIsNotSalvaged`. The package's other tests now fail if a sound replica is named.

**Cost.** With three directories or more, salvage reads each log once more, and loads every replica's state: six loads for a group of five, where it took one. The time was not measured on large data.
