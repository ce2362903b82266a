# B3100: a bare "valid" hid a stale read

**How it showed.** A model that tested the programs that give verdicts had three runs with a stale read called valid, with no further word. In one, a crash had left zero bytes in place of a line of a Jepsen log.
In another, a file with no watermarks had lost its last line. In the third, an unanswered write from 80 minutes earlier excused the read.

**Cause.** A mangled line was refused only if some word of its operation was left in it. The other two files cannot be told from those of sound runs.

**Fix.** A log with a zero byte is refused. The other two stay valid, and the verdict says what it rests on, in its text and in `--json`.
It says that a file with no watermarks was taken to be whole, which goes for every Jepsen history too. It names the unanswered write that its order takes longest after its call, if that is over 5 s.

To call every file with no watermarks inconclusive would have failed every recorder that follows the earlier manual. The write that is named comes from the replay of the order that was found, so another order may do without that delay.
To prove that it is needed would take a second search, which is what `--unknown-within` does.

**Cost.** The replay makes one more comparison for each operation.

**Test.** `check.TestValidSaysWhatItRestsOn`.
