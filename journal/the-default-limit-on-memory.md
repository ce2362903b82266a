# The default limit on memory goes back to under a third of the machine

**This was undone before any release had it.** [Frozen states now have a budget](spilling.md), and the default is that of 1.2.0 again.

## The problem

Release 1.2.0 raised the default limit to [49 GiB of 64](arena.md#the-bound), by arithmetic that took every group to be small. But a group is divided only between slots, and a numbered database or one tag is a slot of any size.
While a group is frozen, a write copies its whole page, so a few hundred thousand small writes copy all of it. Changes of expiry and a leader's entries cannot be refused.
A checkpoint, a backup and the hourly scrub each took nodes with default settings past their containers ([B3000 to B3002](bugs/3000-a-frozen-slot-outgrew-the-container.md)).

## The decision

The default is again a third of what is left after a tenth for the kernel and 512 MiB, as in 1.1.0. That has room for all the pages twice, even at a follower that is an eighth over its limit.
The bound on the process is unchanged, so a node that holds more than its new limit opens whole. It serves reads and deletes, and refuses writes that add data until its operator gives it a limit or it has shrunk.

These are peaks of resident memory in MiB, from one run each on four cores. The containers were played by files, so nothing was killed. The data was 90 to 97% of the limit that each build chose.

| Under steady writes | Container | Limit before | Peak before | Limit now | Peak now |
|---|--:|--:|--:|--:|--:|
| Checkpoints of one tag | 8,192 | 4,278 | over 8,260 | 2,287 | 5,336 |
| A backup of one database | 7,168 | 3,459 | over 7,171 | 1,980 | 4,791 |
| Scrubs of one database | 6,656 | not run | | 1,826 | 4,674 |
| A backup of 20 groups, all frozen at once | 10,240 | not run | | 2,901 | 5,223 |

Three nodes of 1.2.0 in containers of 6,144 MiB were filled to 2,508, and replaced one by one with this build, whose limit there is 1,673. All 2,797,313 keys were read back, half were deleted, and writes then worked again. The peak was 4,717.
A first run of that had `--log-bytes 8GiB`, and the starts reached 6,905, since a start holds all the log that it reads.

## What it costs

A machine of 16 GiB takes 4.6 by default and not 10.6, and one of 64 takes 19 and not 49. An operator whose slots are all small can still set a higher limit. The node warns, and unloads its backups' copies as before.

## What stands in the way of the higher default

None of these was built at the time. The third and the fourth have been since, together, and the fourth needed no message after all.

| Option | What stands in the way |
|---|---|
| Count the largest slot twice against the limit | Writes get `OOM` well under the limit that the node shows, and a backup that freezes all groups at once still needs twice the data. |
| End a reader when memory is short | A checkpoint must finish, and under a steady load a backup or a scrub would begin again for ever. |
| Move retired pages to a file | Pages retire at the rate of writes times the size of a page. At 45,000 writes a second that is several hundred MB a second, which few disks take beside the log. Large values and trees are on Go's heap, and would stay. |
| Slow the writers | A follower's freeze has to slow its leader, which is a new message and a new rule for when to leave a follower behind. It needs a model first. |
| Keep the old record, and not the old page | This removes the cause, since a freeze would then cost only what has changed. But every reader of a frozen state would have to merge those records with pages that change under it. |
