# A review of the steady leader, and of reused memory

This is a review by a model that wrote none of the code. It covers what changed in replication after e235098a: the steady leader, the reuse of log memory and of pages,
the wider window for a follower that is behind, the heir, early heartbeats, and transfers that resume. **It found no lost data, wrong answer or crash.**

## What it did find

- **The rule was not in spec/.** The steady leader decides what is acknowledged, and the heir overrides promises. Both are now stated, under R4 and R7. The model is unchanged, since neither takes a step that it lacks.
- **Random simulated runs cannot see a mistake in the reuse of log memory.** A replica there keeps 1 KiB of log, and only chunks of 32 KiB are used again.
  `TestLogMemoryIsUsedAgain` now fills them. Its first version, with 128 KiB of log, missed its planted bug, because a follower never put off applying that much. With 48 KiB it catches the bug with each of 8 seeds.
- **A follower can be sent up to 64 KiB twice.** An acknowledgement clears the library's `MsgAppFlowPaused` even if the window stays full, as it does behind an entry of 1 MiB. A steady leader
  then sends on, and the library later sends the same entries again. A test on the rig saw (5,6], (6,7], and then (5,8]. It costs only bytes, once for each such acknowledgement, so it was left.

| Planted bug | Of 300 random seeds, so many fail | Its scenario |
|---|---|---|
| A steady leader counts itself before its sync | 175, all by the guard on commits | `SteadyLeaderWaitsForItsOwnDisk` |
| A steady leader counts a suspect | 110, of which 104 by that guard | `SteadyLeaderDoesNotCountASuspect` |
| Entries are sent as short as the library counts them | 276 | `LogMemoryIsUsedAgain` |
| A chunk is used again while its entries wait to be applied | 0 | `LogMemoryIsUsedAgain` |

## Suspicions that reading put to rest

| Suspicion | Why it does not happen |
|---|---|
| `errUncommitted`: the library commits less than the steady leader did | Both take a majority of the same numbers, in the same configuration. All are shown before the library is next asked what is ready. |
| The library refuses the merged proposal | Only during a hand-over, and `HandOver` ends the steadiness first. None begins until the library has dropped its transferee. |
| A suspect, an amnesiac, an outdated copy or a learner counts | Only a sound answer is counted steadily, after `outdated` and `awaitsCommit`. Learners are no part of `Reached`. |
| A shortened entry is sent, or a shortened change of members is decoded | Only applied entries are shortened, and any append that begins with one is read from the log again. No change is committed steadily. |
| Something holds an entry's bytes | Links, the disk's batch, `kv`, large values, a feed's declaration, a handoff's backlog, an inherited overlay and `recover` all copy. Applying aside holds them, and `Finished` follows the wait for it. |
| A loan frees a page that another reader has | Earlier readers' pages are not in the loan, and any later reader raises the epoch. Only one loan at a time has the spares. |
| The heir is elected under a lease | The leadership has ended before the heir is told. A late message starts an election only in the next term. |
| A resumed transfer repeats or skips bytes | The receiver counts and changes connections under one lock, and ignores what a replaced one reads. Checksums cover the whole. |

## Runs

A poisoned build overwrote each entry as soon as it was both trimmed and finished with, each box when it was emptied, and each page given to the spares. It moved a short `fifo` at every append.
It ran groups side by side from 4 requests a turn, where the product waits for 128. The runs marked * had only the first two poisons. All real processes shared three cores.

| Run | Result |
|---|---|
| All of the simulator's tests* | Passed |
| 6,000 random seeds, from 700000 | None failed, in 3.7 million operations |
| The tests of `kv`, `command`, `handoff` and `group`, with each entry overwritten right after `Apply` or `Inherit` | Passed, but for two that count allocations and memory, which the poison itself adds |
| `torture`*, 100 s, all faults, scripts and watches, `--log-bytes 1MiB` | 32 faults, 1.0 million operations, every promise kept |
| `torture`, 100 s at 30,000 a second, 15 kinds of fault, leases, `--log-bytes 4MiB` | 35 faults, 3.2 million operations, every promise kept |
| 70 s of values and messages of 1 byte to 300 kB that prove their own contents, through kills, pauses, two splits and a restart of all | 599,000 commands and 1.6 GB sent, and nothing wrong |
| The same with the race detector | 65,000 commands, nothing wrong and no race |
| `torture` with the race detector, at 1,500 a second | No race and a valid history, but it **failed** after 25 s on its bound on memory, with 1,222 MiB of 1,157 |

That failure is put down to the detector's own memory: without the detector, the same seed and load took at most 408 MiB in 45 s.
The client for mixed values was at fault twice. Its first run did not name the cluster, so it was refused everything. Later it started a node before the killed one had let go of its directory.

No run with real processes was aimed at a transfer that resumes, or at early heartbeats.
