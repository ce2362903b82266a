# Salvage: a backup from the directories of stopped nodes

## The problem

A copied directory never counts by itself, so a cluster can no longer move by copying all of its directories. A stopped cluster of two, which
no longer starts, needs a way out as well, and so does one that has lost its majority and has only an old backup.

## What was tried

**Applying each log up to its stored commit index** lost 6 and 19 acknowledged writes in the prototype's two runs. A commit index reaches the disk
only with the next entries. So the whole log is applied. That may add writes whose clients never got an answer, which is allowed. It adds none that
was refused, since a request is refused only once an entry of a later term is committed, and the newest log has that entry.

**Requiring every node's directory,** as the prototype did, is simple, but fails in the case that salvage is most wanted for.

**Requiring a majority,** as an election does, asks for more than is needed: half of the voters meet every majority. So one directory of two is enough.

**Counting the voters of the last change in the log** was my first rule, since it needs no commit index. I had argued that it was safe, and the model
refuted it in 14 steps. A deposed leader appends "leave the joint configuration", while a new leader commits with the old voters alone. The deposed
leader and the newcomer are then two of the three new voters, and lack that entry. The voters are now those of the last change that the disk
knows to be committed. The switch `SalvageAsksCommittedVoters` keeps the counterexample.

## Three outcomes

One disk may have gone back without anybody knowing, and that holds for salvage as it does for a start. With no witness and no replica to spare,
nothing can show that this has not happened. I considered three answers for that case:

| Answer | Why not, or why |
|---|---|
| Call it complete | An old copy of one node and a node that was down are a majority of three, and both lack the last sales. A test shows it |
| Refuse, unless the operator vouches | A copied single node could then never be salvaged without a flag, and there is nothing more that its operator could give |
| Make the backup, and call it unproven | Chosen. `restore` takes it and repeats the reason, and `restore --verify` exits 3 |

With too few replicas it refuses, unless given `--accept-loss`. The backup is then unproven too.

No rule can notice that *all* the directories are old copies. So the message says "before these nodes stopped, or their directories were copied".

## Memory

The logs of all nodes would not fit for a large cluster. The first pass keeps about 200 bytes of each replica, and the second reads one node's log
at a time. If the chosen replica's snapshot is damaged, the next newest takes its place, and the proof is made again.

## How it was checked

The model passes at the sizes in `spec/salvage_test.go`, the largest with 4.2M states. On real processes, 24 clusters of 40 groups were killed under load at a random moment while
they grew, lost a node, or refilled a wiped one. In 17 of them some replica was in a joint configuration. With all directories, every salvage had every acknowledged sale.
Of 96 salvages that lacked one to three directories, 27 were refused, and the other 69 lost nothing. With the step that applies the whole log taken out, the tests lost 16 to 301 sales.
