# Giving way, by one measure

This replaces the rules of [health.md](health.md) and [slow-nodes.md](slow-nodes.md). Those pages still say what each fault taught us.

Rule 4, and the guesses under [Congestion](#congestion), have since made way for bounded links: see [B39](bugs/39-queues-feed-themselves.md) and [B40](bugs/40-large-writes.md).

## The problem

Seventeen rules decided when a leader gave way, in three packages. Each had come with a failing test, and each knew one cause.
An independent review found causes that none knew. A wrong MTU caused 249 elections in 40 s. A leader kept every group at 30% loss, and
with a lower memory limit. The worse it was starved, the slower it went. A write that needed a second on a needed link stopped its group.
And with two idle disks hung, `/ok-to-stop` let a third node go.

## The measure

It is how long a write waits at a node, or would if the node led (`internal/core/leading`). Every node times its own turns, its disk and its round
trips, and tells its peers ten times a second. So any node can work out what any peer would achieve, for any group's voters, and **without
this node's help**. A node is never taken for quicker than the middle one of the groups that it really leads, by how long each has waited for its next commit.
A disk that has had nothing to write for a second is probed.

A *rival* is a peer that could commit in a third of the time, with a majority that leaves this node out. Waits under 15 ms have none.

1. A node that has a rival in most of the last 1.3 s stands aside, and hands its groups over: the longer its wait, the faster. So does one that is [sluggish](#a-slow-disk-among-slow-links), and one that must refuse what a peer could take, even with its help.
2. A leader that has a rival resigns if no hand-over would get through: it has stalled, or its links have.
3. A node that has lost a group in these ways, or against its will, rests, and then takes its groups back bit by bit. Only a minority rests. One that has lost its last group hangs up.
4. Silence on a congested link means nothing. But a follower that could do without its leader does not wait for one whose frames come far too late, and ignores them.
5. Otherwise a group goes to the node that the map prefers, once that has been willing for a while.

"Without this node" does the work of several old rules. With three hung disks nobody has a rival, so nobody moves. Nor does a leader whose large
write is crossing a link that any other would need too. And a majority cannot all have rivals.

Consensus keeps two things. R7 has a stalled leader make way for suspects that came late, or go if it hears no quorum. And the library's own check of
the quorum is held off for a follower whose link is congested. The timers of elections stay there too; the policy only says who is willing.

## What we tried

**Outcomes alone.** The first design had no estimate: a leader whose oldest entry has waited a second resigns, and every loss begins a rest. We ran that
by taking the comparison out. It is blind to whatever stays under its limit, such as a disk of 40 ms or a link that is a little too thin. It also resigns when no other could do
better. It failed 19 of the older scenarios.

| In the simulator (`go test ./internal/lab/sim -run NAME`) | The seventeen rules | Outcomes alone | This |
|---|---|---|---|
| The older scenarios | pass | 19 fail | pass |
| `AFaultThatLastsCostsTwoSeconds`, of 9 faults | 3 pass | 4 | 9 |
| `AnEvenClusterChangesNoLeaders`, of 7 | 5 (171 elections when all disks slow) | 6 | 7 |
| `AMajorityServesBesideASickLeader`, of 4 | 3 | 4 | 4 |
| `AWriteThatNeedsSecondsOnANeededLinkGetsThrough` | fails | fails | passes |
| `IdleNodesNoticeThatTheirDisksHang` | fails | fails | passes |
| `Seeds -first 80000000 -seeds 20000` | none fails | not run | none fails |

Steps on the way, each mended in the measure and not by a rule:

- **The best of four samples** took 4 s to notice 30% loss on real TCP, which stalls only part of the time.
- **A node's usual wait** counted against it what it had waited while nobody could commit. Now it counts the stretches in which it had a rival.
- **Peers' latest figures** moved 9 groups in a cluster that was evenly busy in bursts. They now report their worst of the last 1.3 s.
- **A pace in proportion to the wait** could not both move groups one at a time at 35 ms, and all within 2 s at 100 ms. It goes by the cube.
- **Hanging up while still leading** did nothing: the next append made the followers loyal again.
- **A rest of 75 s after a relapse** failed torture, as in [slow-nodes.md](slow-nodes.md). A first loss against its will now begins only the
  probation ([unless it had a rival](bugs/59-a-wrong-mtu.md)). Rests are then 25 and 50 s, and the order of return is reversed each time, so no group feels two relapses within a minute.
- **Judging a node by its cell's majority** left all of a group's majority unwilling, in a cell of six, and they split the vote four times (seed 80055854). One group that it could serve is enough.
- **Probing through the log** would have made an idle log grow. The probe has a file of its own.

## On real processes

Five nodes in network namespaces, on a busy machine, one run each, with the review's scripts, which are not in this repository. The loss and the MTU are node 1's.

| | Before | After |
|---|---|---|
| 30% loss: groups that it leads after 2 s; after 10 s | 13; 5 | 0; 0 |
| A wrong MTU: elections in 10 to 12 s | 88 | 21 |
| Stopped 250 ms in 280: groups that it leads after 2 s; after 10 s | 12; 7 | 1; 0 |
| A lower memory limit: writes refused, of 23,640 | 4,728 | 60 |
| Two idle disks hang: `/ok-to-stop` | 200, and stopping halted every group | 503 |
| Two nodes dead, and 1 MiB to a third at 2 Mbit/s | no write for 27 s; 776 elections | through, and writes again after 17 s; 58 elections |
| One client's largest writes; one that reconnects at once: elections in 8 s | 13; 3 | 0; 1 |

## Congestion

That left three faults: a write that was slow on every link was never committed, an evenly overloaded cluster moved groups, and a needed leader that was out of memory stayed.
The first two have one root. A message waits behind other bytes, so its sender seems silent, and what it says is old.

A link is now *congested* while parts of a frame arrive and no whole one has for 300 ms, or while its round trip is over 500 ms. The receiver sees the parts, and a bit in its headers tells
the sender. Neither end then counts the other's silence, or dials again. Before, only the leader waited, for 10 s at most, and it asked the kernel whether its socket was moving, which only Linux tells.
A slow frame has 1.5 s before rules 2 and 4 throw it away with its leader. Rule 1 goes on counting, so a leader whose own uplink is thin hands over as soon as the frame has crossed.

| `go test ./internal/lab/sim -run NAME` | Before | After |
|---|---|---|
| `AWriteThatIsSlowOnEveryLinkGetsThrough`, at 0.5, 1 and 1.4 s | none does | all do |
| `AnEvenlyOverloadedClusterChangesNoLeaders`: elections in 10 s, in its five cases | 0, 25, 13, 5, 2 | none |
| `ALeaderThatIsOutOfMemoryGivesWayThoughItIsNeeded` | fails | passes |

On five real processes with 15 groups, the Go client wrote 1 MiB, for 12 s at most. Loopback had an MTU of 1,500 and no segmentation offload, and `tc` limited what each node received from its peers.
One run each, on a busy machine, with a script that is not in this repository:

| | Before | After |
|---|---|---|
| Every node at 16 Mbit/s | never; 107 new terms | 0.8 s; none |
| Every node at 8 Mbit/s, with TLS | never; 143 | 1.3 s; 3 |
| Two dead, and a third at 2 Mbit/s, with TLS | never; 12 | 4.7 s; none |

What we tried:

- **A second connection for heartbeats** was not built. It would show a node alive whose entries a wrong MTU blocks, and would share the bottleneck's queue anyway.
- **Remembering for 25 s which links had been thin**, and leaving those out of a rival's majority, got a write of 17 s through, at its third leader. But a link that had been
  mended still counted as thin, and a sound majority went unserved (`TestAMajorityServesThoughItsLinksWereLatelyThin`). Any memory has that fault. Only loading a rival's links
  would tell a thin uplink from a thin network, and that would add to every jam. So the 1.5 s are what the 2 s for giving way leave.
- **Grace once in 25 s, from all the rules,** cost no election for a single write, but would have let only a few through in that time. **Grace for every frame** kept a leader whose thin uplink was never free
  for 7.6 s, as no hand-over got through. So a node that stands aside gets no new grace.
- **Adding a report's age to the rival's wait** stopped the elections under overload, but a leader with a thin downlink then took 3 s to go, where it had taken 1.2. Now the
  leader's wait is divided by how much slower their link has grown since the report, and it takes 1.3 s.
- **Counting only the wait for the next commit, everywhere,** stopped a stalled group from refusing writes, and in one case halved what an overloaded cluster served in time. Only the policy counts so.

Those elections had emptied the queues, by accident. Without them, a cluster that is offered several times what its links carry answers fewer writes within their deadline: 15 of 3,705 where it was 61.

### A leader that hears only parts

An independent review found that a leader could now wait too long. Give one node a thin downlink, and have each of its peers send it a large entry of their own groups.
Its heartbeats keep its followers loyal. It hears only parts, so it waits for them; and it hears no report, so it has no rival. Its groups stopped until a frame had crossed.
Now a peer's last report stands, undivided, while its next frame arrives. If all leaders send such entries at once, each sees the same, and all resign. So one that has resigned stands last, or it would send its entry again.

| The longest that a group went unserved (`go test ./internal/lab/sim -run NAME` has milder cases) | A thin downlink: 1 MiB at 20 KB/s | Every leader sends 1 MiB at 100 KB/s |
|---|---|---|
| Before links could be congested | 1.1 s | 1.3 to 10.5 s |
| With congestion | over 15 s | 10.7 to 12.6 s |
| The last report stands | 1.5 s | 5.3 to over 20 s, in up to 93 elections |
| And whoever resigned stands last | 1.5 s | 2.0 to 2.7 s, and those entries are thrown away |
| NAME | `ALeaderThatHearsOnlyPartsOfFramesGivesWay` | `LeadersThatResignTogetherAreNotElectedAgain` |

We also tried having followers ignore a leader that does not hear them. That served in 2.1 s, but the old leader kept its clients, and evenly overloaded groups stopped for 6.5 s where it had been 0.9.
On five real processes with TLS, and `tc` allowing 800 kbit/s into one, its group stopped for 4.6 s before and 2.1 s after; TCP's unfairness lets one frame finish early. That is one run each, with a script that is not in this repository.

A further review found the price: such a report may count on nodes that have since gone. The leader that resigned then has the longest log of a bare majority, so it is elected again, and probes with its large entry.
The library repeats a probe at every heartbeat's reply, and those come in a burst once the entry has crossed. So a last report no longer counts on nodes from which nothing comes, and a probe on a congested link has 600 ms to be answered before it is repeated.

| The longest that a group went unserved, if entries need 1.6 to 2 s and two of five are killed or paused | As the entries leave | 0.8 to 2 s later |
|---|---|---|
| Before the last report stood | 1.7 to 2.5 s | 1.6 to 2.5 s |
| With it | 4.3 to over 30 s | not run |
| Without the silent | 1.7 to 2.5 s | 1.8 to over 25 s |
| And with time for a probe | the same | 1.8 to 6.7 s |
| One case of each: `go test ./internal/lab/sim -run` | `LeadersDoNotResignForAMajorityThatHasFallenSilent` | `ALargeProbeIsNotRepeatedForEveryHeartbeat` |

## Where that leaves it

The next review found that leaving out the silent stopped a majority for 16 s in a partial split, where they are silent only to the leader. They now count again once a stall is 2.5 s old.
That is the fourth mend in a row to one clause of `hasRival`, each for a hole that the last had opened, so **the design is wrong.** All of them guess at what a peer would say, because its report
waits behind a large frame. Reports and heartbeats should travel apart from entries, so that nobody has to guess. That has not been built.

We tried going back to `589fa22`'s rules instead. They pass the partial split, but stop a group for at least 7 s in `TestLeadersDoNotResignForAMajorityThatHasFallenSilent`, and fail the three scenarios for which the change was made. So we stayed.

| `tappet torture --seats 2000000 --rate 150000 --party 4 --duration 5m --seed 1 --faults congested-uplink,reboot`, one run each | After the first episode, which lasts 7 s |
|---|---|
| As it is | not whole a minute later |
| The earlier rules, which dial again, as torture's sockets cannot say that they are moving | whole at 57 s |
| As it is, but torture lets its backlog go when the fault ends, as a real link would | whole at 30 s |

The last two were stopped early, and neither change is in the tree. The test stands as it was.

## A slow disk among slow links

`tappet torture --seats 2000000 --rate 150000 --party 4 --duration 10m --seed 1` left 8 of 10 groups on a node whose syncs took 22 ms, while all links had up to 10 ms of delay.
The links' share of the wait, which every rival has too, hid the disk from the factor of three. And even with no delay, 12 groups needed over 4 s to go
(`go test ./internal/lab/sim -run ASlowDiskIsNoticedHoweverFarApartTheNodesAre`).

So a node also stands aside if it is *sluggish*: its own turn and disk take over 15 ms, and three times as long as those of a majority, each of which could commit without it and not much more slowly. And a step takes 150 ticks, not 350.

- **Comparing it with just one fitter peer** made two of four live nodes stand aside, so it takes a majority.
- **Counting that as having a rival** had it resign, too, where round trips passed 500 ms. Its groups stopped for 4.3 s, to save each write 20 ms (`TestASlightlySlowDiskIsNoReasonToResign`). Now it only hands over.

The price is that a short spell moves more groups, most of all on slow links, since the pace goes by the whole wait. We drew each of five disks' sync times anew every 500 ms, 25 ms one time in four.
In 40 s, 20 groups changed leader 5 times where it had been once, and with 50 ms of delay 30 times where it had been never. That scenario is not in this repository.

## What it cost

| | The seventeen rules | One measure | With congestion |
|---|---|---|---|
| Rules | 17 | 5, and 2 in consensus | the same |
| Constants | 26 | 23 | 23 |
| Lines | 1,331 | 1,527 | 1,572 |

The lines are those of `wc -l internal/core/{leading/{leading,links,wait},engine/{leading,peers},consensus/{election,leader,handover,margin,votes}}.go`; the probe has 53 more. They did not fall.
The first rise went on the figures for each link, the probe, the memory limit and the relapse. Against the second, 25 lines and a constant have gone from the transport and the engine's interface, which are not counted here.
We tried doing without what groups achieve, and without a resignation for stalled links: each fails a scenario.
A frame's header has five numbers where it had eleven; the rest goes only with a greeting. All else happens at ticks.

## Elections

With a leader of twelve groups, 0.4 ms round trips and 1 ms syncs, all twelve serve again 26 ms after a crash, and 425 ms after silence
(`go test ./internal/lab/sim -run SoonLedAgain -v`). That was so before, too: the rest of a failover is in gossip and the client. We kept the 400 ms of patience, since a leader that
pauses once for 300 ms must keep its groups. On a slow network the first in turn now waits half a round trip longer, as it used to ask those that had yet to miss the leader.

## What is left

See [bugs.md](bugs.md#still-open).
