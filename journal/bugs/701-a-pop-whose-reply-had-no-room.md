# B701: a pop committed though its reply was dropped

**How it showed.** Models that tested queues and commands lost a whole queue beside four stalled readers, 233 of 300 large items in one burst, and a set of 1,300,000 members to one `SPOP`.

**Cause.** A reply that found no room was withheld, but its write stood. That happened both at the leader and at the forwarder. Each item also cost 16 bytes of the connection's 32 MiB, so a legal reply might never fit.

**Fix.** The leader undoes such a write and answers `TRYAGAIN`, which a forwarder retries. A forwarder cannot undo anything, so it lets the replies of writes pass its limits, by up to 128 MiB in all. Beyond 65,536 items, an item costs only the two bytes with which it is stored.
An overdraft with no bound was rejected, since a client that pipelines scripts and never reads could then use up the machine. So clients that leave about 200 MiB of replies to writes unread can still make a forwarder drop one.

**Test.** `group.TestAPopWhoseReplyHasNoRoomLeavesItsItem`, `forward.TestPoppedItemsAreKeptThoughTheirConnectionHasNoRoomLeft` and `reply.TestTheLongestLegalReplyFitsTheBudgetOfAConnection`.

**Cost.** A forwarder may hold 128 MiB more.
