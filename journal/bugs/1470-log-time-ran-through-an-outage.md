# B1470: an outage that its leader lived through lost popped items

**How it showed.** A model that tested the fixes of B1181 and B711 paused two nodes of three for 65 s, or hung all disks. Up to 15 confirmed items reached nobody, and producers got `UNCERTAIN`.

**Cause.** Log time stood still only between leaders. One that woke stamped its next entry with the whole outage, which expired every retry record at once.

**Fix.** Log time also stands still once a leader has been paused for 10 s, or its entries have waited that long (`group/log_time.go`). Both cases then lost nothing, and gave no error.

**Test.** `group.TestRecordsOutlastAnOutageThatTheLeaderLivesThrough`.

**Cost.** Such an outage now makes holds longer, as one with no leader always did.
