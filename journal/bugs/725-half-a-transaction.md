# B725: A limit that scripts share undoes their whole transaction

A model that tested job queues found this. A flow was half added, and its error said that nothing had changed.

**Cause.** Only a joined batch failed as a whole.

**Fix.** Any transaction fails as a whole when a script passes its time, its work, or the size of its writes or reply. Two older tests required the half, and were changed.

**Test.** `TestALimitThatScriptsPassTogetherUndoesTheirWholeTransaction` fails without the fix.

**Cost.** `EXEC` then gets one error, and no array.
