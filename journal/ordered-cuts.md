# Cuts that keep the order of all writes

**The problem.** A cut could have a client's ticket and lack its earlier payment ([B3045](bugs/3045-a-later-write-without-an-earlier.md)). One leader had logged the mark and answered the payment, and another took the ticket before it had heard of the mark.
Forwarders carry marks, but a Redis Cluster client carries nothing. [spec/marks.md](../spec/marks.md) has the rules that came of this, C7 and C8.

## The options

Only the last was built. The others were reasoned through.

| Option | Verdict |
|---|---|
| The Go client carries seals. | It cures one client, and no chain of causes that runs through two programs. |
| A leader holds its replies until all leaders have the mark. | Each cut would delay writes by two trips to the slowest node, four times a second. With a cut-off leader, it must give up either service or the cut. |
| Leaders pause for a moment around an agreed instant. | It is simple, but the pause is a whole round trip. Across sites 30 ms apart, one write in eight would wait. |
| The reader cuts by the logs' stamps. | A wrong clock could then tear a write across groups, and the logs do not say when a reply left. |
| The mark is announced 100 ms ahead, and each node knows the instant to within a window. Requests run on at once, and only a reply from after the mark waits for the window's end. | **Chosen.** The window is about a round trip, and such a reply needs a commit anyway, so it seldom waits. Marks still travel with letters, so no clock can tear a write. |

The windows come from the times of the polls and reports that were there already, by monotonic clocks. No node waits for another: one that hears too late just does not vouch for its groups, and the cut is *loose*.

## What to do with a loose cut

- **Pass it over.** That would turn every slow second into a gap, and the simulator's audit that no cut is skipped would have to go.
- **Let the reader choose an earlier cut.** Then `archive history` and `restore --at` would map times to cuts in two ways.
- **Give it the time of the next ordered cut.** This was chosen. Cuts already share a time while a group has no leader, and that time names the last of them, so readers needed no change.

A loose cut gets a time of its own only if a gap would open otherwise. The restore then says so, and exits 3.

## What went wrong on the way

- The simulator found a torn order in a cut that was called ordered. The next window had replaced one whose mark was due but not yet logged, so a write slipped in before it. A group now takes the due mark first.
- A random run held a reply past its deadline. A group now gives the window up instead.
- A report had only each group's latest kept mark. With slow commits, half of the cuts were then called loose for nothing. It now has the last four.
- After a quick restart, the new sealer's first cut is always loose, since it knows no clock yet. A test restored `latest` just then, and got status 3. A loose cut that only bridges such a moment is now listed together with the next.
- `Time` was still read before the issue, so it was 100 ms early. That took 100 ms from every cut's reach, and ended holds that much early after `--match`. An ordered cut is now dated by its instant.

## What it costs

The peak of 150,000 requests a second ran on five nodes of five cores each, on a quiet AMD EPYC machine, with an encrypted archive. The builds ran in turn, four times each:

```sh
go test ./internal/lab/e2e/archiving -run xxx -bench ArchiveCost/on -benchtime 1x -pairs 1 -cores 5 -duration 15s
```

| | Before | After |
|---|---|---|
| Write p99, ms | 4.29, 4.35, 4.29, 4.08 | 4.38, 4.35, 4.10, 4.35 |
| Read p99, ms | 3.02, 3.12, 3.17, 3.01 | 3.10, 3.07, 3.01, 3.06 |
| CPU for an operation, µs | 39.2, 39.4, 38.4, 37.1 | 39.5, 39.1, 38.0, 38.0 |
| Cuts a second that some time names, and loose ones among them | | 4.07 and none, in each run |

The differences are within the spread of the runs. That build still dated cuts early, and was at most 1.61 s behind, against 1.51 s. [A cell that is far away pays more](bugs/3841-a-far-cell-holds-its-replies.md).
With an archive, a standby's cuts come 100 ms later, since it must not have a mark logged before that is due.

## What is left

- A node that is 100 ms or more from the sealer gets no window, so all cuts of such a cluster are loose.
- The order rests on monotonic clocks whose rates are within 0.1% of each other. A report that refutes a node's known offset voids its windows, but a machine that is suspended inside one can go unseen.
- Times from before format level 13 have no such promise, and their cuts do not say so.
- A standby's own cuts are ordered only if the primary also has an archive, and `promote` does not look at that.
