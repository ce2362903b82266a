# Frozen states get a budget, and spill beyond it

## The problem

A checkpoint, a scrub, a backup, the archive's base, a move of slots and a copy for a peer each read a frozen state. The first write to a page copies it, so a write of 100 bytes keeps 11 KB, and 45,000 a second keep 500 MB.
Nothing counted that. One slot can hold all of a node's data, a backup can freeze all groups at once, and each reader keeps its own copy ([B3000 to B3004](bugs/3000-a-frozen-slot-outgrew-the-container.md), [B3340](bugs/3340-two-readers-of-one-slot.md)).
The first answer was [a lower default limit](the-default-limit-on-memory.md). It stopped the writes of upgraded nodes ([B3400](bugs/3400-an-upgrade-stops-sales.md)), and still allowed for only one reader.

## The decision

[The specification](../spec/checkpoints.md#frozen-states) has the rules. There are three parts.

- **The arena keeps the books** (`arena/books.go`). It counts its slabs, the large values on Go's heap, and what each frozen moment alone still holds. The node adds the rest of the heap as the last collection found it, and so knows what is free (`node/spill.go`).
- **Beyond half of the budget, old data moves to a file.** Only what the state has let go of is written, so each byte of a page or a string that is written frees a byte. A reader asks for each page through a cursor, which gives it from memory or from the file, and keeps that one page in place meanwhile. Checksums stay in memory.
- **Beyond three quarters, whoever changes a frozen state waits** until twice as much has been freed as it has had kept. That is local: it slows a leader's writes, a follower's entries and the sweeping of expired keys alike. A slow follower is left behind by the rules that there already were, so there is no new message and no new model.

A large collection shares most of its nodes with its frozen form. So each edit adds the bytes that it copies to that form's *wear*, and only the wear counts. It is spilled from its first element on, in pieces of 256 KiB, and gives its memory back as it goes.

If the disk has no room, the memory is freed all the same, and the reader fails when it comes to the gap. A process that is killed would lose its readers too.
That gave exports and bases an error for the first time. An export that ended early in silence would have made the giver drop keys, so `handoff.TestAHandoffWhoseFrozenStateIsLostBeginsAgain` guards that.

The default limit is again that of 1.2.0: 10.6 GiB of 16, and 49 of 64.

## The other options

These were rejected by reasoning alone, but for the first.

| Option | Why not |
|---|---|
| Read a copy from the group's checkpoints and a patch in memory, as [we did](checkpoints.md#readers-of-frozen-states) | It held a whole slot as it merged, and a patch of up to half the state. It did nothing for checkpoints, scrubs, bases or moves. It has been deleted. |
| Only slow the writers | A reader takes minutes, and the budget lasts for seconds. A backup over a slow link would set the rate of sales. |
| Write the whole frozen state to a file at once, and end it | Only the changed part of what is written frees memory. With a budget of a twentieth of the data, that is twenty times less use than writing what has changed. |
| Keep the old record, and not the old page | It keeps up to a hundred times less, and would be the next step if spilling costs too much. But it bounds nothing: with values of 1 KB, or a slow reader, it reaches all the data too. So it needs a file as well. |
| Free the pages that a reader has passed | A checkpoint reads its state twice, and most pages change long before the reader comes. It would save about a tenth of the file. |
| Have a follower that is short tell its leader | Waiting in the follower has the same effect, with no protocol. |
| Refuse writes while the disk is behind | Changes of expiry, sweeps and a leader's entries cannot be refused. |

## Figures

[The script](../internal/lab/e2e/open/testdata/full-node-is-copied.py) plays a container, fills 95% of the default limit, and offers 45,000 overwrites a second to even keys, with values of 400 bytes.
The nodes, the load and the tools shared four cores, often with other tests, so the rates are low bounds. Each row is one run. No write failed in what the table shows.

| Nodes, and the container's GiB | Data | What finished, in so many seconds | Writes a second | Slowest write, ms | Most spilled, MiB | Peak and bound, MiB |
|---|---|---|--:|--:|--:|--:|
| 1 of 16 | One slot | Checkpoint 35, backup 207 | 34,000 to 39,000 | 286 | 18,157 | 13,650 of 14,745 |
| 1 of 8 | Many slots | Checkpoint 7, backup 51, base 19 | 23,000 to 41,000 | 52 | 1,046 | 6,461 of 7,372 |
| 1 of 6, on a disk | One slot | Checkpoint 23, backup 44, base 12 | 35,000 to 43,000 | 53 | 4,181 | 4,692 of 5,529 |
| The same, with no limit on the rate | One slot | Checkpoint, backup 57 | 54,000 to 78,000 | 100 | 4,192 | 4,563 of 5,529 |
| 1 of 6, on a disk, 20,000 a second | Values of 2,000 bytes | Checkpoint 11, backup 54 | 18,000 to 20,000 | 58 | 973 | 4,274 of 5,529 |
| 1 of 6, on a disk | One hash | Checkpoint 47, backup 110 | 13,000 to 22,000 | 380 | 1,884 | 4,759 of 5,529 |
| 3 of 6 | One slot | Scrub 42, in which all agreed | 44,500 | 28 | 4,049 | 4,650 of 5,529 |
| 3 of 6 | One slot | Catching up after 40 s away, 40 | 24,000 | 46 | 1,584 | 4,690 of 5,529 |

The other rows had their files in memory. **In the first, the archive's base did not finish.** A routine base goes at 32 MiB a second, and its file and a checkpoint's filled a disk of 3.4 times the data, so both had to begin again. The node stayed at 14,029 MiB.
A reader that spills has since stopped pacing itself, and that run has not been repeated. Nor has a wiped node been rebuilt at these sizes.

## What it costs

While nothing is frozen, the path of requests has one more test of a flag for each block that is allocated. While something is, each copied page also takes a lock and three atomic additions.
`go test ./internal/core/kv -bench 'Apply$' -benchtime 3000x` freezes its groups all the time. These are medians of three runs in turns, on an idle machine whose runs differ by up to 50%, so they show no clear change.

| ns for a write | Zipf | Tokens | Even | Ragged | One slot |
|---|--:|--:|--:|--:|--:|
| Before | 475 | 627 | 483 | 541 | 535 |
| After | 420 | 615 | 502 | 587 | 563 |

In the same runs `BenchmarkSnapshot` took 4 to 24% longer, and `BenchmarkApplyEdits` 278 to 398 ms against 285 to 316.

A node that is nearly full and busy now writes up to a group's size to its disk for each reader, and needs the room for that. One with memory to spare writes nothing.

## What went wrong, and what is left

- **A flush retires everything at once, and takes no memory by that.** The first design had the brake in `Free`, where a flush of 10 GiB would have held its node for 40 s. It now waits for the owner's next allocation.
- **Spilling does not shrink the arena.** It leaves vacant places, which the next copies take. A rule by a fixed margin of free memory would so have gone on braking until everything was spilled. The rules compare what is kept with what is free, and let go at once.
- **The writer of snapshots remembered every large value** in order to number those that retry records share, and so kept them all in memory. It now remembers only the shared ones.
- **The first runs with the higher default found two more ways past the bound,** in [a start](bugs/3700-a-start-held-too-much-log.md) and in [catching up](bugs/30-a-full-follower.md).
- **The test with 14 backups peaked at 619 to 675 MiB of its 704** with 32 threads on four cores. We blamed the memory that the heap had yet to give back, and took up to 256 MiB off the budget for that. It then peaked at 610 to 663 in 21 runs, so most of that is garbage, which fills whatever the collector's limit allows. The figures above are from before this change.
- Spilling a collection also writes the nodes that are still shared. So if large collections fill a node and change everywhere, its writers are slowed more than for strings.
- A frozen state's retry records are not counted as kept, nor are the first 128 KiB of each size of a group's pages, which are on Go's heap. They show only in the rest of the heap, and shrink the budget.
