# B827: On lossy or thin links, a merge stops the taker again and again, and never ends

A model that tested power cuts, clocks and far links found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "crash or hang", and it takes an ordinary fault.

On lossy or thin links, a merge stops its taker again and again, and never ends.

On such links every small write is served within 0.5 s. The cluster then merges an idle group of 1 MB by itself. The taker stops serving its own slots, which are not moving, for 4 to 8.6 s at a time. After 70 s no slot has moved, and it goes on. An order is never withdrawn, so the operator cannot end it. It failed 3 runs of 3 with loss, and in the one run with thin links. The control, with no merge, passes, and so did the same loss under BBR. B40 is about a client's large write, which is then refused. Here no client sends one.

**Cause:** a part has 256 KiB, or more, whatever the links carry (internal/core/handoff/handoff.go:21). By reading, staging does not count as adding, so `decide` (internal/core/group/write.go:44) never refuses it as too large. The entry is thrown away, and the mover at once sends it again.

**Fix:** halve the part after a step that got no answer, and pause before the next try.

## State

It is open, and no fix has been tried yet. `open.TestMergeStopsTaker` shows it, and is marked as expected to fail.
