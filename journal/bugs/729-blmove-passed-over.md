# B729: The oldest blocked client is passed over if its BLMOVE crosses groups

A model that tested requests across groups found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "wrong answer", and it takes no fault.

A `BLMOVE` across groups loses its item to younger waiters and later commands.

A `BLMOVE` whose target is in another group blocks on a list, and then two `BLPOP`s do. A producer pipelines two pushes. Both items go to the younger clients, and the oldest times out with null. If it waits alone, a later `LPOP` takes the item that was pushed for it, although docs/queues.md says that blocked clients go "before any later command". `BRPOPLPUSH` has the same code. It failed in 3 runs of 3, and the control, with one tag, passed.

The cause is in `rerun` (internal/core/group/blocked.go:87). The woken move leaves its line while it borrows, and only clears `stirred`. The next write stirs the line again, and nothing holds back other commands on the source.

I would hold later requests for the source key until the woken move has ended, as for a lent key.

## State

It is open, and no fix has been tried yet. `open.TestBlmovePassedOver` shows it, and is marked as expected to fail.
