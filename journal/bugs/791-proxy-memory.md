# B791: slow readers made a proxy hold 2 GB, and a node's two addresses together pass its bound

**Who found it.** A model that tested the guards and limits.

**How it showed.** 400 connections each asked a proxy three times for 8 MB, and read nothing. It held 2,442 MiB. Slow clients at both addresses of a node made it hold 682 MiB, where its bound was 608 MiB.

**Cause.** The proxy read a whole reply on each of its 57 connections to each leader before it asked for room, and gave its collector no limit. A node's two addresses each had a full set of pools.

**Fix.** At most four connections to a node hold a reply of over 256 KiB at one time (`client/intake.go`), and the proxy's collector aims at 768 MiB. With an aim of 896 MiB, it still held 1,025 MiB.

**Test.** `dispatch.TestAForwarderHoldsOnlyAFewLongRepliesOfANodeAtOnce`, and `open.TestProxyMemory` on real processes.

**Cost.** Long replies from one node cross four at a time for each user.

## A node's two addresses now share their pools

One account for both would let slow readers at the plain address, with its overdraft, stop every large reply at the cluster address. Fixed halves would waste half of each pool where only one address is used.
So each counts what the other holds of a pool as taken, up to half of it (now in [package budget](../../internal/front/budget/budget.go)). An address that has more than its half of the buffers or messages gives way as the other fills.

The script that made a node hold 703 MiB of its 608 now makes it hold 495, in three runs of three. It is `open.TestTwoSetsOfPools`.
`front.TestTwoAddressesShareThePoolsOfBuffersAndMessages` and `TestAFullAddressLeavesTheOtherHalfOfThePoolOfReplies` cover the rule.

**Cost.** While one address holds much, the other slows, refuses or closes its greediest clients at as little as half of the former amounts.

## The overdraft

**What was left.** Replies cannot be taken back, and a forwarder keeps those of writes in 128 MiB more. With all of that and every pool full, a node with a limit of 8 MiB held 541 and 570 MiB of its 536.
With a limit of 32 MiB it held 543 of 608.

**Cause.** Nothing made room for that overdraft. A profile also showed replies that counted for 177 MiB and held 207, since a reply's buffer doubles as it grows.

**Fix.** What replies take beyond their pool now comes out of the pools of buffers and messages, at both addresses. And once a quarter of their pool is in use, a reply that has over an eighth to spare is copied into a buffer that fits.

| Build | Runs | Most held, of 536 MiB |
|---|---|---|
| Before | 4 | 531 to 545 |
| With the first change | 13 | 501 to 550 |
| With both | 12 | 484 to 511 |

**Tests.** `open.TestAnOverdraftBesideFullPools`, `front.TestAnOverdraftIsTakenFromTheOtherPools` and `TestAWaitingReplyHoldsLittleMoreThanItCountsFor`.

**Cost.** During an overdraft, an address sheds buffers and slow subscribers up to a quarter of the pool sooner. Under that much load, a reply of many parts is copied once more.

## On many cores, garbage outran the collector

**What was left.** On 32 cores the first script still made the proxy hold 1,164 to 1,765 MiB. `GOMAXPROCS=32` shows the same on four.

**Cause.** The pools held, but each reply of 8 MB left 35 MB of garbage, even if it was then refused: a copy of each string, and every buffer that the reply outgrew.
A dozen readers made 11 GB of that in 5 s. What is allocated during a collection survives it, so the heap passed the collector's aim.

**Fix** ([spare.go](../../internal/resp/spare.go)). A string is read straight into its reply, and the buffers of long replies are used again. Spare ones are held by weak pointers, so they add nothing to what is alive.
We did not use `sync.Pool`, which keeps a buffer for each core.

| With `GOMAXPROCS=32` on four cores | Before | After |
|---|---|---|
| Most held | 1,454 MiB | 763 to 776 MiB, in four runs |
| Most that survived a collection | at least 952 MiB | 400 MiB |
| Most held, if the scripts return one string of 4 MB | 1,268 MiB | 572 MiB |

**Tests.** `dispatch.TestLongRepliesThatFindNoRoomLeaveLittleGarbage`, and `open.TestProxyMemory`.

**Cost.** A reply of over 64 KiB takes a lock each time that it doubles.
