# A review of threads, locks and reused memory

A model that wrote none of the code made this review, after [B370](bugs/370-a-helper-that-two-waited-for.md) and [B530](bugs/530-a-task-that-took-the-lock-twice.md).
It found one crash, one data race, and one mistake in the simulator's audit. It found no hang and no wrong answer.

## What was found

**`CLIENT LIST` could end a node** that had 128 connections ([B620](bugs/620-a-list-of-clients-ended-the-node.md)).

**A broadcast read a request's flags while the store changed them** (B621). That takes a subscriber whose own script strays to another slot.
The bits that were read never change, so no client could have seen it. The front now goes by a field that only it writes.
Without the fix, `front.TestAMessageWaitsForAScriptThatTheStoreIsWidening` fails under the race detector.

**The audit of deadlines mixed two clocks.** With digests at every 64th entry, seed 7001043 of `sim.TestRandomRunsWithGroupsSideBySide` reported a blocked read that outlived its deadline.
The node was right. It had woken the read as it was resumed, and its clock then ran at three quarters of true time for 1.1 s.
The audit found the moment of resuming by subtracting true time from the node's reading, and so allowed 277 ms too little.
It now notes the node's own reading at that moment. That is the same for a true clock, and stricter for a fast one.

## What was run

All runs were by hand, with changes that were not kept.

| Run | Result |
|---|---|
| The simulator, with every load's turns run side by side. Each frame was overwritten after its turn, each request's arguments after its answer, and each entry once it was trimmed and finished with. | 252 runs passed, half of them with tasks and applying aside on real goroutines. |
| The same on real goroutines, under the race detector | 58 runs passed, with no race. None of the four that merged got as far as retiring a group. |
| Three nodes and a proxy under the race detector, sharing out any turn of four requests. 450 connections sent 110,000 mixed commands and hung up at random. No history was checked. | Each node reported B621, and nothing else. After the fix, 90,000 commands brought no report. |

That cluster was overloaded on its two cores, and a tenth of its commands ended as `UNCERTAIN`. It recovered once the load ended. Without the race detector, none of 52,000 did.

## Suspicions that reading put to rest

| Suspicion | Why it does not happen |
|---|---|
| A locked method of `sharedHost` takes the lock again, or looks at another group. | Since B531, they reach only the links, the policy's peers and the caller's own group. Links keep encoded copies. |
| Two tasks share a variable of a package, or a part of a connection. | No task writes those of the core. A stream belongs to one group until it is answered. Budgets are atomic, and the hub has a lock. |
| A state is read while entries are applied to it aside. | A reign begins only after `State` has waited, and a leader applies nothing aside. |
| The end of a loan frees pages that another reader has. | A loan takes only pages that nobody has frozen, and frees none if a later reader has come. Spares are lent again only after waiting. |
| A poller, a bell or the exchange loses a wake-up. | Each loop looks for its reason after it has marked itself awake. |
| Two goroutines run the loop after a stuck write, or none does. | One compare-and-swap decides, and the timer looks again after it has given up its watch. |
| A socket is closed twice, or under its courier. | A closed connection leaves every list, and its release waits for the courier. |
| Locks of `cluster`, `gossip` and `forward` form a cycle. | Only `updating` is held while the store is awaited, and the loop never takes it. |
| Removing a node, or recovering, trips over a retired group. | It has no members, and each step skips it or finds nothing to do. |

## Left as they are

These were only read, and neither was shown by a test. Both need `tappet recover` while a group is merging, and neither loses data.

- A merging group that has given all its slots away, and has no survivor, is still reported as needing a backup.
- If such a group is founded again from a survivor that missed its last Drop, it may never report that Drop, and so never be retired.

## Not covered

The Go client's goroutines, and so the far side of `forward`, were not read. Nothing was tried on real processes beside a merge:
recovery, removing a node and partial backups were read again, and feeds ran beside handoffs only in the simulator.
