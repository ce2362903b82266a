# B1063: a disputed time reordered a pipeline

A model that tested the fix of [B892](892-a-clock-that-was-never-heard.md) found this. `SET seat held EXAT t` got `TRYAGAIN`, and `SET seat sold` behind it ran. The resent hold then overwrote the sale.

## The cause

Clients resend after `TRYAGAIN`, so a connection that gives one also turns away the slot's later commands. It learns to do that from a request's outcome, but this refusal was only a text in a reply.

## The fix

The refusal is now an `ERR`, which undoes its request as a passed limit does. No client resends it, and a forwarder sends a joined pipeline apart.
`group.TestANodeThatNeverHeardAVoterIsNotMisledByOneSlowClock` requires that. The cost is that a dispute of a moment, as when nodes start, is no longer hidden by a retry.
