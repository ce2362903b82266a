# B722: A feed has every change to a borrowed key

A model that tested requests across groups found this. Four writes in one transaction gave one entry.

**Cause.** The lender replayed a Return with no savepoints, so writes in a row to one key merged.

**Fix.** A Return marks where commands end. The test also showed that a rename reported its two keys in the wrong order, which is fixed too.

**Test.** `TestAFeedIsTheSameWhicheverGroupIsTheHome` fails without the fix.

**Cost.** A Return is a few bytes longer. It takes effect at format level 11, once the upgrade is finished.
