# B3060: an expired token was reported as a timeout

A model that tested Tappet against the services that it relies on had S3 answer `ExpiredToken`. In 18 of 30 answers of `tappet config`, and 15 of 60 looks at the status, the token was not named.

**Cause.** minio-go tries ten times, which takes 4.2 s on average, and returns only the context's error if that ends first. The archiver allows 4 or 5 s.

**Fix.** The archiver's client tries four times, with at most 1.4 s between the first and the last. One or two tries would have been simpler to reason about, but a base of many parts starts again if any part fails. Backups and restores keep their ten.

**Cost.** None.

**Test.** `archiver.TestARefusalIsReportedAfterAFewTries`.
