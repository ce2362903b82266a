# B14: under gVisor no acknowledged write was flushed

Found by an independent review of `8d8a9ea`.

**How it showed.** One node under gVisor, on a loop device: 200 writes were acknowledged one after another, and the device was flushed 38 times in all.

**Cause.** The loop's asynchronous writes are durable only by their flag `RWF_DSYNC`. gVisor accepts them and ignores all their flags.

**Fix.** A queue first sends its request with a flag that does not exist. Only a system that refuses that, and then takes the same
request without it, is believed. On any other the first write is reported as unsupported, and the node goes on with a write and an `fdatasync`.

**Tests.** `wal.TestAWriteIsNotDurableWhereItsFlagsAreIgnored`. Under gVisor (Debian's runsc of 2022-12-19) the same 200 writes now make 433 flushes.

**Cost.** One system call for each process; under gVisor, the worker's way of writing, which [takes about an eighth more CPU](../direct-writes.md).

The default build answers no client under that gVisor, and so acknowledges nothing. A trace shows a thread that waits on an epoll set
sleeping on while a set nested in it is ready. `-tags poll` nests none, and the manual now says to use it there.

**Review.** An independent review went through each answer that a system could give to the probe, and found none after which an unflushed write counts as durable.
