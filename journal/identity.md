# Two machines under one name

## The problem

A machine seems dead, another is started under its name, and the first wakes. Their replicas had different Raft ids, so no answer was at risk. But
both were the same *node*, with one route, one gossip report and one address in the map, so one had to win. Each probed the recorded address,
took the name if nobody answered, and exited if its twin did. An independent review woke the old one while the successor was restarting, with two others down:
no group served for the 60 s that it watched, though three sound voters were up. In another cell the successor exited. And if the successor had the
old one's host name, the old one never noticed.

## Options

| | Why not |
|---|---|
| The map records which directory is the node, and peers refuse any other | Someone still wins. From that moment until the successor has caught up, the loser is a voter, and is shut out. With two others down the group stops |
| Keep one node, and route each message by its Raft id | Health, gossip and streams are all by node. The two would also replace each other as voter for ever |
| An empty directory at the same address keeps the id, and any other is new | Two machines can advertise one host name, as the manual has them do |
| **An empty directory is always a new node** | Chosen |

## The rules

1. An empty directory joins as a new node. If a node bears its name, `Map.Replace` moves all that one's groups to it, and has it leave. The request
   names the node that it saw, so a late copy replaces nobody. Only the process that asked can take the place, by its nonce.
2. It is refused while that node is up. That catches a slip, and nothing rests on it.
3. A directory with data never joins as new. If it has lost its record, its store says which node it is.
4. A node is not ready until it votes in each group that it takes over.
5. A removed node exits, once its successor is up if it has one. It is removed only when every log has let it go, so it is never needed.
6. A replaced node that takes the calls meant for its successor asks for its place back, by rule 1.
7. A node that is up at one address is turned away at any other.

The rest is an ordinary move, so quorums, votes and the model did not change. `Replace` swaps one member and shrinks no group, which is also what
the repair of a dead node will need.

## What went wrong on the way

- **We first had no rule 6.** A node that boots without its volume is replaced by its own empty mount point. Once the volume was mounted, the real directory exited
  as replaced, where it used to catch up, and the audit requires that it does. We had added a refusal to replace a node whose groups had no
  leader, to save a whole cell from that; rule 6 made it needless.
- **Giving the place back whenever the successor is down** would have been simpler, but a restart of the successor would then undo the operator's work.
  So would equal addresses, with a host name that has moved. A call that arrives shows where the address really leads.
- **The probe also caught a copy** of a directory that ran beside its original. Nothing is promised of that, but it is an easy slip, so rule 7 stays.
  The one that comes second now waits instead of exiting, and is not heard meanwhile. Two that come at once, to different peers, are not caught.
- **Readiness skipped groups that were moving,** which is now every group of a wiped node's cell. The audit found a leaving node ready with all of them stopped.
  A node now answers for each group that it had before the move.

## Before and after

| | Before | After |
|---|--:|--:|
| Groups served, of 12, with the old machine first and two others down | 0 | 12 |
| The same in a cell without group 0 | 6, and the successor exits | 12 |
| Rules | 11 | 7 |
| Constants | 2 | 1 |
| Kinds of hello and fields on the wire that serve only this | 4 | 1 |
| Lines of code outside tests and the lab, less comments and blanks | | 31 more |

`go test ./internal/lab/e2e -run 'OldMachine|Replaced|PutBackGet|ACopy'` has the scenarios. The lines did not fall. The probe and its gossip went, but a wiped node
used to be let in by a lookup, and now needs a change of the map, a way back from it, and its store's word for who it is.

## The price

A wiped node waits while group 0 cannot commit, even if its own groups could mend it. Those still serve, with one node fewer to spare.
Each wipe also uses one of 65,534 node numbers, leaves a short entry in the map, and changes `CLUSTER MYID`.
