# B1071: ioredis resent writes whose late replies it had not read

**How it showed.** A model that tested the forwarder ended a stall just before ioredis's `socketTimeout`, while the program was busy. Four of five writes ran twice.

**Cause.** Of the writes that had been answered, only the first was noted when the client left.

**Fix.** A connection remembers up to 1,024 writes from its first late reply on, until the client begins its next pipeline.

**Test.** `forward.TestLateWritesWhoseRepliesWereNotReadAreNotRunAgain`.

**Cost.** That takes some tens of bytes for each. A client that sends more, and then leaves without reading the earlier replies, is still not recognised.
