# B1481: a very long pipeline of go-redis can run up to four times

This bug is open. Release 1.0 has it too.

**How it shows.** Found by a model that tested the fix of B1474. go-redis sent 500,000 `HINCRBY`s for one slot through a proxy, on a busy machine with syncs of 10 ms. In two runs of three, over 130,000 ran more than once. 100,000 ran once, and so did 500,000 on Valkey.

**Cause.** This is by reading. go-redis reads nothing until it has written all. Once the pipeline has been cut short, the refusals reach the limit on unread replies, and the forwarder stops reading. The client's write times out, and it sends everything again.

**Why it is open.** No fix has been tried. The refusals are all alike, so a connection could keep only their number.

**Test.** `forward.TestAHugePipelineThatIsCutShortIsReadToItsEnd`.
