# B1374: a client's next write could come before its write across groups in a feed

**Who found it.** A model that listed the manual's promises saw that two pages disagreed. It takes no fault, and was shown only in a test of the group.

**Cause.** A home answered as soon as it had committed. The lender appends to its feed only at the Return, which the client's next write could outrun.

**Fix.** If a lender's feed covers a borrowed key, the reply waits until the Returns are committed. It waits only until the request is 500 ms old, or its leader is deposed, and is then sent as before. That leaves [B1373](1373-a-slow-return-reorders-a-feed.md).

**Tests.** `group.TestAWriteAcrossGroupsIsInItsFeedsBeforeItIsAnswered` and `TestAWriteThatWaitsForItsFeedIsDoneWhateverFails`. Three older tests need a reply while its Return is withheld, so their write is now one that has already waited 500 ms.

**Cost.** Such a write takes three commits in place of two. Keys without feeds pay nothing.
