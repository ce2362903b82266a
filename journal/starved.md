# Two tests on a starved machine

## The problem

`strangers.TestStrangersTakeNoMemoryLeadershipOrMetrics` and `tortured.Test500MillisecondsOfDrift` each failed once, at a load of 70 on 32 cores. The output
was lost, so what failed then can only be inferred. We ran both again and again with `taskset` on five cores, beside each other or other tests, 10 to 15 busy loops,
and a process that synced 1 MiB ten times a second.

## Strangers

It reads no data, so it cannot see a wrong answer. It fails if the cluster does not start or settle, if a node exits or passes its bound on memory, if a flood makes no connection,
if `/metrics`, `/readyz` or a login fails or is slow, or if a term changes.

**`/readyz` said 503, in 3 runs of 9. The test was wrong.** It began as the last group reached its preferred leader, whose first word may lack the node that it has not yet heard.
With no flood, 5 of 32 clusters were unready at that moment, for 8 to 104 ms. The test now waits for that to pass before any flood, and it has not failed so in 23 runs.
Being the commonest, this is the likeliest cause of the first failure.

**The flooded node gave way, in 1 of those runs. That was the store's fault, and was partly mended as [B31](bugs/31-strangers-outside-their-allowance.md).** We flooded one idle node of three for 20 s at a time,
and compared the medians of `tappet_commit_wait_seconds`. A node gives way at three times a peer's wait.

| Build | The flooded node's wait, over its peers' | Floods |
|---|---|---|
| As it is, with no flood | 1.0 to 1.2 | 3 |
| As it is | 1.4 to 2.0, and it gave way once | 9 |
| With `GOGC=1000` | 1.2 to 1.8 | 6 |
| The loop keeps its thread, and waits in the kernel | 1.0 to 1.2 | 6 |

We had guessed at the collector, whose pauses came to 1.5 s in 20. Most of it is that a parked loop wakes on whichever thread is free, and the kernel makes a thread
wait that has just worked for strangers. But a thread of its own raised an idle node's CPU time from 2.0% of a core to 2.9%, which [idle.md](idle.md) had worked to lower.
And side by side under a heavier load, neither build gave way in 13 floods, so we could not show that it ends the elections. We left the loop as it is.

## Drift

A wrong answer would show as a breach of one instant, a seat sold twice, a lost or repeated write, old data, a hold that ends early, a pipeline out of order, or a minority that serves.
The other ways to fail are of time or effort: 5 s without a write, 3 s without a refusal, a hold that ends 1 s late, a signal that lags, a minute without becoming whole,
a bound on memory or disk, a fifth of the load unanswered, an inconclusive check, a victim that loses no group, or an error in setting up.

Want of CPU alone never failed it. So we put its directories on a file system of their own, and stopped that at random with `fsfreeze`, as a neighbour's syncs might.

| Longest stall | Runs, each in both read modes | Failed |
|---|---|---|
| none | 63 | 0 |
| 0.8 s | 36 | 0 |
| 2 s | 8 | 0 |
| 4 s | 13 | 4 |

No run had a wrong answer.

- **Three went 5.0 to 5.8 s without a write,** across a stall of 3.4 or 4.0 s. All five nodes share the disk, so for that long there was no majority that could write. The test cannot know that, and we left it as strict as it was.
- **In one, the node that was cut off refused nothing for 4.2 s.** Its loop was writing to standard error, on the same file system, that it avoids leading. Lines now go through a bounded queue.
  The price is that a process that is killed, or panics, may lose its last lines.
- Two of the four also said that the fault did not bite: with no disk working, no other node could be elected.
