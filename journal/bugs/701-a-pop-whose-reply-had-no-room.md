# B701: a pop committed though its reply was dropped

**How it showed.** Models that tested queues and commands lost a whole queue beside four stalled readers, 233 of 300 large items in one burst, and a set of 1,300,000 members to one `SPOP`.

**Cause.** A reply that found no room was withheld, but its write stood. That happened both at the leader and at the forwarder. Each item also cost 16 bytes of the connection's 32 MiB, so a legal reply might never fit.

**Fix.** The leader undoes such a write and answers `TRYAGAIN`, which a forwarder retries. Beyond 65,536 items, an item costs only the two bytes with which it is stored.
A forwarder cannot undo anything, so it has four rules, in `internal/front/replies.go` and `internal/forward/room.go`:

- The replies of writes may pass its limits by 128 MiB in all.
- Once half of that is used, a write that may take data away waits unsent, and is refused if its time runs out. That holds for each resend after a `TRYAGAIN` too.
- The reply of a pop is kept whatever is left. It holds only what the cluster no longer stores, and a leader lets only a pool's worth of such replies be on their way.
- The reply of a script or a transaction that finds no room is fetched again by its token. The leader remembers a long reply only if the write removed data, so one that comes from its record is kept like a pop's.

**What failed.** The first fix had only the first rule, and lost 133 of 300 items to a client that read late. To keep every reply would let a few hundred scripts that each make 16 MiB use up the machine.
To reserve 16 MiB for each write would allow only eight at a time. To tell the leader how much room a reply has would have one large item turn away every waiter in turn.
We also planned a mark on the replies of writes that removed data. But any number of scripts that each delete one key and make 16 MiB would then be kept. A record counts against the leader's memory limit until it has been fetched.

**Test.** `group.TestAPopWhoseReplyHasNoRoomLeavesItsItem`, `reply.TestTheLongestLegalReplyFitsTheBudgetOfAConnection`, and those in `internal/forward/room_test.go`.

**Cost.** A forwarder may hold 128 MiB more, and the pops that were on their way. Slow readers can make others' pops and scripts wait.
A reply without room crosses the network up to three times, and is `UNCERTAIN` if the command's time runs out meanwhile. So is a batch that removed nothing, even if it overwrote what it read, along with the writes that were joined to it.
