# B3590: a pop at a cluster address did not renew its trail

**Found by:** a model that tried to break the fix of [B3023](3023-a-deleted-key-returns.md), by reading.

**How it showed.** A queue had first been popped almost two minutes earlier. A worker took items and never read them, the list was deleted a few seconds later, and the worker hung up. The list came back, although a trail is to last for a minute after each pop.

**Cause.** A trail's age went by `Clocks.Agreed`, which a leader works out only for a batch with a token. A client's pop at a cluster address has none, so the time was 0, the trail never seemed old, and it expired two minutes after the first pop.

**Fix.** Trails go by the wall clock that commands run by, as tallies do. A busy queue at a cluster address now logs its trail once a minute, as was meant.

**Test.** `group.TestAPopWithNoTokenRenewsItsTrail` failed without the fix.
