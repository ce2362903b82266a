# B3760: a rider followed its convoy twice

**How it showed.** A model that tested the core saw it by reading, and we showed it in a test of the group. A request waits in a convoy while a second slot of its home moves to one of its lenders. If the convoy then disbands, another request is never answered. No release has convoys.

**Cause.** The rider found its plan out of date, planned anew, and followed the same convoy while its old place was still in the list. Disbanding then put it in the group's queue twice. That queue is linked through its requests, so the second time cut out whoever stood behind the first.

Our first two tests passed, because a request that is queued twice with nobody between only asks for its loan twice.

**Fix.** A follower whose home no longer serves its slots does not ride. It keeps its one place, and plans anew once it is the front. It costs one lookup for each of a rider's keys at its home.

**Test.** `group.TestARiderWhoseOwnKeyMovesToALenderFollowsOnlyOnce`.
