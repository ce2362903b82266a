# B3054: a stalled download held a restore for ever

A model that tested Tappet against the services that it relies on stopped one download halfway, and kept its connection open. The restore had not ended after 75 s.

**Cause.** minio-go limits only the wait for headers.

**Fix.** A connection to S3 fails once nothing has passed either way for 30 s, and the download then [goes on from there](3049-a-broken-download-passed-for-damage.md). The limit is on the connection, and not a timer round the download, so it also covers uploads and listings, and a reader that is slow does not trip it.

**Cost.** A service must begin to answer within 30 s, where it had 60.

**Test.** `place.TestABucketBehindAFaultyGateway`.
