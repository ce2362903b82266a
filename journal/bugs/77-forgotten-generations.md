# B77: a replica that was let in again after 256 others had left could lose a write

Found by an AI model, following a lead.

**How it showed.** By reading: the model keeps every record of a generation, and the code kept 256. A script then lost a committed entry.
A node runs on a second machine, and leaves the group while it is down, so both directories keep their replica. Another 256 replicas are rebooted and leave.
The node is let in again with its first directory, and acknowledges a write. It goes back to the second, whose witness takes that for sound, and with two laggards it elects a leader that lacks the write.
It needs a machine that is not rebooted in all that time, and is unlikely to have happened.

**Cause.** Past 256 records a leader dropped the oldest of a replica that had left. With the record, the first directory is outdated, and draws a generation that outdates the second.
Without it, neither ever finds out. The model has shown as much from the start, with the switch `RecordsOutliveMembers`: that is a bound of none, and any other bound only takes more replicas to reach.

**Fix.** No record is dropped. A floor for all forgotten ids would have kept the bound, but then every new replica would be told that a copy of it had run.

**Tests.** `sim.TestAReplicaIsRememberedHoweverManyLeaveAfterIt`, which is also a planted bug. The unit test of the dropping went with it.

**Cost.** A group's configuration grows for good, by at most about 16 bytes for each replica that was once in doubt and has left. One that is wiped over and over adds nothing, since an empty replica has no generation.
No format changes. A record that an earlier build has dropped stays dropped.

**Elsewhere.** Two other lists forget their oldest, and both err on the safe side: a lineage beyond the last 64 is left for the operator, and a start beyond the last 512 makes amnesiacs where it would have made suspects.

**Review.** An independent review followed the list through every decoder, record and frame. It found one limit that the list could now reach, [B80](80-a-long-configuration.md).
It read the other bounded lists too (starts, lineages, spans of tokens, former clusters, the roll of suspects, removed nodes), and found none whose forgetting lets something old count.
