# B3063: one lost answer from S3 ended a backup

A model that tested Tappet against the services that it relies on reset a connection after S3 had carried out a conditional write. The backup ended, and blamed another writer.

**Cause.** minio-go sends the request again, and S3 rightly says that the object exists. An empty object could not be told from another writer's.

**Fix.** Each write has a random id in its object's metadata. If the service says that the object exists, or that an upload in parts is unknown, the write succeeds if the object has its id. That also mends the trial of an archive's place.

**Cost.** One more request after a refused write.

**Test.** `place.TestABucketBehindAFaultyGateway`.
