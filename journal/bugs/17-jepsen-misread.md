# B17: three bad Jepsen histories passed

Found by an independent review of `8d8a9ea`.

**How it showed.** These were valid: a history whose fractional times put a read before its write; one whose only write was discarded by `#_`; and log
lines with a key and a value, of which the key was taken for the value.

**Cause.** The reader passed over what it did not understand: a `:time` of another type, `#_` as if it were a tag, and words after a value.

**Fix.** Each is unusable: exit 2. So are their neighbours: an `:index` that is no integer, words after a stray `]`, two events on one log line,
and a `:fail` or `:info` with another `:f` than was invoked. Its `:value` is not compared, since tests put their errors there.

**Tests.** `check.TestAJepsenHistoryIsNotMisread` and `check.TestABadJepsenHistoryDoesNotPassByItsSpelling`. All 115 verdicts of the corpus are as before.

**Cost.** Fractional times must be made whole, or left out.

**Review.** An independent review found two more bad histories that passed: a log line struck out by `#_` or `;` still counted, and an event with no `:index` could go against the times of those with one. Both now exit 2, and are in `TestABadJepsenHistoryDoesNotPassByItsSpelling`.
