# B6: a reused token ended nodes, or was acknowledged and not applied

Found by an independent review of `8d8a9ea`.

**How it showed.** A writer sent a used token with another command of the same XXH64, and got the first one's `OK`. If the second
asked for the old value and the first had not, the leader panicked, and so did each next one.

**Cause.** A retry record knew its command only by that hash, each step of which can be undone. Its reply was believed, whatever its shape.

**Fix.** A record also has 192 bits of the command's SHA-256. One that cannot be read, or whose reply could not be shown, answers
`UNCERTAIN`, as a forgotten one does.

So does a record of an earlier build, which cannot show that a command is the one that ran. A new record begins as an old one
with the error "too old" would, which no old one had. That tells the two apart, and an earlier build that meets a new one answers
`UNCERTAIN` too. So neither an upgrade nor going back tells a write that ran that it did not. Logs, snapshots and backups hold
records as plain bytes, and are read as before.

**Tests.** In `command`: `TestTwoCommandsWithOneXXH64DoNotPassForOne`, `TestNoRecordGivesAReplyThatCannotBeShown`,
`TestARecordOfAnEarlierBuildAnswersUncertain`, `TestAnEarlierBuildWouldAnswerUncertainFromARecord`; and the three reproductions in `e2e/memory/collision_test.go`.

**Cost.** 25 bytes more for each record, in memory and in the log, and a SHA-256 of each write with a token. A resend across the
upgrade gets `UNCERTAIN`, and not its first reply.

**Review.** An independent review ran ten kinds of write with tokens on three nodes of 8d8a9ea: refusals, errors, and old values of up to 300 kB. It resent them after an upgrade,
and after a restore of that build's backup, and it resent this build's to that one. Each got `UNCERTAIN`, and none ran again. It found no record that ends a node.
