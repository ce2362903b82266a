# 100M seats on three nodes

## The problem

The target is 100M seats at 200 bytes of a node's resident memory each, served at the peak under 10 ms. All nodes must restart within 60 s, and an empty one
must be rebuilt under load within 10 minutes. The most that had been tried since [the store was rewritten](hashed-pages.md) was 30M, with no restart.

## The measure

Three nodes have default settings, but for `--memory-bytes`, which is 140 for each seat. That gives 20 groups. A key has 19 bytes, and a value 64. The load is
`tappet bench --driver lean --tokens --seats 100000000 --sample 0.01 --duration 230s URL`, so the answers for 1M seats are checked, and those are read back at the end.
Meanwhile one node is killed, wiped and started. Then all are killed, lose their witnesses and their files' cached pages, and are started.
Every figure is from one run, on a virtual machine that was busy with other work.

## What did not scale

These runs had 20M seats, and three cores in all. The figures are resident bytes for each seat, at the two nodes that kept their logs.

| | Loaded | After the rebuild | Just after the restart | Restart, s |
|---|---|---|---|---|
| Before (`35f38e82`) | 185, 187 | 198, 200 | **241, 286** | 19 |
| With the first two changes | 174, 171 | 189, 183 | 189, 196 | 26 |

1. **The log in memory** was a quarter of the state, which was 31 bytes a seat in a heap profile. A large group now keeps a sixteenth, or 16 MiB. That is the gain in the first two columns.
   The price is that a follower needs a snapshot sooner: by arithmetic, after about two minutes away at the peak with 100M seats, and not nine.
2. **The collector was paced only after the start,** so the heap could double while the disk was read. It is now paced from the beginning. That is the gain in the third column.
   A start now has about 60 collections and not 24, and took 21 s of CPU and not 16.
3. **The log that a start has read stayed in memory** until the next collection, which at 100M is minutes away. Only the full run showed this, so it ran without the fix.
   A node now collects once, 5 s after it has started. At 20M and 50,000 requests a second, the heap's goal then fell from 202 bytes a seat to 167. Resident memory followed slowly:
   from 199 and 197 to 194 and 182 in 36 s. The peak during the start is unchanged. To lower it, a start would have to replay its log without holding all of it.
4. **The generator** kept a row of 48 bytes for each preloaded seat. Outside the sample it now keeps one for each coach.

We changed nothing else that we had suspected. The tables take 120 bytes a seat. Loading writes 1.8 bytes to a node's disk for each byte of keys and values.
Freezing a group of 1 GB for a snapshot holds up the loop for 5 to 6 ms, and ending that loan for 1.7, with cold caches (a throwaway test).

## The full run

This was `be3b4efb`, on 24 shared cores at a low priority. The disk had room for only two nodes, so **the third had its directory in memory.** That is the one that was rebuilt, which flatters that time.

| | Target | Measured |
|---|---|---|
| Resident bytes a seat, while serving and through the rebuild | 200 | 150 to 159 |
| The same after the restart | 200 | 198, **209** and 146 |
| Write p99 of the median second, at 150,000 requests a second | 10 ms | **21 ms**; 22 during the rebuild |
| All nodes ready after the restart | 60 s | 31 s |
| The empty node whole | 600 s | 18 s |
| Disk, bytes a seat | | 115 to 130 |

All 4,243,824 sampled operations were valid. Requests failed only around the two kills.

**We did not find out why the p99 was 21 ms.** Reads waited as long as writes, so it was not the disk. It stayed so when the machine was three quarters idle, and when no collection ran. A node used 0.7 of a core, and its profile had no
periodic work of that length. At 50,000 requests a second on three cores, 2M seats had a p99 of 12.5 ms and 20M had 10.6, so size made no difference up to there. Two suspects are left:
the live checker shares the generator's process, and only the first 8 GiB of a heap has huge pages. The next run should have a quiet machine, and `--check-afterwards`.

## Splitting and moving

One group was given 20M seats, on three cores. It divided itself into four, of 250 to 850 MB, and that ended within about 10 s of the loading. No request failed, and the history was valid.

A slot of 111 MB was moved by `tappet split` while it took 5,000 checked requests a second (`tappet bench --one-group --seats 1000000`). The slowest request of the whole run took 26, **133** and 43 ms
on a disk that other work shared, and 26, 55, 24 and 41 ms with the directories in memory. The slow run had three seconds in a row with waits over 100 ms, so it was more than one pause. We did not trace it.

## The peak on a quiet machine

Both suspects for the 21 ms were innocent. We ran the peak six times on a machine of the same size that had nothing else to do, with all three directories on its disk, at `737b90fd`:

```sh
tappet bench --nodes 3 --groups 20 --cores-per-node 8 --driver lean --tokens --seats 100000000 --sample 0.01 --serve-flag=--memory-bytes=14000000000
```

| By turns | Write p99, ms | Worst second's p99, ms |
|---|---|---|
| With the live checker | 3.8, 4.3, 4.3 | 9.1, 8.8, 5.0 |
| With `--check-afterwards` | 3.8, 3.7, 3.9 | 8.7, 11.7, 4.5 |

A node took at most 15,402 MB, which is 154 bytes a seat. Steal time was 0.1%, and every history was valid. So we put the earlier figure down to shared cores and a low priority.
The restart and the rebuild were not measured again.
