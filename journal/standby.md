# A standby that switches over with no loss

**The problem.** An operator with two data centres, or one that is far away, cannot put a majority outside the site that is lost. Losing that site lost every sale since the last backup, and those seats were then sold twice.
[Marks](marks.md) could already cut all logs at one state. [spec/standby.md](../spec/standby.md) has the rules that came of this page.

## The decisions

All of these options were weighed by reasoning alone, unless a figure is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does the standby receive? | Each group's effects, unchanged, into a mirror of the same number. | Replaying commands, or writing keys as a client does, would let the standby have any shape. But retry records, loans and feeds' positions would not survive, and a switch must keep all three. |
| Who drives? | The standby pulls cuts and entries, and the primary only answers. | The archive pushes, and so needs a spool, and must go on cutting while its place is down. Here a standby that is down costs the primary nothing but the log that it keeps. |
| How is a cut kept from tearing in a split? | A cut is passed over if a handoff started, or a group was retired, while it was being marked. | Rule C5 makes each handoff wait for a cut, so a standby that is down would have stopped splits. It also gives no map that fits the cut. Working the map out from the mirrors' tenures is what `recover` does, in 400 lines. |
| Where do entries wait until their cut is whole? | In an inbox in the mirror's replicated state. | In the leader's memory, a crash between two mirrors' steps leaves no whole cut if the primary is then lost. |
| How is a mirror seeded? | The base is turned into effects, and goes through the inbox too. | Loading a snapshot in one step stops the loop for seconds. A second, staged state needs its own snapshots and digests. Erasing the mirror first leaves nothing to promote for as long as the copy takes. |
| How does a mirror keep its source's log time? | It has no reign, and its entries have no stamps. | Ordinary requests need a later stamp for each entry. Even a nanosecond each can carry the mirror past a millisecond at which the source still had a key. |
| What is the last cut of a switch? | An ordinary cut, whose mark each fence logs. | A separate handshake about the ends of the logs would have needed its own record, and its own case in a promotion. |
| Who takes the steps of a switch? | The two leaders of group 0. The command changes one map, and watches. | A command that drives the steps leaves both sites closed when it is killed. |
| How do the sites reach each other? | On their peer ports, with shared credentials. | The client port would need an admin's password in the map. One URL needs the same users at both sites anyway. |
| How does `standby-lag` work without trusting wall clocks? | With each mark, a node gets back an earlier reading of its own clock. It serves until that long after the reading of the latest mark that the standby has confirmed. | A time in the cut would compare two sites' clocks. The time at which a mark arrives [can be far too late](bugs/2084-late-markings-renewed-a-permit.md). |
| Does the standby issue marks beside an archive? | No, it waits for the archive's next one. | The archive counts cuts to guard its pruning against a clock that leaps, so twice as many would halve that guard. |
| Are the lost writes a difference of two states? | No, they are the old primary's effects since the cut. | The new primary has moved on by then, and `kv` keeps no old versions. |

## What we got wrong

- **A replica that applied many entries in one call lost keys.** `State.Apply` hashes a window of keys ahead, and ends the window at each new seed. An inbox can bring seeds too. So a node that restarted soon after a switch
  filed the first writes under the wrong ranks, and a seat was held twice. The test with twenty switches found it before anything had landed.
- **The tests on real processes passed while three holes were open.** The simulator found each within 200 seeds: [B2080](bugs/2080-an-old-primary-served-again.md), [B2081](bugs/2081-a-step-from-logs-that-were-given-up.md)
  and [B2082](bugs/2082-a-standby-brought-a-retired-group-back.md). All three need a promotion and then something rare. The model has none of them, since it has no handoffs and no stale maps.
- **A promotion left each group's functions as the cut had them.** A change to those carries no mark, so old code could have run beside new. A model that was working on recoveries saw that by reading. Each group now doubts its catalog, as after a recovery.
- **The check for room went by gossip,** whose sizes are seconds old, so it let a standby start that was too small for data just written. It now asks the leaders.
- **A switch lost acknowledged writes, and none of our tests showed it.** A leader could begin a new reign just behind its own fence ([B2243](bugs/2243-a-switch-lost-acknowledged-writes.md)). A model that tested the standby
  saw that in one switch of four. Twenty switches at 1,000 requests a second had passed, and so had the simulator, whose four clients are probably too few to have a commit arrive with the fence. The test on real processes [now catches it](check-of-the-standby.md#switches-and-promotions-under-load).
- **We expected the model to need a promotion to skip an era.** It passes without that, since it has no tokens or feeds. The rule stays, for the reason that S7 gives.

## What it costs

Two dev clusters of three nodes and 12 groups ran on one machine, with nine cores for the primary and five for the standby, and no delay between them. Steal time was 6.3%. The standby was stopped and started in turn:

```sh
tappet bench 127.0.0.1:7001 --driver lean --tokens --rate 150000 --seats 200000 --duration 6s --check=false
```

| Three runs each | No standby | With one |
|---|---|---|
| The primary's write p99 | 11.1, 10.2, 10.4 ms | 11.3, 10.4, 10.5 ms |
| Its CPU time | 22.5, 23.2, 23.3 s | 23.1, 23.5, 23.9 s |
| The standby's CPU time | 0.9, 0.8, 0.8 s | 5.6, 5.8, 6.0 s |
| The most that it was behind, of 60 readings | | 0.31, 0.32, 0.31 s |

Of that lag, 0.25 s is the time between two cuts. [On real machines 80 ms apart](real-machines.md#a-standby-80-ms-away) it was 0.25 to 1.02 s.

## What was checked

- **Twenty switches** under a load with journeys, with a node of either site and the command itself killed in each, and four splits meanwhile. The history was valid. Of 9,646 writes none failed, and the slowest took 553 ms.
- **Twenty promotions,** each after the whole primary was killed under load. Of 43,821 acknowledged sales across two slots, 38,741 were there whole, and the other 5,080 were listed whole.
- **The model** has 610,101 states with three writes, and fails without each of seven rules.
- **The simulator** runs two clusters through kills, pauses, partitions and a far link that is cut or lossy, while slots move and groups are founded and retired. Five planted bugs each break one rule, and each is caught.

## What is left

- Nothing compares the two sites' states at a switch, or a mirror's replicas with each other.
- The far link carries effects uncompressed.
- The list of lost writes shows lists, sorted sets and streams in their stored form. It comes from logs in memory, so a primary that sold for long while it was cut off, and was then restarted, has only part of it.
- A standby that has been recovered is not whole until it has been copied again. If the primary is lost before that, only `salvage --fenced` is left, as it is for a fenced site whose successor is lost.
- Letters name no era. One would have to wait in a paused process while its site was erased and opened again, and then find its loan still open.
