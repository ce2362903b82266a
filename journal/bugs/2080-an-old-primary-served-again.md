# B2080: an old primary served again after it had heard of the new one

**Who found it.** The simulator, on its first 40 seeds with promotions. It was never in a release.

**How it showed.** An old primary was killed just as it began to yield, and its standby was promoted. When it started again, both sites served until its next contact.

**Cause.** A node that hears of a later era stops at once, before its map can change. It noted that by its site's turn. But it still had the map from before the yielding, and the next map had a higher turn.

**Fix.** It notes the other site's era, and serves only while its own is no earlier. A site that is yielding also goes on greeting the other.

**Test.** `TestWhenANodeOfAPairServes` in [permit_test.go](../../internal/core/engine/permit_test.go).

**Cost.** None.
