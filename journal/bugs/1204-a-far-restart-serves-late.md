# B1204: at round trips of 400 ms, a restart in a bare majority takes up to 6 s

**Open.** A model that tested the roll call of [B970](970-given-up-nodes-serve.md) found it. Two nodes of five were silent, and one of the others was killed and started at once.

All groups served after 4.7 to 6.0 s, and 17 tries of 18 took over 5 s. Release 1.0 took 3.6 to 5.9 s, and 4 tries of 9 took over 5 s. The machine was busy and the samples are small, so we do not know whether the roll call adds to it.

**Cause.** It has not been traced. At 200 ms it takes 1.2 to 2.1 s, which suggests a timeout or a second election.

**Test.** `open.TestFarRestartServesLate` is marked.
