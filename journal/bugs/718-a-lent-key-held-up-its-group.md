# B718: requests for a lent key held up the rest of its group

**How it showed.** A model that tested requests across groups saw five of six healthy writes fail, beside two clients that waited for a stopped group.

**Cause.** Replies come in order, and lanes went by group. Since loans, one slot can wait while its group serves.

**Fix.** A slot that has held a link up stays on the shared link for 3 s, and a forwarder's batches for other slots move to the group's lane. A lane for each slot would have opened connections in every election.

**Test.** `dispatch.TestABatchDoesNotWaitForALentKeyInAnotherSlotOfItsGroup`.

**Cost.** In an election of over 0.3 s, the group's own batches are sent once more.
