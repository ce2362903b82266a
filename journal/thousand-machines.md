# A thousand machines

## The question

The brief names 1,000 small machines, and Tappet has never run on more than 100. On one machine, [1,000 nodes](thousand-by-default.md) formed and answered correctly,
but they used up its cores, and the median request waited 3 s. So that run cannot say whether clients are served again within 5 s of a fault at this size.
Fewer machines with many nodes on each cannot either, since their nodes share each failure, each clock and each link.

Through clock skew, delay and drops, a partition, and the loss of 1% of the machines: is every history valid, are clients served again within 5 s, and are the lost replicas rebuilt unaided?

**We asked for 1,000 machines once, and could not have them.** The most on offer was 500. So that question stays open.

## A smaller question

This release has new gossip, twice the groups, and repairs, and none of that has met a fault among 1,000 *nodes* that had enough CPU. Do they serve again within 5 s, and rebuild 1% of their number?
A hundred machines of two cores, with ten nodes each, are the fewest of which one is 1%.

## The run

This is one run, of `3c4caf20`. The machines were virtual, in three zones, with a round trip of 2 ms. Their network is a tunnel that runs on their own cores, and their processors differ by up to a factor of two.
The nodes had their directories on disk, and default settings but for `--memory-bytes 128MiB` and a `replace-after` of 60 s. Four more machines, of eight cores, ran the Go client:

```sh
tappet bench --rate 40000 --seats 400000 --skew 0 --timeout 20s --duration 280s --part $i --parts 4 --start-at $t --connections 1 --json $URL
```

`tappet init` founded the 4,000 groups in 15 s. **No request failed, and all four histories were valid,** with 12,080,609 operations. The long timeout lets a slow request show its whole wait.

| From | What happened | Slowest request | Write p99 of a typical second |
|---|---|---|---|
| 0 s | Nothing | 1.3 s | 125 to 166 ms |
| 26 s | Every clock was stepped by up to 0.5 s, and those of two machines by an hour | 1.3 s | 165 to 208 ms |
| 51 s | Until the end, every machine delayed its packets by 2 to 4 ms, and lost 1% | 2.7 s | 186 to 229 ms |
| 86 s | One zone, of 330 nodes, was cut off from the others. Clients reached both sides | 3.8 s | 233 to 323 ms |
| 116 s | The cut was healed | **3.9 s** | 194 to 630 ms |
| 161 s | One machine was destroyed | 3.3 s | 173 to 240 ms |
| 229 s | Its ten nodes were taken for dead, and the repair began | 2.6 s | 282 to 387 ms |

The lost replicas, in 120 groups, were all rebuilt 120 s after the repair began, with no command. The load had ended 51 s into that. Group 0 kept its leader meanwhile, and changed the map 69 times.
Afterwards an idle node took 2.9% of a core on the median machine and 6.3% on the worst, and 110 MB.

## What it does not show

- **It says nothing of speed.** We had guessed that two cores were enough for ten nodes. The hosts charged the median machine 99% of its cores, and even when it was idle, the machine's own services took as much as its nodes.
  Ten seconds at a quarter of the rate had a write p99 of 60 ms. Nodes gave way 247 times for slow writes.
- With so little CPU and 1% of packets lost, the health figures flicker. A few groups counted as stopped in many readings, and 150 just after the cut was healed.
  The reading at the end of the repair had 27 groups degraded and 8 at risk, and we did not look into which. The last `tappet status` could not ask the leaders of 4 groups.
- No stock client was tried.
