# B828: On slow disks, journeys keep a split from ever ending

A model that tested power cuts, clocks and far links found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "crash or hang", and it takes an ordinary fault.

On slow disks or links, journeys keep a split from ever ending.

Forty journeys a second end on one train, each with a seat of its own, and all succeed. A split is then to move that train's slot. After 60 s not one of 4,096 slots has moved, and a quarter of the journeys have got `UNCERTAIN`. It failed 2 runs of 2 with slow syncs, and the one run with slow links. The control, with syncs of 100 ms, passes. With 40 clients that each wait for their answer, the slots sometimes get through. Beside such journeys, `FLUSHALL` also failed in every try. This confirms a lead in the report on clients' requests.

**Cause:** the gate of `drained` lapses after `drainTime`, which is 1 s (internal/core/command/gates.go:23). A loan lasts for two commits and a round trip. So the Lends that waited at the gate are granted before the last loan is back, and the Pause starts again.

**Fix:** keep the gate closed for as long as its batch waits, up to the deadline.

## State

It is open, and no fix has been tried yet. `open.TestJourneysStarveSplit` shows it, and is marked as expected to fail.
