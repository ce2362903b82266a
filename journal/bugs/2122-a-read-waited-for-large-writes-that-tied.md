# B2122: a light connection waited for a round of large writes

**How it showed.** With the race detector, `TestALightUserDoesNotQueueBehindHeavyOnes` found a read behind 13 large writes, where it allows 10. In 42 more runs, 22 had some before it, and one had 20.

**Cause.** The fix of [B2140](2140-a-preempted-go-starved-a-connection.md) caps what a go is charged. On a slow machine every go meets the cap, so connections that do alike are charged exactly alike, and they won a tie with one that had been idle.
That fix also let a connection rejoin the round while it was still sending a large command.

**Fix.** The idle one wins the tie, and only a connection with no command half read is brought level. With the first part alone, one run of 33 still had 30 writes before the read. With both, none of 33 had any.

**Test.** `front.TestAnIdleShareGoesBeforeBusyOnesThatTie`, and the one above, which is unchanged.

**Cost.** None that we know of.
