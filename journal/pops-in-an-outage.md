# Pops in an outage

Sidekiq hangs up on a `BRPOP` that has had no answer for 7 s. If that pop was in the log and committed later, its job was gone ([B1614](bugs/1614-a-pop-commits-after-its-client-left.md)).
Now whoever holds such a reply pushes its item back. [The specification](../spec/giving_back.md) has the rules.

## How the lost pops got into the log

A leader decides a write at once, and goes on doing so until its entries have waited far too long. So there were three ways in.

1. The pop was being committed when the outage began.
2. A worker finished its job just after that, and its next pop was decided before the leader could know.
3. A push arrived just after that, and woke a waiting pop, which joined its entry.

A server cannot keep the first kind out of its log.

## Options

Once a pop has committed for a client that has left, its item can be lost, or be hidden from everyone until its fate is known, or be seen to leave and come back. There is no fourth way.

| Design | Verdict |
|---|---|
| **Push the item back, as a write of its own** | Chosen. It closes all three ways in, and the case of a forwarder that is cut off while the group serves others. It adds nothing to a pop that is delivered, and no stored form, so it does not wait for an upgrade to finish. |
| A pop takes an item only just after the leader has heard from a majority | [Built and removed](#the-design-that-held-pops-back). It does nothing for a busy queue of short jobs, and beside the chosen design it would only add a round trip. |
| Each pop is a reservation, which its forwarder confirms or undoes | Not built. No client would see an item come back. But nobody may look at the queue meanwhile, and even a push replies with its length. So a queue would do at most what one worker does, which is about 700 jobs a second where a hundred do 23,000. A forwarder that is cut off would stop the queue, or else lose its item after a timeout. |
| Only a pop that commits late is a reservation | Not built. The entries behind it were decided on the queue without the item. A new leader has their effects and not their commands, and cannot know whether they were answered. |
| The forwarder gives the item to the next equal pop | Not built. That is linearizable only if the next pop began before the first committed. Sidekiq sleeps for a second between its tries, and may come back at another address. |
| The group gives the item back, from its retry record | Not built. It could restore an expiry, and would need no right to push. But it needs a new command and form, and a pop's record may be dropped 50 ms after the forwarder has the reply, whether or not that was delivered. |

### What it costs in promises

An earlier page rejected the push because no client sent it. That is true, and the guarantees now say so: a blocking pop with no reply may be followed by a push.
A program could always meet that history, since a worker may return a job, as Sidekiq does when it stops. What is new is that it can happen without the program's doing.
So after a `DEL` or a flush, an item that was under way can appear. We looked for a way to drop it, but the pop may have emptied the list, and then the `DEL` logs nothing. A list that the pop had emptied also came back with no expiry, which was [B2044](bugs/2044-a-give-back-lost-the-expiry.md).

We kept this to blocking pops. A plain `LPOP` that times out is a write like any other: it may have taken effect, and its resend gets `UNCERTAIN`. So a library that polls with `LPOP` could still lose a job in an outage, until [we changed that](giving-back-any-pop.md).

### Wrong turns

- The first plan sent the pop again under its token, to learn what it took. A pop that had never run would then take an item, only to give it back, for every worker that timed out. So the token is voided first.
- A client that has only stopped sending looks like one that has hung up. We answer it if its command is under 150 ms old. A node that has been paused reads an old command and its end together, so it asks the kernel for the command's age.

## Figures

Three nodes and a proxy shared four cores with the workers, on a busy machine. `go test ./internal/lab/e2e/queues -run XXX -bench Pause -benchtime 8x` pauses both followers for 9 s under ten workers, which pop and hang up as Sidekiq does. All eight clusters ran at once.

| Jobs lost in a pause, as a mean of eight | Before | After |
|---|---|---|
| A backlog of jobs that take no time | 10 | 0 |
| A backlog of jobs of 10 ms | 7.5 | 0 |
| A backlog of jobs of 100 ms | 6 | 0 |
| Idle workers, and ten jobs that arrive 20 ms into the pause | 2.5 | 0 |

Real Sidekiq had ten threads, a backlog of 30,000 short jobs, and three such pauses. In one run of each build, 11 jobs never ran before, and none after.

`-bench 'Workers|PickingUp' -benchtime 2s` uses a healthy cluster. The builds ran alternately, three times each.

| | Before | After |
|---|---|---|
| Jobs a second, 1 worker | 696, 581, 588 | 671, 714, 733 |
| 10 workers | 5,866, 4,385, 5,068 | 4,834, 5,658, 5,738 |
| 100 workers | 22,828, 23,415, 22,461 | 23,857, 22,606, 23,851 |
| From a push until an idle worker has the job, median in ms | 1.85, 1.91, 1.49 | 1.80, 1.91, 1.94 |

## The design that held pops back

A pop took an item only within 2 ms of a commit or a confirmed round, and otherwise waited for a round. That closed the second and third ways in.
It begins with the commit "Hold a blocking pop until the leader has just heard from a majority" (735b93e1), and f61d691f removes it. "After" below means with that design alone.
To make every pop wait for a round would have removed only 2 ms more of danger, and a lease is no proof, since it outlasts the start of an outage.

A held pop uses the list of requests that wait for loans, and a woken one claims its keys meanwhile, so it keeps its turn. A move keeps its item, and is not held.

### Its figures

Three nodes and a proxy shared four cores with the workers, on a machine with a load of about 45. The workers are Go code that pops and hangs up as Sidekiq does.

`go test ./internal/lab/e2e/queues -run XXX -bench Pause -benchtime 8x` pauses both followers for 9 s under ten workers. All eight clusters ran at once.

| Jobs lost in a pause, as a mean of eight | Before | After |
|---|---|---|
| A backlog of jobs of 100 ms | 8.9 | 0 |
| A backlog of jobs of 10 ms | 6.3 | 3.5 |
| A backlog of jobs that take no time | 8.1 | 8.0 |
| Idle workers, and ten jobs that arrive 20 ms into the pause | 2.5 | 0 |

An earlier run of four pauses gave 5.0 and 0, 1.5 and 3.0, and 10 and 10 for the three backlogs. So at 10 ms the gain is within the noise.
A worker's chance of losing a job should now be about the part of its time that it spends in a pop. With the shortest jobs that is all of it, and this design gains nothing.

`-bench 'Workers|PickingUp' -benchtime 1500ms` uses a healthy cluster. The builds ran alternately, three times each.

| | Before | After |
|---|---|---|
| Jobs a second, 1 worker, empty jobs | 427, 520, 295 | 419, 440, 532 |
| 10 workers | 3,827, 3,556, 4,699 | 4,458, 4,210, 4,461 |
| 100 workers | 17,893, 17,452, 16,983 | 18,340, 16,538, 18,884 |
| 1 worker, jobs of 10 ms | 80, 77, 79 | 79, 77, 72 |
| 10 workers, jobs of 10 ms | 771, 732, 761 | 731, 716, 720 |
| From a push until an idle worker has the job, median in ms | 1.96, 2.05, 2.07 | 3.32, 3.47, 3.56 |

So a pop in a quiet group costs one more round trip between nodes, and a woken one no longer shares the push's commit. Distant nodes were not measured. There such a pop should take twice as long.

### What went wrong

The first version let a plain `LPOP` pass a waiting pop. When a pop that is between two tries never comes back, its claim ends after 0.5 s, and the requests behind it will give way no longer.
The next waiter was held for a round, and lost its item to them. An existing test caught that. Such a waiter now goes ahead with no round, which in an outage can still lose its item.

The simulator then caught a forwarded pipeline whose `LPOP` passed the pops that its own pushes had woken. Such a batch runs within one entry, and cannot wait in the middle.
So it now waits for the round before it begins. The figures above were taken before this change. One gap in fairness is left: a request that has already waited 0.5 s gives way to no claim, and so can pass a held pop.

### The slow seed

That design was removed because seed 87 of `TestRandomRunsWithForwarders` took 46 s with it. We guessed that held pipelines piled up retry records, and that was wrong.

A profile put 81% of the time in the simulator's audit, which takes a digest of a group's whole state at every fourth entry. The seed has one node, whose slots roam between its groups hundreds of times.
After 20 s one group had 114,687 retry records for 1,711 tokens, and later one token had 1,715 copies. A group keeps the records of a slot that has left, takes them in again when the slot returns, and exports every copy the next time. So they multiply with each move until they expire.

With the holding switched off the seed takes another course, with under a third of the digests, but it too had a group with 41,203 records. So the design only changed the draws. The copies were [B1930](bugs/1930-retry-records-multiplied.md).

## Trying to break it

A model that had written none of this ran three nodes and a proxy, with 25 or 60 workers on bare sockets. They drew a blocking pop, an address, a protocol and one of three databases, and a timeout from 1 ms to 2.5 s.
At its timeout a worker closed its own half and read to the end, so every reply that was written was counted. Each item named its key and database. Every run had pauses of one or two nodes or the proxy, and splits.

| Further faults, in 70 or 80 s | Items | Hang-ups | Delivered twice, or misplaced | Lost |
|---|---|---|---|---|
| None | 14,854 | 7,521 | 0 | 0 |
| One node is of release 1.1, has no workers, and is killed or stopped five times | 11,250 | 5,696 | 0 | 0 |
| 16 planned restarts | 38,791 | 6,025 | 0 | 0 |
| 12 kills, with all workers at the proxy | 24,288 | 5,880 | 0 | 0 |
| 5 kills and 5 planned restarts, with workers at those nodes too | 40,862 | 6,280 | 0 | 8 |

Items were lost only where a node was killed under its own workers, as [B1821](bugs/1821-a-reply-is-lost-on-its-way.md) says. The eight were not traced one by one.
