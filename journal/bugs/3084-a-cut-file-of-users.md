# B3084: a file of users that was cut short lifted limits

A model that tested the users and the audit log cut the file as a full disk would. The later users were dropped, and one whose line ended after its hash got every key.

**Cause.** A line's limits come last, and a line with none allows everything. A pattern that is cut can widen too, as `~*:crm` does.

**Fix.** The command now begins the file with a comment that announces its last line, and a file with the first but not the last is ignored. Earlier releases take both for comments.

A count or a checksum would have broken the documented way to remove a user, which is to delete its line. To require a last newline would have refused files that many editors save, and would not have shown a cut between lines.

**Cost.** A file that no command of this release has changed lacks the comments. There, only a last line that begins with `#extended:`, and has neither limits nor a newline, is taken for a cut.

**Test.** `security.TestAFileThatIsCutShortIsNeverTakenForAnother`, which tries every length, and `TestAFileOfAnEarlierReleaseLoadsUnlessALimitedLineIsCut`.
