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
3. A directory's store says which node it is, whatever its record does. If neither can, it goes by rule 1, under a name that is borne, and sets its files aside.
4. A node is not ready until it votes in each group that it takes over.
5. A removed node exits, unless it has a successor that is down. It is removed only when every log has let it go, so it is never needed.
6. A replaced node that takes the calls meant for its successor, or misses that for 12 s, asks for its place back, by rule 1 ([B46](bugs/46-put-back.md)).
7. A node that still answers at one address is turned away at any other, and exits there.

`node remove` refuses a name that two nodes bear, and takes `NAME@NUMBER`.

The rest is an ordinary move, so quorums, votes and the model did not change. `Replace` swaps one member and shrinks no group, which is also what
the repair of a dead node will need.

## What went wrong on the way

- **We first had no rule 6.** A node that boots without its volume is replaced by its own empty mount point. Once the volume was mounted, the real directory exited
  as replaced, where it used to catch up, and the audit requires that it does. We had added a refusal to replace a node whose groups had no
  leader, to save a whole cell from that; rule 6 made it needless.
- **Giving the place back whenever the successor is down** would have been simpler, but a restart of the successor would then undo the operator's work.
  So would equal addresses, with a host name that has moved. A call that arrives shows where the address really leads.
- **The probe also caught a copy** of a directory that ran beside its original. Nothing is promised of that, but it is an easy slip, so rule 7 stays.
  Two that come at once, to different peers, are not caught.
- **Rule 7 went by gossip,** which takes 3.5 s to miss a machine that goes silent. With two others down, a node that had moved served after 4.4 to 4.6 s, and after
  1.5 to 1.8 s with no rule at all. A peer now calls the old address and waits a second, which makes it 1.6 to 2.4 s. A copy that went on trying would
  get in at the first call that was lost, so it exits. (`go test ./internal/lab/e2e/... -v -run NewAddressIsNot`)
- **A removed node stayed until its successor was up,** in case it had been put back. At a new address that was for ever. One that is put back
  is called within half a second anyway, so that clause went, and with it the check that kept other removed nodes from starting.
- **`node remove` took the newer of two nodes of one name.** Taking the older would leave no way to remove a successor that has died, and
  taking the newer only if it is down would rest on gossip something that cannot be undone.
- **A directory that has forgotten who it is** could wait for an operator, which is one condition fewer. But a damaged disk is promised to need none.
- **Readiness skipped groups that were moving,** which is now every group of a wiped node's cell. The audit found a leaving node ready with all of them stopped.
  A node now answers for each group that it had before the move.

## Before and after

| | One node a name | First version | Now |
|---|--:|--:|--:|
| Groups served, of 12, with the old machine first and two others down | 0 | 12 | 12 |
| The same in a cell without group 0 | 6, and the successor exits | 12 | 12 |
| Rules | 11 | 7 | 7, and one for `node remove` |
| Constants | 2 | 1 | 2 |
| Kinds of hello and fields on the wire that serve only this | 4 | 1 | 2 |
| Lines of code outside tests and the lab, less comments and blanks | | 31 more | 38 more again |

`go test ./internal/lab/e2e/... -run 'OldMachine|Replaced|PutBackGet|ACopy|TwoBear|ForgotWho'` has the scenarios. The lines did not fall. The probe's gossip went, but a wiped node
used to be let in by a lookup, and now needs a change of the map, a way back from it, and its store's word for who it is.
`git grep -hvE '^\s*(//|$)' COMMIT -- internal/cluster internal/core/placement internal/ops/admin ':!*_test.go' | wc -l` counts them.

## The price

Each wipe uses one of 65,534 node numbers, leaves a short entry in the map, and changes `CLUSTER MYID`.

And a wiped node waited while group 0 could not commit, even if its own groups could mend it. At first we found no simple way round that.
An empty directory cannot tell a wiped disk from a machine that will wake. If one does wake, the two need different numbers, for routes, health and gossip
all go by number. Only group 0 gives out numbers, and a group takes members only from the map.

| | Why not |
|---|---|
| It keeps the number if it has the old one's address | One line, and the wiped node is mended. But a host name moves to a new machine. The old one then ran on under the successor's number, and never exited, in 3 of 3 runs of `TestTheOldMachineExitsThoughItsAddressIsTaken`. Nor does it help at a new address |
| The same, but only while group 0 cannot commit | That is during an outage, which is just when machines that seem dead are replaced, and then wake. Someone must win again, by the rules that this design replaced |
| The map keeps a spare number for each node | Two empty directories can both take it. And each group would need a second source of targets, with epochs that the map does not order |
| The directory draws its own number, and each group's log takes it in | This would do both. But numbers are 16 bits of every Raft id, and index the map and every view. It needs new formats, the second source of targets, and a change to the model |

The first was tried, and failed. [B46](bugs/46-put-back.md) took the second, with one rule for who wins. `founding.TestAWipedNodeSaysThatItWaitsForGroup0` shows that the node says what it waits for at first, and needs no operator once group 0 is back.
