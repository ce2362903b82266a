# B847: bench could not log in to Redis 5

**How it showed.** Found by a model that tested the checker, bench and torture. It got "wrong number of arguments" for `AUTH`.

**Cause.** It always named a user, which Redis 5 lacks.

**Fix.** After that error, the default user sends only its password. Sending only the password at first would fail on a later Redis whose default user needs none.

**Test.** `bench.TestBenchLogsInToRedis5`, against an imitation.

**Cost.** One more round trip on Redis 5.
