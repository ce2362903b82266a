# B821: A node's `SCAN` missed one change of its slots in about 500,000

A model that tested earlier testers' leads found this. It searched over 450,000 layouts for one whose ranges have the same checksum as no ranges at all.
Once the node had lost all its slots, its scan ended with no error, and with 100 of 2,000 keys.

## Cause

A cursor must fit in a double, which leaves 19 bits to say which slots the node had when the scan began. They held a checksum, and checksums of that size collide.

## Fix

The node keeps the slots that its last scan met, and compares them whole. The 19 bits are a counter that goes up whenever they differ.

The counter starts at random in each process. So a cursor of another node, or from before a restart, is refused unless it happens to bear the present number, which is one chance in 524,287.
No design can rule that out, since a cursor has no end of life and only so many values. We weighed a counter that starts from the clock. It would rule out a restart,
but nodes that start together would take each other's cursors, and clients do send a cursor to the wrong node.

## Test

`front.TestNoChangeOfSlotsGoesUnnoticedByAScan` goes through 20,000 layouts, and fails with the checksum.

## Cost

A scan of one node fails with a clear error if the node restarts midway, even if it has the same slots again. Scans by slot, and those on plain addresses, go on as before.
