# B3594: after a short stall, a long job was taken for the copy of another

**How it showed.** A model that tried to break the fix of [B3421](3421-a-queues-patience-lets-a-resend-run.md) stalled a push in Sidekiq's shape for 1.3 s. Two other jobs, which differed from it only after 5,000 bytes, then got `UNCERTAIN` and were not queued.

**Cause.** A mark compares only 4 KiB of the input behind its write, and Sidekiq puts a job's id after its arguments. That fix had brought the marks forward from 2.7 s to 0.85 s, which an ordinary failover reaches.

**Fix.** At first, only a volley that its mark held whole was marked early. That brought B3421 back for longer ones, and left this bug after a stall of 2.7 s.
Now marks, pieces and warnings have a checksum of up to 2 MiB of that input. A first write that fits a long mark waits for so much of its own input, until its client pauses for 0.25 s. Pieces need the checksum too, since a stall also marks the connection's earlier jobs.

**Cost.** Each volley's input is summed once, and a write that begins like a marked one can keep 2 MiB waiting.

**What is left.** Both bugs remain for volleys of over 2 MiB. A shorter pipeline whose first 4 KiB equal a marked one's cannot be checked, and is refused. Two single jobs of different lengths differ well before that.

**Tests.** `patience.TestAStallOfALongJobRefusesItsCopyAndNoOtherJob` and `forward.TestAStalledLongJobHasItsCopyRefusedAndNoOtherJob`.
