# B791: slow readers made a proxy hold 2 GB, and a node's two addresses together pass its bound

**Who found it.** A model that tested the guards and limits.

**How it showed.** 400 connections each asked a proxy three times for 8 MB, and read nothing. It held 2,442 MiB. Slow clients at both addresses of a node made it hold 682 MiB, where its bound was 608 MiB.

**Cause.** The proxy read a whole reply on each of its 57 connections to each leader before it asked for room, and gave its collector no limit. A node's two addresses each have a full set of pools.

**Fix.** At most four connections to a node hold a reply of over 256 KiB at one time (`client/intake.go`), and the proxy's collector aims at 768 MiB. With an aim of 896 MiB, it still held 1,025 MiB.

**Test.** `client.TestAForwarderHoldsOnlyAFewLongRepliesOfANodeAtOnce`, and `open.TestProxyMemory` on real processes.

**Cost.** Long replies from one node cross four at a time for each user.

**What is left.** A node's pools are still doubled, which the script `two-sets-of-pools.py` of package `open` shows. One account for both would let slow readers at the plain address, with its overdraft, stop every large reply at the cluster address.
Half a pool of replies cannot hold the longest legal one. So the two need a fair rule between them, as clients have. That has not been built.
