# B3340: two readers of one large slot

**How it showed.** The model that [lowered the default limit](../the-default-limit-on-memory.md) looked for it. A node in a container of 8 GiB was 95% full in one numbered database, under 45,000 changes of expiry a second.
A backup was slowed to a tenth of its speed, and scrubs came every 5 s. The node answered `OOM` for 26 s of 60, and held 7,417 MiB, where its bound is 7,372. It stayed within its container.

**Cause.** The default limit has room for one copy of all the data. States that are frozen at different times each keep their own, and nothing gives them a budget.

**What was tried.** In `2cb1f1aa`, a replica sat out a scrub if its group was already frozen and two copies would not fit. The same run then reached 7,419 MiB, with `OOM` for 15 s, presumably because a checkpoint is a second reader too. `fdcc5d31` removed it.
To put off the checkpoint as well would let the log grow for as long as a backup lasts.

**Fix.** All of a node's frozen states [share one budget](../spilling.md), however many there are.

**Test.** `filling.TestSlowBackupsOfOneFullSlotStayWithinTheBoundAndFinish` has 14 readers of one slot. The script that showed it, in containers of 6 GiB with the default of 1.2.0, got no `OOM`, and held 4,673 MiB of 5,529.
