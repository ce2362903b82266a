# B3594: after a short stall, a long job was taken for the copy of another

**How it showed.** A model that tried to break the fix of [B3421](3421-a-queues-patience-lets-a-resend-run.md) stalled a push in Sidekiq's shape for 1.3 s. Two other jobs, which differed from it only after 5,000 bytes, then got `UNCERTAIN` and were not queued.

**Cause.** A mark compares only 4 KiB of the input behind its write, and Sidekiq puts a job's id after its arguments. That fix had brought the marks forward from 2.7 s to 0.85 s, which an ordinary failover reaches.

**Fix.** Only a volley that its mark holds whole is marked early. A longer one is marked at 2.7 s, as before that fix.

**What is left.** B3421 is back for such volleys, and this bug remains after a stall of 2.7 s. A checksum of the whole volley would cure both, but a write would then have to wait until all that follows it had come. We have not tried that.

**Test.** `patience.TestAShortStallLeavesNoMarkThatWouldFitAnotherLongJob` fails without the fix. The tester's script passed in one run.
