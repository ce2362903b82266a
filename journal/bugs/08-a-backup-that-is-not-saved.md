# B8: a backup that said "Saved" was not

Found by an independent review of `8d8a9ea`.

**How it showed.** Two backups that were given one directory wrote over each other's files. And a request that the network
repeated took 256 KiB out of a file, which still verified where the records were of one size.

**Cause.** The directory was seen to be empty, and not claimed. A request asked for "the next chunk", and the checksum was of what had arrived.

**Fix.**
- A backup claims its directory by creating `UNFINISHED` exclusively, and only then looks whether anything else is there. It never
  writes over a file, so it cannot spoil a later backup even if its directory is deleted under it. Before it says "Saved", it reads every file again by its path.
- The caller names each transfer and numbers its chunks. The node keeps the latest chunk, so a repeat gets the same answer, and a late copy an error that nobody reads.
- The node sends the SHA-256 of the whole file with the last chunk, and the caller compares it with what it wrote.

**Older backups.** The first fix kept format 2, so its backups could not be told from those that had lost a chunk: a group that never had
the missing keys gives the very same bytes. Backups are now written in format 3, and all earlier ones are *unproven*. A manifest can also give a reason of its own
in the field `unproven`. What the commands do with such a backup was the real choice:

| Option | |
|---|---|
| `--verify` prints a warning and exits 0 | No script breaks, but a script reads only the status, so to it a backup that lacks keys is still whole |
| `--verify` exits 3, and `restore` refuses without a new flag | The prototype did this. It breaks a written recovery procedure at the worst moment, and protects nobody: whoever restores has no better copy |
| **`--verify` exits 3; `restore` goes ahead and says that the backup is unproven** | A nightly job that takes a backup and verifies it sees no change. One that verifies old backups again sees a status that is neither "whole" nor "damaged". Chosen |

A file of under one chunk cannot have lost one, so small backups could have been let through. We did not, since their checksums still do not come from the node.
`backup.TestAnEarlierVersionsBackupThatLacksAChunkDoesNotVerify` passes unchanged.

**Tests.** In `backup`: `TestABackupSurvivesCopiesOfEveryRequest`, `TestAChunkThatChangesOnItsWayIsNoticed`, `TestOfTwoBackupsOneGetsTheDirectory`,
`TestABackupThatWasGivenUpSpoilsNoLaterOne`, `TestABackupThatLostAFileMeanwhileIsNotSaved`. In `e2e`: `TestASlowBackupSpoilsNoneThatWasSaved`, `TestARepeatedRequestTakesNoKeysOutOfABackup`.

**Cost.** The node hashes what it sends, and keeps up to 16 chunks (4 MiB) for 10 s. The caller hashes each file twice more. `TAPPET backup` has
changed, so the command and the nodes must be of one version; either mix is refused with an error that says so.

**Review.** An independent review read it for a directory that is deleted or taken at each step, a crash between a file's claim and its renaming, and a late first request that freezes the
group again under the same name, which the checksum catches. It found no way to a wrong "Saved".
