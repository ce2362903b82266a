# B360: a partial backup said "Saved"

**How it showed.** A model tried the manual's commands on a fresh clone. With three of five nodes killed, `tappet backup --partial` printed `copied 60 of 60 groups` and `Saved 0 keys`.
Only then did it say that it lacked every group, and exit with status 3. The guarantees promise that a backup that says "Saved" is whole.
No data was lost, and `restore --verify` rightly called the backup unproven.

**Cause.** The line was printed before anything looked at whether the backup was whole. `tappet salvage` did the same. The progress counted the groups that were left out as copied.

**Fix.** Both commands say `Wrote` of an unproven backup, and the progress of a partial one says `copied or left out`.

**Test.** `rescue.TestAWholeCellIsFilledFromABackup` had expected `Saved 3 keys` of its partial backup. It now expects `Wrote 3 keys`, and that `Saved` does not appear.
