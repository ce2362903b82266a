# B2360: a new standby served its pair's clients for a moment

**Who found it.** A model that tested the standby with the audit. It was never in a release.

**How it showed.** A lost standby was founded again at the same addresses, while clients kept trying those with the URL of the pair. `standby start` then never ended, because a group of the new cluster had keys of its own.
Only those clients could have written them, and such writes never reach the primary. A read in the same moment would have called a sold seat free.

**Cause.** A node answered to the pair's name as soon as it saw the map that made its site a standby. It turned clients away only up to 100 ms later, and each group closed only when its own leader's engine had that map.

**Fix.** A node turns clients away by the same map from which it takes the name.

**Test.** `TestAStandbyServesNobodyFromTheMomentThatItHasThePairsName` in [naming_test.go](../../internal/front/naming_test.go). The audit's case P150 founds a standby afresh under load.

**Cost.** None.
