# B130: a failed sync of the map's record did not end the process

**How it showed.** Found by an independent AI model that tested the disk code, which made the sync of `member.tmp` fail as a node joined. The node tried again every second. Nothing was lost, as that file is written afresh each time.

**Cause.** Saving the map took every error for one that passes.

**Fix.** It ends the process, as any other failed sync of a member does. An empty node that cannot save its first record has confirmed nothing, and only refuses or tries again.

**Test.** `cluster.TestAFailedSyncOfTheMapEndsTheNodeAndAFullDiskDoesNot`. In the reproducing script the node now exits.

**Review.** An independent AI model changed the map on full, frozen and failing disks, and with too few files. A node stayed up through each shortage, and exited only for an I/O error or an injected `ENOMEM`.

**Cost.** None.
