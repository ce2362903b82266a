# B2031: each client loop met a change of the users at its own tick

No release has this bug.

**How it showed.** `front.TestNewLimitsHoldForWhatIsQueued` failed once in CI. One connection had been refused a key under a user's new limits, and another connection of that user then wrote it.

**Cause.** A loop looked for new users at each tick. With one loop, all connections met a change together. With several, one loop's tick can come a little after another's.

**Fix.** A connection also looks whenever it has read some input, so a command that is sent after a change is judged by it.

**Cost.** One comparison for each read.

**Test.** `front.TestNewLimitsHoldForTheNextCommandWithNoTick`.
