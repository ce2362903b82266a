# Remembering which replica is wrong

## The problem

Scrubbing names a replica whose state differs from the majority's, but the result was only in memory. Once a checkpoint had saved the wrong state and the nodes had restarted,
that replica could lead, or be the source of a recovery, and give wrong answers ([B1564](bugs/1564-a-difference-is-forgotten.md)).

Storing the result makes the opposite fault worse. A restart often heals the replica, because its files are still sound, and only a leader could ask for the round that cleared it
([B1620](bugs/1620-a-healed-replica-gets-no-vote.md)). Until now, restarting the voters ended that wait. So the two had to be solved together.
The rules are D1 to D4 in [spec/](../spec/README.md#states-that-differ). Only the chosen options below were built. The others were rejected by argument.

## Where to store it

| Option | Why, or why not |
|---|---|
| A record of its own in each node's log | It needs no leader, but a new replica or one that was down would never hear of it. |
| In the group's configuration | That is outside the state that is in doubt, but it changes the encoding of every base, report and snapshot offer. |
| In the ledger | It needs no new form of snapshot. But a merge waits for the ledger to be empty, and would need an exception. |
| **An effect, and a note in the state** | It travels like any other state. Only a state that has a note writes the new version of snapshot, so the writer need not know the format level. |

The effect holds the leader's whole list, and each replica merges that with what it has seen itself. Merging keeps the later round, so the order does not matter.
That also lets a replica act before anything is logged, which it must at format level 11, and when the odd one is the leader.

The first idea was to log only when a replica becomes odd or sound. Then a voter would know of later rounds than the log does, and a healed replica could not outrank them.
So each round that finds a doubt is logged, which is one small entry an hour.

## How a healed replica shows it

| Option | Why, or why not |
|---|---|
| Vote for it after a wait | A replica whose checkpoint has saved the wrong state would be elected too. |
| Compare states without a leader | The candidate is ahead of the voters, and a state cannot go back. |
| Take no checkpoint while odd | A restart would then always heal it, but its node's log would grow without bound. |
| Hash the last round at every start | Every start would pay for a rare fault. |
| **Hash the round that named it, if the log says that one did** | The finding has the majority's hash, so the replica can judge itself. |

It tells the voters in its request for a vote, in a field that such a request did not use. A separate message could be lost, and digests are resent only every 10 s.
A voter does not remember that claim, since the candidate may yet lose it in a crash.

A start reads findings from the whole log. In an idle group the finding is the last entry, and no disk knows that it is committed.

## When only the odd replica has the log

Restarting the voters used to end this wait too, so storing the findings would have made it permanent ([B1757](bugs/1757-only-an-odd-replica-had-the-log.md)). An odd replica now stands late, serves nothing, and resigns once a majority has its log.
That alone would also end B1620's wait, in two elections. Repeating the round stays, because a healed replica may have to send a snapshot, and because `recover` should not refuse it.

## Ties

If two states differ and no majority agrees, nothing says which is right. Refusing to elect either would stop a group that has lost one node of three, on evidence that one of the two is right.
So elections go on, and the alert stays up. But `recover` and `salvage` destroy or discard the other copy, and have an operator at hand, so they refuse and ask which to trust.

## What the checks found

- The model fails without any one of its seven switches. At first one switch was not needed, because the modelled voter always had the whole log. A voter may lack the finding.
- `TestADivergedReplicaIsNamed` had been seen to fail on 14 of 40 other seeds, which was put down to reading verdicts in the middle of a round. The test was right: a sound replica called itself disputed
  whenever the odd one's digest came first, and so did `tappet status` ([B1755](bugs/1755-a-tie-in-the-middle-of-a-round.md)). Unchanged, it now passes on seeds 1 to 60.
- `TestAReplicaGoesWrongAmidRestarts` mixes differences, checkpoints and restarts at random. Seeds 1 to 200 found nothing more.
- The first test of a tie in salvage found none. Its faulty node had no snapshot, so salvage, which is a sound build, replayed the log correctly.

## What is left

- A finding is stored a commit after it is made, and not at all before `tappet upgrade finish`. If every node that knows of it restarts sooner, it is unknown until the next round.
- A restarted replica gets no vote if the voters know of a finding that its own log lacks. If only it could be elected, the group waits until the leader returns or the voters restart.
- An odd replica sends no snapshot. If a majority needs one that only it could send, the group waits.
- `recover` compares two survivors only if their logs end at the same entry. Otherwise it goes by what scrubbing has found.
