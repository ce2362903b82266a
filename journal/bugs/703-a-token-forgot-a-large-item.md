# B703: a token forgot a popped item of over 4 KiB

**How it showed.** A model that did a user's work lost Sidekiq jobs of 6 kB to the kill of one node. Another found that the limit was below the stated 4 KiB.

**Cause.** A retry record holds 4,096 bytes with its fingerprint. The resend of a pop with a longer reply learned only that it had run.

**Fix.** If a write removes data, a reply of up to 4 MiB is kept in further records, whose tokens are derived from its own (`long_record.go`). A larger record would have needed a new format level, since older builds take it for damage. The pieces are ordinary records, which an older leader stores and ignores.
To keep every long reply would make each pipeline of one write and many reads log all that it read.

**Test.** `group.TestATokenRemembersAPoppedItemOfAnySize`.

**Cost.** A large popped item is written to the log a second time. The pieces took memory for 30 to 60 s, which was B920, and its fix has replaced them.
