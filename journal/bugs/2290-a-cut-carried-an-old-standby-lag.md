# B2290: a cut carried an old value of standby-lag

**Who found it.** A whole run of the tests, in which `TestAPromotionNeedsAWordUnlessThePrimaryStopsByItself` failed once. It was never in a release.

**How it showed.** The test set `standby-lag`, waited for a later cut, and cut the link. `promote` then asked for the operator's word, as if the setting were off. Nothing was lost.

**Cause.** The node that makes a cut takes its shape from its own view of the map, which may be behind. It then checks that against group 0's map, but did not compare the setting.
We found this by reading, and it fits the logs. We did not reproduce it on real processes.

**Fix.** Such a cut does not count, by rule S3 of [the specification](../../spec/standby.md).

**Test.** `placement.TestAShapeDoesNotHoldOnceStandbyLagHasChanged` failed without the fix.
