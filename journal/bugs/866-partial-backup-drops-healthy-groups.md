# B866: A partial backup leaves out groups that have their majority

**Class:** other promise. **It takes** an ordinary fault. It was found by a model that tested the operator's tools.

## How it showed

One node of five was cut off from its peers, and the other four took writes for every key. `tappet backup --partial` was given the cluster's URL, which named that node. It wrote 0 of 1,000 keys, said that all 20 groups "had stopped", and exited 3. That happened in 3 runs of 3. Under the same fault and with the same URL, a backup without `--partial` saved all 1,000.

A failover is enough too. Just after one node was killed, a partial backup left out a group in 1 run of 2.

The command does name what it lacks. But an operator who uses it to save what a damaged cluster still serves is wrongly told that healthy groups are gone.

## The promise

A backup carries on through the loss of any minority of nodes. With `--partial`, it saves the groups that have not stopped (docs/backups.md).

## The cause

`take` in internal/ops/backup/take.go makes its list of stopped groups once, from the first overview of the one node in the URL. A node that is cut off believes that no group commits. `copier.copy` then skips those groups without asking any other node, and without waiting for an election. A list that is not empty also makes `copyWhole` skip the common freeze, so by reading one election can let journeys be saved in half.

## The fix

A group that is said not to commit now gets 8 s, in which other nodes are asked. It is saved if the best informed of them says that it commits, and its leader answers a read.
Hearsay alone would not do, since another node may not yet know that a group has stopped, and the whole backup would then fail.

`backups.TestAPartialBackupDoesNotBelieveANodeThatIsCutOff` shows the bug.

## The cost

If some group has really stopped, a partial backup takes about 8 s longer.
