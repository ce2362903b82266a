# B3603: plain addresses come out of a rush slowly

This bug is open.

**Who found it.** A model that tested the cluster past its capacity.

**How it shows.** Three nodes of one core have 6,000 TLS connections each, which time out after 1 s. At 2.5 times their capacity they answer 62 to 74% of it, and requests still fail 15 s after the rush.
A proxy whose clients had begun to time out answered about 25%, in one run whose load may have been starved. Cluster addresses answered about 85%, and were back in 2 s.

**What we tried.** The tester thought that [B3600](3600-a-full-queue-let-nobody-in.md) was the cause. After that fix no node stood still, but a run still answered 23,000 a second of about 30,000, and failed for 20 s.

**Cause, by arithmetic.** Such a node serves about 8,000 requests a second, so 6,000 waiting connections make a queue of 0.75 s, and any hiccup times thousands out together.
Their handshakes then have only the core's spare part, which in that run admitted 100 to 600 a second at each node. To keep them, a node would have to refuse requests more cheaply than it serves them, well before they time out. That is not built.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
