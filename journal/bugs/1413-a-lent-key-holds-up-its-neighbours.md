# B1413: requests for a lent key make a forwarder's healthy writes fail

This is what B718 left.

**How it shows.** A model that tested the forwarder had two clients keep asking for keys that were lent to a stopped cell. About two thirds of a third client's writes failed if they were for the same slot, or had over 4 KiB, or if keys of many slots were asked for.

**Cause.** A leader's replies on one connection come in order. A lane takes only small requests for other slots, and nothing leaves a lane.

**Fix.** More rules for lanes would each have moved the limit. Instead [a forwarder numbers its batches](../numbered-batches.md), and a leader answers each as soon as it can.

**What was tried.** A leader refused a forwarded batch at once if it met a loan that had lasted for 4 s. In one run of the test's script, the four cases with lent keys then had no failure in about 700 writes each.
The two cases with journeys failed as before, since those wait for a stopped lender and meet no loan.
The change was not kept. Each waiting request would be resent several times a second, and spend the budget for retries that all of a user's clients share. That could give job queues errors, and was not measured.

**Test.** `open.TestLentKeyHoldsUpItsNeighbours`, which is no longer marked, and `front.TestOnlyTheRepliesToNumberedBatchesPassOthers`.
