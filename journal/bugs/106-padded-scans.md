# B106: a few connections with commands of 8 MB hold up others' large writes

**Mended for `SCAN`, and open for commands that have keys.**

**How it showed.** Found by an independent AI model that tested the network code, and traced by another. Four connections looped `SCAN`s that were padded to 8 MB. At round trips of 20 ms, another client's 600 writers of 16 KiB
then waited a median of 8.5 s, and up to 15.7 s, against 0.09 s without them (P62). No write failed.

**Cause.** A command weighs its bytes in the window for large ones, and one of 8 MB fills that alone. Until it is answered, others pass only one in 25 ms. A `SCAN` holds its weight while it asks each group in turn.

**Fix.** A `SCAN` may be no larger than the 64 KiB that every one weighs. To weigh a padded one less would have done as well, but the window also bounds the memory of such commands.

**Test.** `front.TestAPaddedScanHoldsUpNoLargeWrites`. On three real nodes, with 600 writers to one group, their median wait fell from 5.4 s to 0.78 s. Beside plain `SCAN`s it was 0.65 s.

**Cost.** A `SCAN` of over 64 KiB gets an `ERR`. None needs that, as a pattern has at most 256 bytes.

**Still open.** Four connections of 8 MB `MSET`s to one group hold those writers, of another group, for a median of 4 s, and up to 8 s. Their bytes do reach the links and the logs.
`slow.TestLargeWritesToOneGroupHoldUpNoOther` is marked. By reading, a reader can fill the window too, with 8 MB of keys in an `MGET`, but only for a round trip at a time.

**An attempt** let no command weigh more than half of the window. The median only went from 3.8 s to 3.5 s, and from 2.2 s to 1.4 s with the writers spread over 19 groups, in one run each.
It was not kept: it lets more bytes onto the links, and two groups or two clients would fill the window as before.

**Review.** An independent AI model found the limit exact, and 4,927 pipelined replies right. It found the new test as strict as the one that it replaced, and asked for two things that the tests now have:
a `SCAN` just over the limit, and that a refusal does not count as a quick write. A reader's `MGET`s of 8 MB raised others' median wait from 0.65 s to about 1.1.

## Other groups now share a window beside such a command

The attempt above probably gained little because both loads came from one address, whose share was used up by half of the pool. Now a group whose calls outweigh the whole pool is left out of the count,
and the others share 2 MiB beside it, which no command may overfill.

In three runs of the marked test on three busy cores, the writers' median wait was 2.1, 2.0 and 2.1 s before, and 1.4, 0.8 and 1.5 s after. The longest went only from about 3.5 s to 3.
The large entries still share the links and the log with theirs, so the test keeps its mark. `front.TestOtherGroupsShareAWindowBesideAHugeCommand` covers the rule.

**Cost.** Up to 2 MiB more can be on their way. The large writers finished 22 to 91 commands in 10 s, against 73 to 80.
