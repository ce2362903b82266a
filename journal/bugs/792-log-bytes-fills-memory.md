# B792: with a large --log-bytes, a nearly empty node answered OOM

**How it showed.** It was found by a model that tested the core. With `--memory-bytes 64MiB --log-bytes 2GiB`, every write got `OOM` after 420 MiB of overwrites.

**Cause.** Each replica kept a 64th of `--log-bytes` of applied entries in memory. Only writes turn those over, and writes were refused.

**Fix.** That share is now taken of 64 MiB at most, which is the flag's default.

**Test.** `engine.TestALongLogOnDiskKeepsNoMoreInMemory`.

**Cost.** A larger `--log-bytes` no longer spares a lagging follower a snapshot.
