# B1180: an import deleted its copies of a shard that restarted empty

**How it showed.** A model that tested the import suspected it from the code. In a test, one master of a Valkey cluster crashed after the first pass, and came back empty. The import deleted the only copy of that master's key, and reported success.

**Cause.** The import notices a restart only by a broken connection, and has none to a shard between its passes. The sweep took the lost keys for deleted ones.

**Fix.** A survey notes each master's `run_id`, and the import fails if that has changed. Each connection of a pass or of the sweep checks it too, since the sweep connects only when it first needs a shard.

**Test.** `imports.TestAShardThatRestartsEmptyDoesNotTakeItsCopiesWithIt`.

**Cost.** An import must be run again after a restart that lost nothing, too. It fails at an address that spreads its connections over several servers.
