# B3049: one reset connection ended a restore, and condemned a whole backup

A model that tested Tappet against the services that it relies on reset one connection in the middle of an object. A restore ended, and `restore --verify` gave a whole backup the status of a damaged one.

**Cause.** minio-go tries a download again only until its headers have come. The command gave every error status 1.

**Fix.** A download goes on from its offset, and checks the ETag and the range of the answer. It gives up after three breaks in a row that bring nothing. Any failure of the service matches `place.ErrUnavailable`, and `--verify` exits 2 for that and for a missing or wrong key. It no longer says "not a finished backup" if S3 has refused the request.

**Cost.** A script that expected status 1 for a wrong key now gets 2.

**Tests.** `place.TestABucketBehindAFaultyGateway`, and `backups.TestAnEncryptedBackupGoesToS3AndComesBack` for the status.
