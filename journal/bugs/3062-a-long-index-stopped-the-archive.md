# B3062: an archive that was a year old did not go on after an election

A model that tested Tappet against the services that it relies on played an index of 400 days, at 100 ms for each page of 1,000 names. After a rolling restart no cut was stored again.

**Cause.** A new sealer listed the whole index twice within one limit of 60 s, and began again when that ended.

**Fix.** The catalog reads the index by pages. It finds the histories by skipping to the end of each, and a history's last folder by halving, in under 32 requests for ten years. Pruning lists only the folders that it may remove. The limit is now for each call.

Listing once, with no limit, would have passed the script. But the archive would then have been 35 s behind after each election, and more each year.

**Cost.** An index of 1,000 to 26,000 names takes more requests than before, 28 at an election.

**What we got wrong.** Our first test of a page used the names `a-b` and `a/1`. SeaweedFS lists folder by folder, so it found nothing after `a-b`. The index has no such pair of names, and the test now uses names of its shape.

**Tests.** `archive.TestTheNewestManifestOfALongHistoryIsFoundInAFewRequests` and `place.TestABucketBehindAFaultyGateway`.
