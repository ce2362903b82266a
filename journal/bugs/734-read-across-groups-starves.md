# B734: at round trips of 200 ms, a read across groups never succeeded beside one writer

**Who found it.** A model that tested a record of requests against every promise, on real processes of 0d1a02ad.

**How it showed.** One client sent `INCR` to a key, one at a time. Every `MGET` of another group's key and that one got `TRYAGAIN` after 1.8 s, while a transaction that also wrote took 0.6 s.

**Cause.** A read peeked and rechecked twice before it borrowed, which takes about 13 round trips. The count belonged to the request, so each resend began again.

**Fix.** A read that learns of a change after more than 300 ms borrows at once, so it takes 8 round trips, and 1.6 s here.
If even that is too long, its leader remembers the read, and the next copy of it borrows from the start, in 3 round trips.
[B1060](1060-one-write-fails-far-readers.md) has since narrowed both rules.

**What was not chosen.** To borrow whenever the links are slow would be quicker. But a loan is exclusive, so readers of the same quiet keys would then queue behind each other, and fail where they now succeed.

**Tests.** `group.TestAReadOverSlowLinksBorrowsBeforeItsTimeIsUp`, `group.TestAReadThatHadNoTimeToBorrowDoesSoAtOnceWhenItComesAgain`.

**Cost.** On slow links, reads of busy keys lock them sooner. Beyond round trips of about 220 ms, such a read gets `TRYAGAIN` once.
