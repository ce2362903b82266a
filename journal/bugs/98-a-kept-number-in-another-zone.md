# B98: a successor in another zone kept the old number, and could never restart

**How it showed.** Found by an independent AI model that tested the operator's tools. While group 0 was down, a machine of zone a was replaced by one with `--zone f`. It kept the number ([B46](46-put-back.md)) and served,
but the map had it in zone a, and at its next restart it exited: `n6 is in zone "a", not "f"`.

**Cause.** Zones were compared when a directory was opened, but not when it was let in. A directory that had lost only its record could slip through in the same way.

**Fix** (`checkZone`). Both make the same check. A number has one zone, also because the old machine may wake and bear it again. So a successor in another zone waits for group 0, says why in its log,
and then gets a number of its own, with which the cells are mixed again.

**Test.** `cluster.TestANodeThatIsLetInCanRestartWithItsFlags`. In the reproducing script the map now has zone f, and the node restarts.

**Cost.** Such a successor does not catch up while group 0 is down. Its groups serve meanwhile, or it could not have kept the number either, but with one node less to spare.
A node that an earlier build let in so starts without `--zone`; to put the map right, remove it and let it join again.
