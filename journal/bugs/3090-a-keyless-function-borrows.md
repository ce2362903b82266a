# B3090: a function with no declared key borrowed its first

**How it showed.** A model that tested scripts showed it on release 1.2.0. `FCALL` with no declared key could never read or write one sorted set of 40,000 members, though the same code worked with `EVAL`.

**Cause.** An address runs such a script with no store, to find its first key. It had no code for a function, which therefore ran in any group, and borrowed its keys.

**Fix.** The address now asks a group which catalog it has, fetches that if it is new, and finds the first key in the same way. That only chooses the slot. The slot's group runs the function from its own catalog, so a stale copy could cost a loan, but not give a wrong answer.

**What else we weighed.** The tester suggested that the first group send the call on. Its token would then have had a record in one group and run in another, and a resent copy would have looked for its tally in the wrong slot.
A copy of the catalog that is refreshed now and then would save a round trip, but two addresses could then choose different slots for a call and its copy.

**Cost.** A call with no key takes one more confirmed read, and runs twice up to its first key. It saves its loan. A cluster address relays it, since redis-py, by our memory of its source, answers `MOVED` for such a call by picking a node at random. We did not measure any of this.

**What is left.** In a transaction at a cluster address, such a call still borrows its keys.

**Test.** `scripts.TestAFunctionThatDeclaresNoKeysRunsWhereItsFirstIs`, at all three kinds of address.
