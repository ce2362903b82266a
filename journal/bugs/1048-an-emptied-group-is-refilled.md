# B1048. A current but empty log was taken for one from before the restore

**Found by:** a model that tested the operator's tools.

**How it showed.** A restored cluster was split, and all keys of the new groups were deleted. `recover --backup`, with the original backup, brought 88 of 300 refunded seats back.

**Cause.** Such a group has no record of the restore, and the fix of B972 took it for one that an earlier split had made.

**Fix.** A taker inherits its giver's record of the restore. At level 11, where every node does that, the restore notes it as it opens each group. An empty log with no record is then known to be from before.

The first fix only guessed: a log was current if one of its nodes had the newest log of a restored group. That failed for a cell that was added later, and held only the groups of later splits: 134 of 300 deleted keys came back.

The second kept that guess for a cluster that release 1.0 has both restored and split. Its emptied group has the same log as one that was added before the restore, on a node that then missed it, so no rule is right for both.
To keep both would bring back B972. The guess is now gone: the plan is refused until the operator names each such group with `--refill` or `--keep-empty`.

**Tests:** `TestATakerInheritsTheRecordOfARestore`, `TestALogIsPlacedBeforeDuringOrAfterTheRestore` and `TestAnEmptiedGroupThatTheFirstReleaseAddedAfterARestoreIsNotFilledUnasked`.
The last used to require that the group be kept, which no rule can know. It now requires the refusal, and that each answer is followed.

**Cost.** At level 11, an opened group records another number as its progress. The command also asks where the guess was right.
