# B840: torture failed a sound cluster whose leases were spelt otherwise

**How it showed.** Found by a model that tested the checker, bench and torture. With `--leases=true` or `TAPPET_LEASES`, it blamed a minority for answering under its lease.

**Cause.** It looked for the exact word `--leases`.

**Fix.** It parses the flag and the variable. It does not ask a node, since a store that used leases unasked would then excuse itself.

**Test.** `torture.TestLeasesAreNoticedHoweverTheyAreSpelt`.

**Cost.** None.
