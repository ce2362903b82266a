# B787: Long comparisons are counted as too little work

A model that tested the commands and scripts found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "crash or hang", and it takes no fault.

Comparing long members, `FEED`, and stirring blocked readers are not counted as work, so one request can stall a node for seconds.

Hang, from one unusual request.

`KEYS` with a pattern of 256 bytes, in a numbered database of 120 keys of 4 KiB, stopped the node for about 1 s. A transaction of `SREM` of a member of 1 MB and then `SRANDMEMBER set -60000` stopped it for 3 to 4.5 s. The limit on work stopped neither in time. Both stalled in 3 runs of 3, and the control passed.

internal/core/command/database.go:93 charges one step for 64 bytes of matching, and those take about 0.4 µs. The scans of collections charge four times as much. `merger.compare` and `Rank` compare whole names (internal/core/kv/walk.go:71), but a probe costs 8 steps whatever its length (walk.go:108), and `collection.at` counts no bytes of the element. `HRANDFIELD`, `ZRANDMEMBER` and `SPOP` draw in the same way.

I would charge matching at its measured cost, and add the bytes compared to the draft's probes.

## State

It is open, and no fix has been tried yet. `open.TestComparisonsStallANode` shows it, and is marked as expected to fail.
