# B922: Journeys overload a connection that many callers share

Torture with journeys through the proxy failed on this three times, and it was then listed as a limit of the design. With seed 1799436031 and delays between the nodes, 45,893 of 108,972 requests were answered. Without the proxy, all were.

**Cause.** If two requests of a connection share a slot and one of them spans slots, the later waits for every earlier reply, and the connection takes nothing more meanwhile (`mayOvertake` in package `front`).
A cure would hold back only the commands that share a slot.

It is open, and no fix has been tried. `open.TestJourneysShareAConnection` shows it, and is marked as expected to fail.
