# Exhaustion: store a value once, and share time like memory

## The problem

Every queue was bounded in bytes, and an independent review still took nodes apart with a few kilobytes. 8,000 `PEXPIRE`s of a 1 MiB
key stalled all groups for seconds, and again at each start. 59 KB of `SET big x NX GET ONCE …` took five nodes to 1.1 GB. A polite
reader took one to 2 GB. The earlier cure for one of these, a cap on each entry's retry records, had only moved the attack to many entries.

## A large value is stored once

All the cheap attacks on the state were one thing: a short request caused a copy of a long value. Looking for more found a small key
that comes and goes beside a large one, which splits its page each time.

| Option | Why not |
|---|---|
| Change an expiry in place | Mends one command. A frozen page is still copied, and so is a page that splits |
| Refuse to remember a large value that the request did not pay for | A refused hold would become an error, whenever the holder's value is the longer |
| Ration such records by log time | More replicated state, and the hostile client uses up everybody's ration |
| **Keep values over 1 KiB outside the pages, immutable and counted by reference** | Chosen |

Pages, retry records, replies and frozen states now refer to the one copy, and a snapshot writes it once (format 3). Records became short,
so an entry's offset and size fit in 16 bits each, and the reference took the four bytes that this freed. The cap and its error were deleted.

## Time is shared by estimate

A command's work is estimated from its size before it runs. Measuring afterwards was rejected unbuilt: a new connection for each command
would never pay, and on a busy host an innocent one would pay for being preempted.

1. **A pacer** gives heavy work a quarter of the time, by fair queueing. Ordinary commands never meet it, so it is no cap on throughput.
   It is a cap on large values, even on an idle node: about 20 MB a second of writes.
2. **A window** bounds the work in flight. Our first rule was a switch's dynamic threshold: hold at most twice what is free. It failed, because
   answers come in batches, and the first few connections to be settled took everything again. Plain division among the busy ones works.
3. **A round** bounds what one turn of the engine is given. With the window alone, 64 pipelines of `INCR` made turns so long that the node
   gave groups away as short of CPU, and a bystander's p99 was 57 to 364 ms. With rounds it was 16. The window cannot simply be smaller:
   it must fill a slow network ([overload.md](overload.md)).

**Wrong guesses.** One attack stayed at 0.6 to 2.5 s through three cures. We blamed the window, then the attacker's own cost of making
tokens, then the limit on calls. The cause was that the first reply to a token was built without its budget, so nothing knew that it was large.
We also expected 16 MiB replies to need refusing. Written a value a turn, and only as the client reads, they do little harm.

## Memory

`--memory-bytes` could have become the size of the process. We kept it as the size of the data, which is the same on every replica and
can be planned from the keys, and derived the rest: the process may hold three times that and 512 MiB. Twice would not do with few groups:
pages have a third to spare, and a backup or a snapshot from the leader holds a group twice. Go's collector is given the bound. Since no
list of what holds memory stays complete, the node also reads the live heap, and refuses growth near the bound.

In the worst case, one group whose every key changes during a backup, a node with a limit of 256 MiB held 1,548 MiB before, and
1,078 now, of the 1,280 allowed. Under 512 greedy readers, one with a limit of 32 MiB held 846 before, and 140 now
(`go test ./internal/lab/e2e/... -v -run 'Hostile|MemoryStays'`; `-against` names another build).

## What a bystander sees

`go test ./internal/lab/e2e/... -run '^$' -bench Bystander -benchtime 1x` writes 500 times a second to the very group under attack. These are
its p99 in milliseconds, one run of 4 s each. **No quiet machine was to be had.** The 32 cores had a load of about 33 in the runs
called busy, 50 to 94 in those called swamped, and about 95 before. The busy runs came before the cure for a token's first reply.

| Attack | Before, 1 connection | Busy, 1 | Busy, 64 | Swamped, 1 | Swamped, 64 |
|---|---|---|---|---|---|
| none | | 7 | 7 | 4 | 6 |
| large expiries | failed; 121 elections | 23 | 50 | 20 | 23 |
| large retry records | failed; 1 election | | | 8 | 73; 2 elections |
| large reads | 220 | 16 | 27 | 9 | 41 |
| unread replies | | 26 | 23 | 10 | 153 |
| largest reads | | 14 | 28 | 18 | 58 |
| widest reads | 40 | 9 | 37 | 33 | 81 |
| large writes | 404 | 22 | 36 | 37 | 109 |
| **largest writes** | | **173** | 50 | **491** | 109 |
| widest writes | | 6 | 5 | 30 | 56 |
| widest comparisons | 5,510; 26 elections | 4 | 38 | 20 | 131 |
| small writes | 79; 1 election | 12 | 16 | 46 | 74 |
| medium writes | | 30 | 43 | 82 | 149 |
| scans | | 6 | 12 | 9 | 18 |
| `INFO` | 1,006 | 11 | 26 | 27 | 61 |
| routes | | 16 | 27 | 50 | 106 |
| nonsense | | 13 | 26 | 36 | 148 |

The cost to ordinary load is within the noise. Side by side on the swamped machine, three runs of `tappet bench --rate 50000 --seats 300000
--duration 12s` took 52, 54 and 47 µs an operation before, and 50, 53 and 49 after.

## What is left

- **The aim of 50 ms is missed for the largest write.** 7 MiB is one log entry, and the group's next waits until it is on three disks.
  Pacing makes that rarer, not shorter. The cures are a lower limit on a command, or entries that can be sent in parts.
- With 64 connections on the swamped machine, one attack changed leaders, 2 to 17 times in three runs. Probably the node took itself for short of CPU.
- Shares go by connection, and a busy client that sends everything down one gets one share.
- Keys made to have one hash are returned by one `SCAN`, however many they are. TLS handshakes and empty lines are not counted as work.
