# B1221: a healthy flush could never finish

**How it showed.** A model that tested the fix of B1150 typed `flushall` into redis-cli, with 60 groups and round trips of 10 ms. Every try got `UNCERTAIN` after 0.85 s, at the same slot.

**Cause.** That fix cut a flush short before redis-rb or go-redis would resend it, and a person who types in lower case looks like redis-rb.

**Fix.** Only an earlier write of its pipeline cuts a flush short. A lone flush needs no cut, since it stops when its client leaves.

**Tests.** `forward.TestALoneFlushLastsWhileItsClientWaits`. The test that required the cut now has a write before its flush.

**Cost.** A flush that takes longer than its client's own timeout still never finishes, until that is raised.
