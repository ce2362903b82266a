# B3640: a resold ticket came back as its old owner's, unlisted

**Who found it.** A model that tested the operator's tools on real processes.

**How it showed.** Between the two times of `restore --changed-until`, a ticket was resold, and the deploy then gave it an expiry, which ended. It came back with its first owner, and the status was 0. With `--replace`, the same happened if the deploy overwrote it.

**Cause.** A key was listed only if it had been written and then deleted, flushed or renamed. An expiry is no change, and a key that was replaced was thought to have had only one write.

**Fix.** A missing key is also listed if it was given data in the window, or was edited and then given an expiry. A replaced key is listed if it was written more than once. The status is then 3.
Listing every missing key that had been edited was tried first. It also listed a hash from which the deploy had only removed a field, which a test rightly refused.

**Cost.** A deploy that writes each key twice has them all listed.

**Tests.** `replay.TestAKeyThatWasResoldBeforeItExpiredIsListed` and `TestAKeyThatWasResoldBeforeItWasSpoiltIsListed`.
