# B3203: a convoy passed blocked clients

**How it showed.** A model that tested the core found it. Eight workers waited in `BLPOP`, while other clients pushed or popped in transactions that also counted in another group. `LPOP` got half of the jobs, and the workers timed out. Release 1.2.0, which has no convoys, gave every job to a worker.

**Cause.** Requests that share a loan ran one after another with no waking between them. If the list was at the home, the riders ran before the front's push had woken anyone. If it was at a lender, they all came back in one Return.

**Fix.** At the home, a trip ends as soon as a member has stirred a line of waiters, and the rest take the next. A lender's answer says which keys have blocked clients, and a convoy that has such a key disbands, as it does for a feed.
A client that blocks after the loan is held until the Return, so it comes after all the riders.

**What else we weighed.** Waking between riders would run the woken requests while the borrowed copies are in the overlay, and they may borrow too. Ending a trip at any push to a far key needs no word from the lender, but would slow every hot list and stream.

**Cost.** Requests across groups that feed a waiting worker get one loan each again, as in 1.2.0. The lender's word is a new bit in a message, so convoys now begin only at format level 13.

**Test.** `group.TestAConvoyPassesNoBlockedClient`, which failed for each of the two places until that was fixed.
