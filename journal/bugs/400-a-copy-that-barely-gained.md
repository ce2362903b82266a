# B400: a handoff whose copy barely gained on the writes did not end

**How it showed.** In 2 of 3,000 simulated runs with journeys, a healed cluster did not settle within a minute. In one, ten rounds of six seconds took the backlog only from 276 to 213 kB.
In the other it grew, and clients then waited for over 12 s. No data was lost. No release had the bug.

**Cause.** The mover went on for as long as each round left fewer changes, however little fewer. Each part waits for a commit, so slow commits bound its speed.

**Fix.** When a round leaves over three quarters as much as the one before, parts become four times as large. If that happens again, the mover switches over. Clients can then still wait for a long round.

**Test.** `handoff.TestACopyThatBarelyGainsOnTheWritesEndsSoon` took 3,745 parts without the fix, and allows 400.
