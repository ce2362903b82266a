# B701: a pop committed though its reply was dropped

**How it showed.** Models that tested queues and commands lost a whole queue beside four stalled readers, 233 of 300 large items in one burst, and a set of 1,300,000 members to one `SPOP`.

**Cause.** A reply that found no room was withheld, but its write stood. That happened both at the leader and at the forwarder. Each item also cost 16 bytes of the connection's 32 MiB, so a legal reply might never fit.

**Fix.** The leader undoes such a write and answers `TRYAGAIN`, which a forwarder retries. Beyond 65,536 items, an item costs only the two bytes with which it is stored.
A forwarder cannot undo anything, so it has three rules, all in `internal/front/replies.go`:

- The replies of writes may pass its limits by 128 MiB in all.
- Once half of that is used, a write that may take data away waits unsent, and is refused if its time runs out. That holds for each resend after a `TRYAGAIN` too.
- The reply of a pop is kept whatever is left. It holds only what the cluster no longer stores, and a leader lets only a pool's worth of such replies be on their way.

**What failed.** The first fix had only the first rule, and lost 133 of 300 items to a client that read late. To keep every reply would let a few hundred scripts that each make 16 MiB use up the machine.
To reserve 16 MiB for each write would allow only eight at a time. To tell the leader how much room a reply has would have one large item turn away every waiter in turn.

**What is left.** A script or a transaction that removes data still loses its reply if over 64 MiB of such replies come back at once, while 175 MiB are unread. The forwarder cannot tell it from one that removed nothing.
The leader can, so the next thing to try is a mark on the reply. `forward.TestNoScriptsReplyIsDroppedHoweverManyAreUnread` shows it, and is marked as expected to fail.

**Test.** `group.TestAPopWhoseReplyHasNoRoomLeavesItsItem`, `reply.TestTheLongestLegalReplyFitsTheBudgetOfAConnection`, and those in `internal/forward/room_test.go`.

**Cost.** A forwarder may hold 128 MiB more, and the pops that were on their way. Slow readers can make others' pops and scripts wait.
