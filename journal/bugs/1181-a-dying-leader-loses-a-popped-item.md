# B1181: a pop lost its item if its leader died and its group stayed down

**How it showed.** The model that fixed [B1026](1026-a-short-wait-lost-its-item.md) found it by reading. Thirty workers popped through the proxy while all nodes were killed three times, for 8 s each. Eleven confirmed items reached nobody.

**Cause.** A pop in doubt got more time only if its leader had fallen silent or said `UNCERTAIN`. After a broken connection it ended 1.7 s after its timeout, and its token went with it.

**Fix.** One rule in `client/doubt.go` replaces those cases, and the pings that told them apart. A pop that is in doubt is settled for as long as its client stays, as a job queue's write is.
A read, and a pop whose attempts were all turned away, still end in time. The same run then lost none.

**Tests.** `forward.TestAPopWhoseLeaderDiesGetsWhatItTook` and `TestAPopGetsWhatItTookHoweverLongItsGroupIsDown`.

**Cost.** Half of [B720](720-a-wait-outlasted-its-timeout.md) is open again: such a pop has no answer until its group is back. A client with a timeout of its own leaves first, and then loses the item with no error, as it would on Redis.

**What is left** belongs to other bugs: a forwarder that is cut off for long to [B711](711-errors-harmed-job-queues.md), and a pop behind a write in one pipeline to [B940](940-a-healthy-pipeline-was-cut-short.md).
