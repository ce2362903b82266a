# B450: the checker skipped a coloured event of a Jepsen log

**How it showed.** We saved small histories again in some 170 ways. With colour codes around an `:invoke`, the checker said that the process had invoked nothing, so it had skipped that line.
We then coloured the `:ok` of a stale read, as `grep --color=always` does. The read seemed to have no answer, and the verdict was **valid**. So it was with `:OK`, with `ok`, and with no-break spaces.

**Cause.** A log's other lines must be skipped, and the pattern for a line that only looks like an event wanted a lower-case keyword and an ASCII space.

**Fix.** Colour codes are removed, so such a log is read as meant. The other spellings are refused, with the line's number. The recorded Jepsen histories get the verdicts that they had.
A later fix covers any other mangling. A skipped invocation leaves a completion that is refused, and a skipped completion leaves its operation open.
So a skipped line is refused if it names the process or the function of an earlier operation that stays open. Text in which neither is left cannot be told from other text. EDN and JSON Lines skip no line.

**Test.** `check.TestAStaleReadInALogIsNotSkippedForItsSpelling` and `TestALogDoesNotPassIfASkippedLineMayBeAnAnswer`.

**Cost.** The log of a test that died may have to lose some of its last lines before it is read.
