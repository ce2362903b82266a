# B1860. `CONFIG RESETSTAT` hid a source's evictions from an import

**Found by:** a model that [tested the new features](../trying-limits-and-moves.md) before their release.

**How it showed.** A source evicted a hold during an import, and was then sent `CONFIG RESETSTAT`. The import took the hold for deleted, deleted its copy, and exited with 0. The hold was on neither side.

**Cause.** The only sign of an eviction is `evicted_keys`, which was 0 at both looks.

**Fix.** Each look also reads `INFO commandstats`. If a command's count has fallen, or the line of `CONFIG RESETSTAT` has changed, the import fails and keeps its copies. The same holds for the target of an export.
To go on if the policy is `noeviction` was not built, since the policy can change between two looks as well.

**Test:** `imports.TestAResetOfTheStatisticsHidesNoEviction`.

**Cost.** A reset ends an import even if nothing was evicted. A server that hides `INFO commandstats` can still hide a reset, and `--follow` refuses such a source.
