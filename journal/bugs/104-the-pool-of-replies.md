# B104: slow readers at many addresses had everybody's larger replies refused

**Partly [open](../../docs/known-issues.md).**

**How it showed.** Found by an independent AI model that tested the network code. One user read wide `MGET`s slowly, from 16 to 30 addresses. Another, with one request in flight, got `TRYAGAIN` for every reply over 1 KiB (P62).

**Cause.** Each new client may take half of what is left of the pool of replies, and nothing took it back. The other pools have a floor, or shed the largest holder. This one had neither.

**Fix** ([call.go](../../internal/front/call.go)). Of the 128 MiB, 16 are now a reserve, from which any client may have up to 64 KiB. The bound on memory is as it was.
At first about 256 addresses could keep that reserve too. Now a reply has it only until its connection's next go, and then counts among the buffers ([budget/replies.go](../../internal/front/budget/replies.go)).

**Tests.** `front.TestNoNumberOfSlowReadersLeavesAnotherWithoutAModestReply`, with 1,000 of them. `TestSlowReadersLeaveAnotherALargeReply` is marked.

**Cost.** The shared part is an eighth smaller. Each slow reader can add 64 KiB to the buffers, whose largest holder loses connections once they are full.

**Review.** At first, once half of the reserve was gone, the client that held the most lost its largest connections. An independent AI model that tested the fix found that this closed honest ones, which read at full speed:
7 to 13 in 5 s among 300, and 344 among 1,000, each leaving a write in doubt. A burst fills the pool for some milliseconds, before any of it is written. So that part is undone.

## Each user now has a share

Addresses are cheap, but only an operator can make a user. So all the clients of one user together must leave half as much of the pool free as they hold ([replies.go](../../internal/front/replies.go)).
What the replies of a user's writes overdraw at a forwarder no longer counts against other users' reads either. Nothing is closed for this.

On a real node, with one user's slow readers at 30 addresses, 23 of another's 60 reads of 1 MB were refused before, and none after. That is `open.TestSlowReadersAtManyAddresses`.
The others are `front.TestAUsersSlowReadersLeaveAnotherUserALargeReply` and `TestAUsersOverdraftLeavesAnotherUserALargeReply`.

**Cost.** Where there are logins, one user's clients meet `TRYAGAIN` at 75 MiB of waiting replies, where they had 112.

## Slow readers now give the pool up

Slow readers could still have the large replies of their own user refused, and without logins that is everybody. A reader can keep each reply partly written, so only closing frees them.

A connection now *lags* if, at its pace over the last 2 s, it would need over 10 s to read the replies that it holds ([laggards.go](../../internal/front/laggards.go)). That costs it nothing until a client that asks for at most 16 MiB is refused.
Then the largest laggards are closed until half of the pool is free. For ten minutes their clients' new connections get over 64 KiB only if that leaves half of it free, so to connect again gains them little.
The first attempt above closed honest readers because it judged them by what they held in one instant. This one goes by their pace.

**Tests.** `front.TestSlowReadersGiveUpThePoolOfRepliesAndCannotTakeItAgain`.

**Cost.** While the pool is used up, a slow reader that has never written on its connection can lose that connection.

**Still open.** At first a connection that had written was spared; see [below](#slow-readers-that-write). Every few addresses that are new to the node keep it for about 3 s, since nothing tells them from honest ones sooner. So do thousands of connections that each hold 64 KiB.
`front.TestSlowReadersLeaveAnotherALargeReply` allows neither a wait nor a closing, and keeps its mark.

## The overdraft used up the reserve

At a plain address, beside 24 hosts that each read a write's reply of 12 MB slowly, another host's `LRANGE` of 28 KB got `TRYAGAIN` every time. Release 1.0 served it.

**Cause.** A forwarder now keeps the replies of writes in an overdraft. That counted against the reserve for modest replies, except for what passed a user's share. Without logins there are no shares.

**Fix** ([replies.go](../../internal/front/replies.go)). The overdraft has an account of its own, which the reserve leaves out.
A full overdraft also held back every user's pops and scripts. For a user who holds at most 64 KiB, what others hold beyond their shares no longer counts there.

**Tests.** `front.TestAnOverdraftLeavesOthersTheReserve` and `TestAUsersOverdraftHoldsBackNoPopOfAnotherUser`.

**Cost.** For the length of one go, the reserve's 16 MiB can be in use beside a full overdraft. The bound on buffers and replies together always allowed for that.
Other users' pops can add to a full overdraft, until the shares of all users together take 208 MiB.

**Still open.** Once such readers hold 208 MiB, which takes 18 addresses, that forwarder also begins no pop and no script that may write, for their user, or for anybody if there are no logins. Those get `TRYAGAIN`, and release 1.0 served them.
Their replies may be the only copy of an item, and their size is not known beforehand. So to begin them would either take memory without bound, or lose items as that release did.
`front.TestAnOverdraftHoldsBackNoPopOfAnotherClient` is marked.

## Slow readers that write

One `SET` made a slow reader immune for good, because its client might write again if it were closed, or lose an item that it had popped. A review proposed to close those too, as Valkey's limit on output does, and to accept the loss of items.

**Fix** ([laggards.go](../../internal/front/laggards.go)). A laggard is now spared only while it holds a reply that may carry an item: that of a pop or of a script that may write, unless it is a null. Any other is hung up on, in two steps.
It first takes no more commands. Once none is under way, and none has brought an item, its replies are dropped. What has been written is still sent, since to close the socket could reset away an item that is in the kernel's buffers.

To replace only the replies of reads with errors was considered, and not built. A reply that has been begun cannot be replaced, and one such reply can have 16 MiB.

**Tests.** `front.TestSlowReadersThatHaveWrittenGiveUpThePoolToo` and `TestASlowReaderLosesNoItemThatItHasPopped` both failed before. They replace `TestASlowReaderThatHasWrittenKeepsItsConnection`, which required the hole.

**Cost.** While the pool is used up, a slow reader can lose the replies of its writes, which are then as uncertain as after any broken connection.

**Still open.** A reader that keeps a real pop or a script's reply behind its large ones is spared, so it can still keep the pool from its own user. The two marked tests are unchanged.
