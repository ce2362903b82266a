# B1910. On macOS, a resent write could run twice if it came to another loop

**Found by:** CI, in a test of [several loops](../client-loops.md) under the poller that systems other than Linux use. It was never in a release.

**Cause.** A command that may be a copy waits until the other loops have handled a later poll. A loop said so as soon as its poll had returned. On Linux the poll itself tells of the end of a connection, but elsewhere only a read does.

**Fix.** A loop says so at the end of its turn. On those systems, a loop that is too busy to read the connection in that turn can still miss the end, as a single loop always could.

**Test:** `front.TestACopyWaitsUntilAnotherLoopHasSeenTheEndOfItsOriginal`, with `-tags poll`. It failed in the eighth run before the fix, and passed twelve after it.

**Cost.** Such a command waits for up to one turn more.
