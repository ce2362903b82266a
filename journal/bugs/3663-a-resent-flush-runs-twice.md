# B3663: a resent flush runs again

This bug is open. No fix has been built.

**How it shows.** A model that tested a record against the promises killed a plain address that had flushed database 0, with the reply unsent. The client resent the flush at another node, and that removed a key which had been written in between.

**Cause.** A flush visits every group, outside the path that gives writes their marks and tallies.

**What a fix needs.** The flush could begin with an empty write in a fixed slot, whose tally stays open until the reply has arrived.
