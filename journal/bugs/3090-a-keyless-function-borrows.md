# B3090: a function with no declared key borrows its first

This bug is open. A fix was undone.

**How it shows.** A model that tested scripts showed it on release 1.2.0. `FCALL` with no declared key borrows the first key that it uses. So it can never read or write one sorted set of 40,000 members, though the same code works with `EVAL`.

**Cause.** It runs in any group, where `EVAL` goes to the group of the first key that it uses.

**What was tried.** In 961d0ffb, the address asked a group for its catalog at every call, and ran the function with no store to find its first key. A cluster address then relayed the call, since we recalled that redis-py answers `MOVED` for such a call by picking a node at random.
That cured this bug outside transactions at a cluster address, and made a function that uses no key take about 1.7 times as long. But it caused two wrong answers, [B3821](3821-a-resent-function-ran-twice.md) and [B3823](3823-a-keyless-function-passed-its-pipeline.md), so 69fba128 undid it.

**What else we weighed.** The tester suggested that the first group send the call on. Its token would then have had a record in one group and run in another, and a resent copy would have looked for its tally in the wrong slot.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
