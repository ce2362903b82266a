# B3680: with every pool full, a node passed its bound on memory

**Who found it.** A run of CI, in which `open.TestAnOverdraftBesideFullPools` saw a node hold 542 MiB of its 536. Three runs on another machine had passed.

**How it showed.** It needs many threads on few cores. With `GOMAXPROCS=32` and four copies of the script on four cores, it failed four times of four, with 548 to 554 MiB.
A build from before the work on speed held 536 to 545, so that work only added the last 10 MiB. [B791](791-proxy-memory.md) had been closed with a margin of 25 MiB on a quiet machine.

**Causes.** The collector aimed at 413 MiB. About 405 stayed alive, so it ran without a break, and whatever was allocated meanwhile came on top.

1. An overdraft of 128 MiB was meant to come out of the pools of buffers and messages. Each address gave up its part, but then took what the other had given up, so the node freed less than half. The test added the limits of empty pools, where that does not show.
2. A plain address spares connections that have written until its own buffers and replies take 384 MiB. That ignored the messages and the other address.
3. A large command's buffer grew by a quarter at a time, as `append` does it. So 7 MiB of a command left 33 MiB of garbage, and 48 of them made over a gigabyte in a second.

**Fix.** The pools shrink by the overdraft before they are shared. Writers are spared only until all of a node's pools together take 352 MiB. A command's buffer doubles.

| Build, eight runs each, crowded as above | Most held, of 536 MiB |
|---|---|
| With the first change | 521 to 533, with the collector's trace on. Without it, 493 to 526. |
| With the second too | 520 to 532 |
| With all three | 444 to 467 |

We expected the first change to be enough, and then the second. The second gains nothing in this script, and stays because without it the pools can add up to 500 MiB.

**Cost.** A command that is arriving can count for twice its size, where it counted for a quarter more. During an overdraft, slow subscribers and large commands give way sooner.

**Tests.** In package `front`: `TestAnOverdraftIsTakenFromTheOtherPools`, which now fills the pools, `TestBuffersPassTheirPoolOnlyByWhatANodesOtherPoolsLeave` and `TestALargeCommandMakesLittleGarbageAsItArrives`. Each failed without its change.
