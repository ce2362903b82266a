# B74: a replica that had lost records was restated in one record

Found by an AI model, by reading.

**How it showed.** Found by reading, beside [B28](28-restating.md), and shown in a unit test: 32 MiB of log since the snapshot became one record of 32 MiB. That log can be as long as `--memory-bytes`,
and a record is copied four more times on its way to the disk. An independent review put back an old copy of a single node, taken amid writes to one group of 250 MiB, with a limit of 320 MiB.
`vouch --force` wrote one record of 350 MiB, and the process reached 1,752 MiB, against a bound of 1,472.

**Cause.** Such a replica writes nothing until it is cleared, or vouched for ([damage.md](../damage.md)). Its base then rested on its old snapshot, unless the leader had sent one, so it held every entry since.

**Fix** (`mayWriteBase`, in [record.go](../../internal/core/consensus/record.go)). If those entries, with all else that the node has yet to sync, come to over 16 MiB, the replica first saves a snapshot of its own, and puts its base on that.
It still writes nothing to the log before the base, which is still one record. So a start has nothing new to read, and a crash before the base leaves only a file that no record names.

- It takes no entries until the file is saved, and does not lead, or the base could be as long again. It counts for nothing yet, so that holds up no commit.
- A forced vouch waits for the base. Whatever would expose a sound replica meanwhile ends it. The log that the start found is kept meanwhile.
- A save that fails is tried again, after twice as long each time, up to a minute.

To split the record within one batch would have saved only one of the copies. Over several batches, it needed new records, and a rule for a start that finds some of them.

**Tests.** In `consensus`, `TestAReplicaThatLostRecordsIsNotRestatedInOneRecord` and the three after it. In the simulator, `TestCrashAtEveryStepOfAVouchThatWaits`, with a planted bug, and `TestCrashAtEveryStepOfShorteningALog`.
The review's case, run again on a real process, served 2.2 s after the vouch and reached 958 MiB, 940 of them at the start.

**Cost.** Such a replica counts later by the time of one snapshot, and may by then need the leader's as well. It needs room on the disk for that file. If the node stops before it is saved, the vouch must be given again.

**Review.** An independent review found two bugs in the fix, and both are mended.

- **A full disk made its memory grow without bound.** The replica took entries again between failed saves. It could neither trim them nor write them, so nothing pushed back.
  It now takes none for as long as it waits (`TestAReplicaThatCannotSaveItsSnapshotTakesNoMoreEntries`).
- **A waiting vouch outlived the evidence against it.** That was ignored, as the replica was still an amnesiac, and a sign from another group is shared only once. So after a wrong
  `vouch --force`, an old founder led a group that it used to stop (`TestASignInOneGroupEndsAVouchThatWaitsInAnother`, `consensus.TestWhatWouldExposeASoundReplicaEndsAVouchThatWaits`).

The simulator's guard on clearing had come to carry any vouch over the wait; it now carries only a forced one. A preferred leader that waited a minute for its snapshot did not hold its group up.
Entries that are not known to be committed are still restated in one record, as in any checkpoint.

Another review read those mends, the order of the cases in B73's `cross`, and `fallBehind` ending its run, and found no bug in them. It went through each use of a waiting vouch, and each restart of the library; it ran no new test.
A sign is shared among a node's groups once in a process, so a forced vouch *after* that overrules later signs from other groups too, as it does the first. What the command said meanwhile was [B86](86-what-a-vouch-says.md).
