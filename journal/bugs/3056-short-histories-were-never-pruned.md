# B3056: a key that changed often kept anything from being pruned

A model that tested the archive changed the key every 6 s, with `archive-keep` at 8 s. Nothing was ever removed.

**Cause.** Earlier histories went only once the present one alone spanned the whole period.

**Fix.** A history goes once its last time is old by the clock, and the cuts of all later histories together span the period. So a clock that leaps ahead still erases nothing.

**Cost.** Until the present history spans the period, each round of pruning reads the last manifest of the earlier ones.

**Test.** `archiving.TestShortHistoriesExpireTogether`, in the core.
