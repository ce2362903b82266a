# B3560: a warning took another of Sidekiq's jobs for a copy

**Found by:** the model that fixed [B3421](3421-a-queues-patience-lets-a-resend-run.md), by reading. A test of the rule shows it. It has not been shown on real processes.

**Cause.** A warning had a volley's first write, and 256 bytes of the input behind that. Each push of Sidekiq's begins with the same `SADD`, and two jobs of one class and length can differ only further on.
So after a stall at one node, another node could refuse a different job as a copy, and Sidekiq's scheduler loses a job that is refused.

**Fix.** From format level 13, a warning also has a checksum of all that the node's own mark would compare, which is up to 4 KiB.

**Cost.** About 17 bytes for each warning of a volley that is longer than 256 bytes.

**Test.** `patience.TestAWarningTellsVolleysApartThatBeginAlike` failed without the fix.
