# B3090: a function with no declared key borrows its first

This bug is open. No fix has been tried.

**How it shows.** A model that tested scripts showed it on release 1.2.0. `FCALL` with no declared key borrows the first key that it uses. So it can never read or write one sorted set of 40,000 members, though the same code works with `EVAL`.

**Cause.** It runs in any group, where `EVAL` goes to the group of the first key that it uses.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
