# B3008: a byte of urgent data stalled its connection

A model that tested Tappet against other programs sent a byte of TCP's urgent data before a command. 15 to 17 writes of 20 had no answer, where Valkey answers.

**Cause.** Linux ends a read at the urgent byte. A client loop takes a short read to mean that the socket is empty, and is told only of new input.

**Fix.** The loop also asks to be told of urgent data. From then on it reads that socket until the kernel says that it is empty, as it already did once the input's end was due.

**Cost.** None for other connections.

**Test.** `poll.TestInputBehindAnUrgentByteIsRead`.
