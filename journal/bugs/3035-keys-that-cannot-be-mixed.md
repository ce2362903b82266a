# B3035: two keys that cannot be used together ended the archive

A model that tested Tappet against the services that it relies on set `archive-key` to a classic key and a post-quantum one. That was accepted and ended the working history, and then no piece could be sealed.

**Cause.** age parses both kinds, and refuses the mixture only when it encrypts. We only parsed.

**Fix.** `ParsePublicKey` encrypts once, which also covers `--encrypt-to`. The same mistake had a second form: a new key ended the history without any look at the place, and so dropped what the nodes held during an outage. A new key now has the trial that a new place has, unless `--accept-loss` is given.

**Cost.** A change of key is refused while some node that is up cannot write to the place.

**Tests.** `place.TestKeysThatCannotBeUsedTogetherAreRefused`, and `archiving.TestOneNodeThatCanWriteKeepsTheArchiveGoing` for the trial.
