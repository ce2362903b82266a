# A term opens without waiting for the answers to its probes

[B37](bugs/37-slow-disks-and-links.md), [B40](bugs/40-large-writes.md) and [B65](bugs/65-sixteen-snapshots-at-a-time.md) miss the 5 s on slow links. A model traced every message of their failovers in the simulator, and counted the steps.

## The count

R is a round trip, and S a sync. A sync may have to wait for the one before, so a step that needs a disk takes R + S to R + 2S.

| Step | It took | The least | Now |
|---|---|---|---|
| The pre-vote | R | R | R |
| The vote | R + S to 2S | R + S | the same as before |
| Finding where a short log ends | R | 0 | 0 |
| The term's first entry | R + S to 2S | R + S | the same as before |
| A write that waits at the new leader, on slow disks | R + S more | 0 | 0 |

The last row was a surprise. An early leader has long decided requests at once, so that they could share the wait for its first entry. But the library sends a follower one probe, and then nothing until that is answered.
The writes went only when a heartbeat's reply brought another probe. By then each follower had begun to sync the first entry alone.

## The changes

Both are in [opening.go](../internal/core/consensus/opening.go). They send only messages that Raft would send later, so no format changes, and a node of an earlier release takes them as it would any others.

- **The refusal goes with the vote.** A request for a vote names the end of the candidate's log, which is where its first probe will begin. A voter that lacks that entry knows its answer already.
  The candidate keeps such refusals until it has won. It is done only at round trips of 20 ms or more.
- **An early leader's entries follow its probes,** up to the 64 KiB that one probe could have held.

The longest stop of five groups at syncs of 500 ms and round trips of 400 ms, as the median of 30 seeds. In brackets is how many missed the 5 s. "Varying" means by half, either way.

| | Before | The refusal alone | The entries alone | Both |
|---|---|---|---|---|
| A power cut, varying, with the start's three syncs | 5.45 (30) | 5.41 (29) | 5.57 (29) | 5.08 (19) |
| A power cut, varying, whose clients write only to a leader that serves | 5.25 (20) | 4.99 (14) | 5.39 (19) | 4.89 (12) |
| A split, varying | 4.86 (11) | 4.86 (11) | 4.37 (0) | 4.37 (0) |
| A power cut with leases, near links and syncs of 750 ms | 5.50 (30) | 5.50 (30) | 4.75 (2) | 4.75 (2) |

The final code, as median and worst. The first five rows have 60 seeds, and the rest 20.

| | Before | Now |
|---|---|---|
| A steady power cut | 4.88, 5.37 (17) | 4.38, 4.88 (0) |
| The same with leases | 5.78, 6.08 (60) | 5.28, 5.48 (60) |
| A steady split | 4.04, 4.77 (0) | 3.55, 4.18 (0) |
| A varying split | 4.86, 5.63 (21) | 4.37, 4.87 (0) |
| A varying split with quick disks | 3.12, 3.31 (0) | the same |
| A majority lacks 900 KiB, at 300 ms | 4.13, 4.80 (0) | 3.77, 4.21 (0) |
| Three nodes restart at 250 ms, and two need 30 snapshots of 0.7 s | 3.55, 3.98 (0) | 3.27, 3.57 (0) |
| Full links grow to 300 ms in a split | 3.10, 3.42 (0) | the same |

Nothing was measured on real processes.

**Cost.** A far voter that is behind sends one more small message. An early leader may send up to 64 KiB twice to each follower, since the library does not know that those have gone. A leader that serves only tests one more condition in each turn.

**Tests.** `consensus`'s `opening_test.go`, and `sim.TestAPowerCutWithLeasesAndTheLongestSyncs`, which has lost its mark. That still fails with 5 seeds of 60, and did with all 60.

## Tried, and dropped

`fd6e898b` has these behind switches, with [the attempts for B39](bugs/39-queues-feed-themselves.md#saying-less-tried), and `83e177e1` removes them.

- **Ignoring a refused pre-vote.** The library keeps a voter's first answer, so a late refusal of one attempt hides its consent to the next. One traced seed lost 1.3 s that way. But over 150 seeds, 49 missed the 5 s in place of 50.

Two more were not tried, since each changes a rule on which leases rest. A pre-vote could be held during a promise, which would save R. And a start could count its promise from when it locked its directory, which would save up to 1 s on slow disks.
