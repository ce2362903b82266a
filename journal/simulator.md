# A simulator that can fail

## The problem

The rules for a disk that may have forgotten ([rejoining.md](rejoining.md)) were reasoned, not proved, and the mistakes
that matter in them take four or five badly timed events. Real processes meet a few such moments a minute and never the
same one twice.

## What is real in it

The engine has no I/O, clock or goroutines, and the log and the disk code block on a small file system interface. So
[internal/lab/sim](../internal/lab/sim) runs all of that as shipped, and stands in only for package `node`. The
controller, the merging of gossip and the view have no I/O or clock either, so it runs those too, with the map in group 0. Followers keep their
own election timers, so the Raft library's private random source never matters, and seeds run side by side in one process.

A crash in the middle of a disk operation is a fuse: the file system fails from its n'th change on, and the process is
then thrown away. A panic would have been the obvious way, but snapshots are loaded on other goroutines.

The fault model is in `model.go` and [docs/guarantees.md](../docs/guarantees.md). We got it wrong twice, and each time the
simulator said so: it counted a group's size from the map while the group was still smaller, and it restored a backup
from when a node had been the only member. The second lost a write, and no protocol could have kept it, so it is now a stated limit.

## A clean run proved little

The first version passed 12,000 seeds after a few fixes. Then we planted 26 bugs and gave each 2,000 seeds. Eleven went
unnoticed, and *reads with no confirmation at all* were noticed by 2 seeds in 2,000. Three things were wrong.

- **Clients left a deposed leader too soon**, and a resumed process read its peers' news before its clients' requests.
  Now clients pester every node that thinks it leads, and requests may come first.
- **A stale read showed only if its key had changed.** Now every read must come from a state at least as new as any that
  existed when it arrived.
- **Rollbacks came at random times**, when they rarely undo anything that matters. Now a disk goes back to just before its
  latest vote or acknowledgement, and whoever heard that promise may then be cut off. Whole kinds of message are held back.

| Planted bug | Seeds that noticed, before | After |
|---|---|---|
| Reads with no confirmation | 2 of 2,000 | 20 of 228 |
| A lease that looks at no clock | 0 of 2,000 | 20 of 1,478 |
| A read that joins a round already begun | 0 of 2,000 | 4 of 2,000 |
| An acknowledgement before fsync | 20 of 152 | 20 of 152 |
| A vote from a rolled-back disk | 22 of 340 | 20 of 139 |
| Three witnesses of five | 0 of 2,000 | 20 of 903 |
| No floor | 6 of 2,000 | 5 of 2,000 |
| No fence | 1 of 2,000 | 1 of 2,000 |

(Those were the first recovery rules, measured as in the next table.) Of the 39 bugs planted by then, 14 still went unnoticed in 2,000 seeds, among
them a fence one term short and both pre-vote rules. Chance reaches those only rarely. So each bug also has a scripted
scenario that must fail with it and pass without, for a stated reason, and that is what CI relies on. Several
scenarios at first passed with their bug put back, and had to be rewritten.

The bugs are substitutions in a copy of the source, made with `go test -overlay`. Each is behind its own switch, so one
build serves for all of them, and the whole test takes a few seconds.

## 100,000 seeds missed a lost write

An independent review then lost an acknowledged write in half an hour, had a needed voter told to delete its directory, and
stopped a group with every disk whole. The simulator could not have found the second, and hardly the others.

- **It played the controller itself, and played it better.** It ended a move by looking into the true leader. The shipped one went by
  gossip, where a dead node's last report stays for ever. A stand-in hides exactly the mistakes of what it stands in for.
- **It healed before it judged.** A group that could elect only with a dead node's help got that node back. The 5 s were judged only
  in spells that struck a minority, and those had no moves.
- **It asked too little of the result.** Nothing compared the end of a move, a removal or a deletion with the group's log.
- **Its faults were independent draws, and its backups young.** The lost write takes a lasting split, a move, a wipe, a reply from the
  wiped node, an old backup and a second split, in that order.
- **Little was in flight.** The stopped group needs a write to reach the leader in the very turn that commits a change of members.

We had three options. More seeds: 160,000 had found nothing. More scripts: they catch only what somebody has already thought of. Or **plots**,
which fix the order of five or six faults, and draw who, when and what else. We took plots, beside the independent draws. There are five, in
[plots.go](../internal/lab/sim/plots.go). The 5 s are now judged all the time, from the voter sets in the logs, and about half of all spells
end with only a bare quorum left alive.

| Planted bug | Seeds that notice |
|---|---|
| A voter left out once its node has another id (the lost write) | 50 of 1,813 |
| A move ended by a report with no epoch (the deleted voter) | 22 of 2,000 |
| A commit learned only from leaders (the stopped group) | 6 of 2,000 |
| A vote for an earlier incarnation | 28 of 2,000 |
| A vote granted again | 50 of 1,370 |
| Suspects of different times counted together | 50 of 1,468 |
| A quorum that needs its suspect | 50 of 572 |
| A suspect's acknowledgement shown in full | 50 of 910 |
| A suspect cleared by an old entry | 50 of 1,816 |
| A heartbeat believed unchecked | 50 of 274 |
| No snapshot for a follower that has forgotten | 0 of 2,000 |
| A suspect that confirms reads | 50 of 1,539 |
| A leader that waits for suspects | 40 of 2,000 |

(`go test ./internal/lab/sim/planted -run TestHitRates -v -timeout 0 -hunt 2000`; a hunt stops at 50 failures, and the counts move with
every change to the code.) CI requires the first three from random seeds. The missing snapshot is caught only by its scenario; we think
that the next election hides it, and most spells hold one.

Our wrong guesses:

- The first plots found the second bug in 1 seed of 2,000, and the third in none. For the second, news of every later leader has to be
  missing too. For the third, the leader's turns must be long, and the one node that heard it last must be among the survivors.
- We took the planted lost write for the real one. But the plot that found it, copied into the old code, found nothing in 3,000 seeds:
  there, the wiped node first had to hear from a leader. With a wait for its first reply, 8 of 3,000 lost a committed entry, and none did with the
  faulty rule taken out. A planted bug is only a guess at a real one, and these plots were written knowing the answers.
- The fault model took a replica's word that it voted again. A directory that has been replaced still says so, and the simulator then
  lost more disks than it had meant to. It now asks the committed configuration.

The new runs found three stalls in the new rules, each in fewer than one seed in 3,000, and no wrong answer. One more, behind a
throttled leader, was let pass for half an hour, and then mended ([health.md](health.md)).

## Guards: a broken rule should show before it does harm

The simulator judged outcomes: a lost entry, a stale read, two leaders. But the rules for suspects guard against a second
accident, so a run can break one and come to no harm. A second independent review found a leader that was sound before its
disk was, and [mutants](mutants.md) that passed every seed.

We could have aimed a plot at each, but a plot finds only what somebody has thought of. Assertions inside the replica would
share its mistakes. So [guards.go](../internal/lab/sim/guards.go) asks from outside what the model asks before it takes a step:

| Step | Must have |
|---|---|
| A win, or the first applying of an entry | a quorum by R4, counted afresh from the frames sent and from the replica's own disk |
| A replica turns sound, with no vouch | on its *disk*, a committed entry that was made after its process started |
| A confirmation | a sound replica, of no higher term |
| Any entry applied | the configuration that every other replica had at that index |

Frames do not show a replica's answer to itself, a term that has not been synced, or an entry that has not been sent. So a
replica has two more accessors, for its term and the end of its log, which are read after each turn. What it had then is on
its disk once that turn's batch is synced. `Status` has the term, but allocates.

| Mistake | Seeds that noticed, before | With guards |
|---|---|---|
| A leader is sound before its disk is (it was real) | 0 of 1,000 | 8 of 1,000 |
| A follower is cleared by a commit that it may not hold | 0 of 1,000 | 10 of 79 |
| A learner's answer counts for its node's voter | 0 of 1,000 | 10 of 332 |
| A suspect's acknowledgement counts a term early | 10 of 548 | 10 of 95 |
| A suspect is noted under the log's term, not the replica's | 10 of 801 | 10 of 583 |
| A confirmation goes by the log's term | 0 of 1,000 | 10 of 277 |
| A configuration has the term of whoever applies it | 0 of 1,000 | 10 of 56 |
| Every configuration is decoded as a founding one | 0 of 1,000 | 11 of 21 |
| A snapshot drops the former voters | 4 of 1,000 | 10 of 162 |

(`go test ./internal/lab/sim -run TestSeeds -v -failures 10`, with each mistake in an `-overlay`; the first with no limit on failures.) With the first
mended, no guard fired in 40,000 fresh seeds (`-first 41000001 -seeds 40000`). One of those, 41010058, missed the 5 s behind a throttled
leader, as it does without them: they draw no dice, so a seed is the same run as before.
They are 3.5% of a profile of the seeds (`-cpuprofile`). In three pairs of runs of 400 seeds they added 10, 12 and 23% of
CPU time, at a load average of 26 on 32 cores; the last had 16 s of steal time, and the others 5 and 2.

A guard ends a run before the harm, and would so hide whether a scenario still sets its trap. So the planted bugs are tried with the guards
off, and `planted.TestEachGuardCatchesAPlantedBug` tries each guard.

They are as lenient as the model: an answer counts once it is sent, though it may never arrive, and a suspect counts if it started
before the term did, heard of or not. They believe the standing on a message, and do not judge a leader's count of confirmations, or leases.

## What it found

[bugs.md](bugs.md) has the list. Nearly all of it was a group that
stopped or stalled with all its data intact, mostly around a change of members. The one loss that chance found was a
directory that was never synced.

Three wrong guesses of ours:

- A node that had given up its Raft id left others waiting for that id's report. We first let the new id answer for the
  old. Then a learner's log could set a floor that no voter would ever reach. The right fix was smaller: the old id is
  not needed at all.
- Two seeds in 50,000 went over 5 s without a leader, and one fix cured both. To see how much room was left we lowered
  the limit to 3.5 s in a copy, and struck only minorities: 11 of 15,000 seeds failed, for two further reasons. With those
  fixed, 1 did.
- 100,000 seeds passed, and we took that for done. Adding one kind of fault, swapping a live node for a new one, found
  two more bugs. And a change made for speed, which let followers learn of commits later, then failed 11 seeds in
  100,000. The 1,000 seeds of a plain `go test` would seldom see that: run 100,000 after any change to the core.

## What it costs

A seed is about 15 simulated seconds and 600 operations, checked, in about 70 ms of one core.

```
go test ./internal/lab/sim -run TestSeeds -v -timeout 0 -seeds 100000
```

takes about 15 minutes on 10 cores (20,000 took 3 to 5 on a shared machine), and prints how often each fault struck. A run goes on until its
faults have forced an election and 50 requests have been served since they began, and fails if 30 spells do not manage that.

It does not cover the goroutines and sockets around the engine, two machines under one name at once, large states, or more than 16 nodes.
[torture.md](torture.md) is about the tests on real processes.
