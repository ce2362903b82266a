# B3057: a bucket with Object Lock refused every upload

A model that tested Tappet against the services that it relies on played Amazon's rule that an upload to such a bucket must have a checksum. Neither a backup nor the archive could be written.

**Cause.** We sent none.

**Fix.** Uploads have `Content-MD5`. The exception is one of unknown length to Google's endpoint, for which minio-go would refuse that option. No run used Amazon's service itself.

**Cost.** One more pass of MD5 over each upload.

**Test.** `place.TestABucketBehindAFaultyGateway`.
