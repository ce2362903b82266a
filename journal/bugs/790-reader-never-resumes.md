# B790: a reader with no COUNT never resumed once it was 16 MiB behind

**How it showed.** It was found by a model that tested job queues. BullMQ's `QueueEvents` was paused for 2 s, and from then on got only "the reply would exceed 16 MiB".

**Cause.** `XREAD` took every entry after the id. The reply was refused, so the id never moved. `XREADGROUP` bounded its entries, but not their bytes.

**Fix.** With no `COUNT`, both return the entries that fit. With one, a reply that is too large is still refused, since a reader may take a short reply for the end of the stream.

**Test.** `command.TestAReaderWithNoCountGetsWhatFits`.

**Cost.** Such a read walks its entries twice.
