# B8: a backup that said "Saved" was not

**Partly [open](../../docs/known-issues.md).** Found by an independent review of `8d8a9ea`.

**How it showed.** Two backups that were given one directory wrote over each other's files. And a request that the network
repeated took 256 KiB out of a file, which still verified where the records were of one size.

**Cause.** The directory was seen to be empty, and not claimed. A request asked for "the next chunk", and the checksum was of what had arrived.

**Fix.**
- A backup claims its directory by creating `UNFINISHED` exclusively, and only then looks whether anything else is there. It never
  writes over a file, so it cannot spoil a later backup even if its directory is deleted under it. Before it says "Saved", it reads every file again by its path.
- The caller names each transfer and numbers its chunks. The node keeps the latest chunk, so a repeat gets the same answer, and a late copy an error that nobody reads.
- The node sends the SHA-256 of the whole file with the last chunk, and the caller compares it with what it wrote.

**Older backups** have the same format, and are read as before. One that another backup spoiled fails its checksums. One that lost a chunk
cannot be told from a whole one: a group that never had those keys gives the very same bytes. Take a new backup after upgrading.
`backup.TestAnEarlierVersionsBackupThatLacksAChunkDoesNotVerify` shows it, and is marked as expected to fail.

**Tests.** In `backup`: `TestABackupSurvivesCopiesOfEveryRequest`, `TestAChunkThatChangesOnItsWayIsNoticed`, `TestOfTwoBackupsOneGetsTheDirectory`,
`TestABackupThatWasGivenUpSpoilsNoLaterOne`, `TestABackupThatLostAFileMeanwhileIsNotSaved`. In `e2e`: `TestASlowBackupSpoilsNoneThatWasSaved`, `TestARepeatedRequestTakesNoKeysOutOfABackup`.

**Cost.** The node hashes what it sends, and keeps up to 16 chunks (4 MiB) for 10 s. The caller hashes each file twice more. `TAPPET backup` has
changed, so the command and the nodes must be of one version; either mix is refused with an error that says so.

**Review.** An independent review read it for a directory that is deleted or taken at each step, a crash between a file's claim and its renaming, and a late first request that freezes the
group again under the same name, which the checksum catches. It found no way to a wrong "Saved".
