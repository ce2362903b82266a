# B104: slow readers at many addresses had everybody's larger replies refused

**Partly [open](../../docs/known-issues.md).**

**How it showed.** Found by an independent AI model that tested the network code. One user read wide `MGET`s slowly, from 16 to 30 addresses. Another, with one request in flight, got `TRYAGAIN` for every reply over 1 KiB (P62).

**Cause.** Each new client may take half of what is left of the pool of replies, and nothing took it back. The other pools have a floor, or shed the largest holder. This one had neither.

**Fix** ([call.go](../../internal/front/call.go)). Of the 128 MiB, 16 are now a reserve, from which any client may have up to 64 KiB. The bound on memory is as it was.
At first about 256 addresses could keep that reserve too. Now a reply has it only until its connection's next go, and then counts among the buffers ([reserve.go](../../internal/front/reserve.go)).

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

**Still open.** Slow readers can still have the large replies of their own user refused, and without logins that is everybody. Several users' readers together leave a third as much for each further user.
`front.TestSlowReadersLeaveAnotherALargeReply` keeps its mark. It asks for 1 MiB beside 200 like clients, none of which may be closed, so it needs a node that takes back replies which it has not begun to write.
Even that would not be enough: a reader can keep each reply partly written, and only closing frees those. A forwarder cannot close a connection that has written, since its client would write again.
