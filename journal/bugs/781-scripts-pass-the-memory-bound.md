# B781: scripts took a process far past its bound on memory

**How it showed.** It was found by a model that tested the guards. A read-only user made a node with a bound of 704 MiB hold 1 to 2.5 GiB, in three ways.

**Cause.** A queued `SCRIPT LOAD` counted as its SHA, but a forwarder sends its source. A call kept its scripts until its reply was written, and nothing counted them. Replies that need no store were built all at once, with no budget.

**Fix.** A loaded source counts towards its batch's size. A call drops its scripts when it is answered. Until then `scriptsInUse` counts them, and no new script is compiled while they take over 32 MiB. Replies that need no store ask for room as the store's do, and are built in turn.

The report suggested charging each call for its scripts. A thousand workers that share one large script would then fill the pool.

**Test.** `front.TestEachScriptThatATransactionLoadsCountsTowardsItsSize`, `TestAnAnsweredCallLetsGoOfItsScript` and `TestAReplyThatNeedsNoStoreAsksForRoom`.

**Cost.** Each call of a script updates a map twice.
