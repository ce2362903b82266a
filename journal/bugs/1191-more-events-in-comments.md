# B1191: some events that were commented out in EDN were still skipped

**How it showed.** A model that reread the fix of B837 found it.

**Cause.** The pattern wanted `:type` and its value on one line, between two events.

**Fix.** It spans lines, knows a log's form of an event, and also covers the comments inside an event.

**Test.** `check.TestNoShapeOfCommentHidesAnEvent`.

**Cost.** None.
