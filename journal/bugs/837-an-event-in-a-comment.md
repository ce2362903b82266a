# B837: an event that was commented out in EDN was skipped

**How it showed.** Found by a model that tested the checker, bench and torture. A stale read behind a semicolon passed as valid, though the manual says that it is refused.

**Cause.** Every comment counted as white space.

**Fix.** A comment between events is refused if it has the `:type` of one.

**Test.** `check.TestAnEventInAnEDNCommentIsRefused`.

**Cost.** None.
