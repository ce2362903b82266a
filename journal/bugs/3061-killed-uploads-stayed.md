# B3061: the parts of a killed upload stayed for ever

A model that tested Tappet against the services that it relies on killed the nodes while one uploaded a base. Its parts were still in the bucket after that history had been pruned.

**Cause.** Pruning deleted what a listing showed. That has neither a bucket's unfinished uploads nor a directory's hidden files.

**Fix.** Pruning also calls `Place.DeleteUnfinished` for each folder. If that fails, as without the rights for it, it logs a warning and goes on, so an upgrade cannot stop anybody's pruning.

**Cost.** Two more requests for each folder.

**What is left.** A `tappet backup` that is killed leaves its parts too. Nothing of ours runs there afterwards, so that takes the bucket's own rule on incomplete uploads.

**Tests.** `place.TestABucketBehindAFaultyGateway` and `place.TestWhatAKilledWriterLeftInADirectoryCanBeDeleted`.
