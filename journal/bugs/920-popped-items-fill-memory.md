# B920: popped items fill the memory of an empty cluster

**Class.** This breaks another promise, and it takes no fault. The fix of B703 caused it.

**Who found it.** A model that tested the fixes of scripts and of the proxy.

**How it showed.** One client pushed and popped jobs of 500 kB through the proxy, on nodes of 256 MiB. After about 530 jobs and 11 s, a push got `OOM` although no key was stored. Release 1.0 passes all 1,000 jobs.

**The promise.** Writes get `OOM` when the data reaches the limit on memory, and here there is no data.

**Cause.** `rememberInPieces` in `internal/core/command/long_record.go` keeps each popped item for 30 to 60 s, even once its reply has been delivered. So a node must have room for all that passes through its queues in that time.

**A possible fix.** Let a forwarder release the pieces once it has the reply.

## State

It is open, and no fix has been tried yet. `open.TestPoppedItemsFillMemory` shows it, and is marked as expected to fail.
