# A thousand nodes on one machine, with default settings

## The problem

[Last time](gossip.md#a-thousand-nodes-on-one-machine), 1,000 nodes with 2,000 groups formed only with `GOGC=50`, and otherwise passed 85 GB. The target is two minutes with default settings, which now means 4,000 groups.

Each run starts the nodes with no flags but their names, zones, addresses and directories, and then runs `tappet init`. Memory is what is resident and not shared. All are single runs on a busy machine.

## What we changed

1. **Garbage earned room even at an idle node.** The room is twelve seconds of garbage, so that collections seldom delay requests. Among 150 nodes, a live heap of about 5 MB had a goal of 37.
   Garbage now counts only while the node serves requests or applies writes. The median idle node among 150 went from 33 to 25 MB, and the largest from 66 to 29.
2. **Small things,** which we measured only together: about 4 MB at 120 to 150 nodes. A view is drafted in memory that is used again, a quiet link drops its buffers, and a test's string of 1 MiB is no longer made in every process.
3. **Gossip yields at a node that wakes late** (`gossip/pace.go`). In the first full run the engine had 12% of the profile. Summing up the news had 20%, gossip's links 18%, and collecting and sweeping 12%.
   The pauses and the share of reports now stretch up to eightfold. They are in proportion to the cluster, so among five nodes a pause is still only 10 ms at most. Among 1,000, a starved node's view may be 2 s old.
4. **A room under 64 MiB is not granted,** since gossip alone earns about that much. Among 120 lightly loaded nodes, the median went from 30 to 24 MB.
5. **Long messages are cut into parts of 16 KiB,** so that links keep small buffers. We did not measure this alone.
6. **A new map is decoded once.** It arrives over all of a node's links at once, and each decoded it. That took over 20 GB in all, within seconds of the first change of the map.

## The full runs

They had 24 cores at a low priority, beside other work. Idling alone takes about 20.

| Changes | Directories | `tappet init` | Memory in all |
|---|---|---|---|
| 1 and 2 (`637e744f`) | on the disk | **not in 150 s,** with 17 cores' worth of CPU | 46 GB |
| and 3 | in memory | 3,998 groups after 38 s | **stopped at 62 GB** |
| and 4 and 5 (`d667d90f`) | in memory | 24 s | **stopped at 69 GB,** 17 s later |
| and 6 (`cd3150d5`) | in memory | 58 s | 42 GB at most; 34 MB for the median idle node |

The last then served 5,000 requests a second for 10 s (`tappet bench --rate 5000 --seats 300000 --skew 0 --clients 4000 --connections 1`). None failed, and all 654,803 operations were valid.
But the cores were saturated, and **the median request waited 3 s.**

**The gain of the third change is not proved.** During the first run the shared disk's syncs took 2 to 4 s, which alone could have kept groups from committing. The later runs spared the disk,
so 1,000 nodes with default settings have yet to form on one.

## Wrong guesses

After the second run we blamed the entries that elections add, and then the links' buffers. Those guesses gave the fourth and fifth changes, and the next run failed as well.
Heap profiles taken at the right moment showed the sixth at once. We had taken all the earlier ones when the garbage had gone, and the first run never got as far as changing the map.

## What is left

About 8 MB of each node are Go's records of the 8 GiB that it reserves for huge pages, where the machine is large. Reserving later would put a busy node's first data in small pages, so we left it.
A few nodes still reach 110 MB, most of it in huge pages that they no longer use.
