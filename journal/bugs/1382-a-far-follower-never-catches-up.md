# B1382: a follower that is far from the others never caught up

This was left of [B128](128-a-group-at-its-limit.md), and a model that read the journal listed it. If a follower's round trips took eight times as long as the majority's, it stayed behind in a group that was written at its limit, and took one snapshot after another.

**Cause.** The majority commits 256 KiB in each of its round trips, and a follower that is behind was sent eight times that in each of its own.
Once it got more, it was still reported as lacking. It gets a busy group's entries once a round trip, so it is up to two round trips behind, and the leader allowed only for the majority's.

**Fix.** The follower's window grows with the group's share of its link's window, up to that link's 16 MiB. The leader also allows each voter the round trip of its own empty link, within the same bound of 1.3 s.
A larger fixed window was not used, since the leader would then copy that much of every group for a thin link.

**Test.** `sim.TestAFarFollowerCatchesUpInAGroupAtItsLimit`, which fails without either part.

**Cost.** A leader may keep more than 2 MiB of a group waiting for a link, but only about as much as that link has just carried. A far voter that falls behind is reported up to one of its round trips later.

A follower whose link or disk is slower than the group's writes cannot catch up under any design that does not slow the writes.
