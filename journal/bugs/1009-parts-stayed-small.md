# B1009: a handoff's parts stayed small once round trips had grown

A model that tested the core found this. Round trips grew from 60 to 350 ms during a move of 200 kB. The move then took minutes, and ended by stopping its slots for over 12 s. Release 1.0 took 7 s.

## The cause

The fix of B827 caused it. The gauge compared each part with the quickest step that it had ever seen, so all added delay counted as the part's own. Even parts of 16 KiB then looked too large.

## The fix

A gauge that has been held back eight times begins again, with a small part and no memory. `handoff.TestPartsGrowAgainAfterRoundTripsHave` fails without that, and the tester's script passes with it.

## The cost

On a link that really is thin, a few small parts follow every eight full ones.
