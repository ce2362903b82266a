# Chance failures in the tests of floods, slow links and memory

This continues [steady-tests.md](steady-tests.md) for five packages in `internal/lab/e2e`: `scripts`, `slow`, `strangers`, `memory` and `filling`.
The aim was that together they fail in fewer than one run of 100. **That has not been shown,** since we made too few runs.

## What we ran

We had five cores for 100 minutes, with `GOMAXPROCS=32`, and mostly three packages at once. To imitate a frozen machine, some runs stopped the test and all its children for 1 s in about every 8.
`memory` and `filling` mostly kept their files in memory. Many runs of `slow` and `strangers` left out the tests that starve a core.

| Package | Runs | Failed | Runs with freezes | Failed |
|---|---|---|---|---|
| `scripts` | 9 | 0 | 14 | 0 |
| `slow` | 19 | 0 | 13 | 0 |
| `strangers` | 9 | 0 | 4 before the fix of B570, and 14 after | 4 before, and none after |
| `memory` | 5 | 0 | 3 | 1, by B571 |
| `filling` | 3 | 1, by our own setup | 3 | 0 |

With its data in `/dev/shm`, a node rightly distrusts its witness there. So a single node waits for an operator after a restart, and that failed `filling` once.

## B570: a pause made the cluster unready

A node takes its loop for stuck if the loop's status is a second old. After a pause, a reader often woke before the loop did, and the node then reported that none of its groups could commit.
`/readyz` answered 503 for a moment, which failed `TestStrangersTakeNoMemoryLeadershipOrMetrics`.

The first reader of an old status now gives the loop 100 ms. A loop that is really stuck is reported that much later.
We rejected trusting the old status for that time, because a leader that was deposed during its pause would say that it commits.

## B571: one reason for dropping clients hid another

`TestBadInputHarmsNobodyElse` asks for 20 GB, reads one byte, and waits for the node to log that the replies were not read. Twice in its first 15 runs, that line never came.
The node logged only one dropped client a second, and the test also leaves two commands half sent. If all three connections timed out in the same second, the line could be lost.
The log now has a line each second for each of up to four reasons.

| How the test ran | Without the fix | With it |
|---|---|---|
| Alone, or after one other test | None of over 400 failed | None of about 250 failed |
| After the package's three tests of tokens, which also precede it in CI | **12 of 56 failed,** and in each the node had counted the drop | None of 63 failed. In 20, both lines came in the same second |

The first row made us doubt the cause, and we looked in vain for short or lost replies. When the test runs alone, the unread connection is dropped one to three seconds after the others,
because the kernel takes a few more bytes soon after it has filled. We do not know how the earlier tests change that. **Repeat a test together with those that run before it.**

## The margins

| Test | Measured | Limit |
|---|---|---|
| A power cut on slow disks | Median 2.5 s, and at most 4.5 s, in 185 runs | 5 s |
| A majority with two laggards | Median 3.0 s, and at most 3.9 s, in 103 runs. With freezes, 4.8 s | 5 s |
| The same with a restart (B65) | Median 4.4 s, and at most 5.8 s, in 87 runs | Its mark excuses less than 7 s |
| Three logins in four, during a flood | At most 2 s in 18 floods | 3 s |
| A node's return during a flood | At most 3.0 s | 5 s |
| A node's memory | At most 86% of the bound | The bound |

- **The power cut.** A split vote costs 1.2 s, because voters wait for the disks before they stand again. In two of the runs of over 4 s, a new leader was deposed at once, for a reason that we did not find. In another, starved nodes took 2 s to start.
- **The laggards.** A follower that has just had a snapshot from a leader ignores that same node's request for votes, if it has stepped down meanwhile. The second election costs 1 s.
  The follower could forget a leader that stands again. We left that alone, since it changes every seed of the simulator.
- **B65's 7.1 s.** The test's clock includes the start of the processes. With one node started 1.9 s late, seven runs took 6.4 to 7.7 s, and the slowest had no second election. So a starved start is enough to explain it.
- **Memory.** The collector is told to keep the heap to between 77 and 84% of the bound, and garbage fills that. The fullest test held 459 MiB of 536 at the median, and 466 at most, in 11 runs. We did not measure it on 32 cores.

All four marks in these packages are `known.Sometimes`, so none fails when its bug does not show. None showed with another message.
