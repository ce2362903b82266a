# B67: on slow disks, a start's own syncs used up the 5 s

Found by the independent check of the promises.

**How it showed.** In the audit's last check, on `47a440a`, the case "B37 the power fails, with syncs of 200 ms" served after 5.7 s. It had held on `fd74002`.
The guarantees allow syncs of 350 ms. No answer was wrong. The case was run once, on a busy machine.

**Cause.** By their logs, all five nodes spent 2.7 s opening their disks, before any could stand. That is the time of 13 syncs, one after another.
A trace of a sole node's start shows which: one for each directory above the node's own (seven in that case), one for its own, and five for the store.
The arithmetic of [B37](37-slow-disks-and-links.md) allows for one, and the simulator's power cuts meet the 5 s. `8d8a9ea` makes the same syncs.
The other 3.0 s were not traced, so it is not known whether a later fix or the busy machine took the case over the limit.

**Fix.** No sync is left out, but those that do not depend on each other are made at once: every directory on the path, the store's, the newest frame's file, and `starts`.
The witness's note and the run's first frame still wait for all of them. That is one sync's time if the witness vouches, and three after a reboot, at any depth.
A failed sync of `starts` now ends the start, as the system might report it to that call alone.

**Tests.** `disk.TestAStartOnASlowDiskLeavesTimeForAnElection` counted syncs, and allowed five. It now times them, allows one and three, and requires that each was made before the first frame.
`disk.TestWhatIsReliedOnIsSyncedFirst` has the new order. The audit's case holds.

**Cost.** None. A device that takes syncs strictly one at a time, even of directories that have not changed, gains nothing.

**Review.** An independent review went through what a power cut could leave between the syncs, and found no fault. `starts` may outlast the frame that it names, but an entry there counts
only once a frame of its run is on the disk. A new directory's identity may now be synced before its path, and nothing has been promised by then.
The failed sync of `starts` had no test: `disk.TestAFailedSyncOfTheStartsEndsAStart`.
