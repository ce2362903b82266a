# Removing a range with one effect

## The problem

RQ forgets its finished jobs with one `ZREMRANGEBYSCORE`. Each member cost two effects, so even [in slices](bugs/788-stalled-jobs-stay-stuck.md) the command ended at a second, or at the 9 MiB of an entry.
With 160,000 members of which half were due, RQ's own `cleanup` was refused. `LTRIM` and `XTRIM` had the same limits.

## The design

The effect `RemoveRange` names a range's first and last element. The tree drops whole subtrees, so a list or a stream loses any number in logarithmic time.

A sorted set also has each member under its hash, and those lie all over the tree. So the effect **sifts** that half: it reads each leaf in order, and copies what stays. That costs the same however many members go.
It cannot pause, since every replica does it as it applies the entry. So a group's uncommitted sifting may add up to about 100 ms, which is a set of 1.7 million UUIDs.
A command that would pass that removes its members one by one, as before. If it then runs in slices, the overlay is empty, and it may sift after all.

The overlay cannot hide a range without knowing its elements. It forks the committed tree instead, makes the pending changes and the removal in the fork, and starts a new delta from there, as `Create` starts one from nothing.
Undoing, committing and inheriting then need no new rule.

Ranges of up to 4,096 elements still go one by one, or [of up to 48 in a list](commands-beside-valkey.md). So do those of under a fiftieth of a sorted set, those of a borrowed key, and all below format level 11.

## What else we weighed

These were only reasoned through.

| | Why not |
|---|---|
| One short effect, which each replica turns into single removals | It saves the log's bytes, but a million removals would silence the loop for over a second |
| Mark the range as dead, and sweep it later | It would serve a set of any size. But every rank among the members would be wrong until then, for scans, random picks, snapshots and handoffs, and a new member could fall inside the dead range |
| Commit the intent, lock the key, and remove in many entries | A backup or a loan could see half of it, and no later command of the same transaction could use the key |

## Figures

They are from four cores of a busy AMD EPYC. `go test ./internal/core/command -run xxx -bench Sifting` removes 5%, 50% and 90% of a set:

| Members | Bytes in each | Time |
|--:|--:|--:|
| 2,000,000 | 7 | 56 to 69 ms |
| 2,000,000 | 36 | 140 to 150 ms |
| 200,000 | 500 | 61 to 78 ms |

We first counted 20 ns a member, which made the second row 92 ms. It is now 30 ns, so a set of that size is no longer sifted, and the benchmark has 1,600,000.
On three real nodes, RQ's `cleanup` removed 800,000 of 1,600,000 members in 0.28 s, with no election.

## Cost

It is a new kind of effect in the log. Until the commit, the leader holds a second copy of the members that stay, which is at most half of the set.
A replica that catches up, or a group that takes the slot, can meet several sifts in few bytes, and then applies them without a break.
