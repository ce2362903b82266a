# B973. A recovery spent tokens by one survivor's clock

**Found by:** a model that read the fix of B753.

**How it showed.** By reading. If the source's clock was wrong, the group spent another minute than the one in which the lost entries had run, so a token could run twice. The eras of feeds went by that clock too.

**Cause.** A node learns the agreed time only from a majority of some group, which a lone survivor lacks.

**Fix.** The order carries the middle one of the clocks of all nodes that are up, and the operator's. To spend by every clock would be safer still, but one that was an hour ahead would then stop all tokens an hour later.

**Test:** `TestTokensAreSpentByMostClocks`.

**Cost.** None.
