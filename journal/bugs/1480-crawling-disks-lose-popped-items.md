# B1480: disks that crawl for over 30 s lost popped items

It is what [B1470](1470-log-time-ran-through-an-outage.md) left.

**How it showed.** A model that tested that fix made every sync take 3 or 7 s, for 45 s. Between 3 and 11 confirmed items reached no worker, and producers got `UNCERTAIN`. Syncs of 1.2 s lost items too.

**Cause.** Pops still committed, but even a repeat waited for the entries before it, and so outlasted its 2 s. Log time ran on, and expired the records before any reply could be fetched.

**Fix.** There are two parts.

- A repeat whose record is committed waits for no entry. It is confirmed as a read is, even by a leader that has stalled (`group/repeat.go`, and `spec/effects.murphi`). One whose record holds a script's messages waits as before.
- Log time stands still once entries have outlasted a request's deadline for 10 s in a row (`group/log_time.go`). The group then forgets nothing, so a write that never ran can have its token voided afterwards.
  Any write that is answered in time ends that, or a group that is merely overloaded would expire no holds and no records while it served.

With syncs of 1, 1.2, 1.5, 3 and 7 s, one run of the script each then lost nothing, and gave no error.

**Tests.** `group.TestARepeatWaitsForNoEntryButItsRecords` and `TestRecordsOutlastDisksThatCrawl` failed before the fix. `TestLogTimeRunsUnlessNoWriteIsServed` guards the other side.

**Cost.** Such a spell makes holds longer, as other outages do. An attempt that is not marked as its token's first costs one more look for its record.
