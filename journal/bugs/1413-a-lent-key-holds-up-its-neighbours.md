# B1413: requests for a lent key make a forwarder's healthy writes fail

This bug is open. It is what B718 left.

**How it shows.** A model that tested the forwarder had two clients keep asking for keys that were lent to a stopped cell. About two thirds of a third client's writes failed if they were for the same slot, or had over 4 KiB, or if keys of many slots were asked for.

**Cause.** A leader's replies on one connection come in order. A lane takes only small requests for other slots, and nothing leaves a lane.

**Why it is open.** No fix has been tried. More rules for lanes would each move the limit. Like [B924](924-script-flood-starves-callers.md), it needs replies that can come out of order.

**Test.** `open.TestLentKeyHoldsUpItsNeighbours`, marked as expected to fail.
