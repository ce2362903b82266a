# B923: a crowd that borrows one key gets UNCERTAIN

**Who found it.** [An audit](../audit-release.md#a-crowd-that-borrows-one-key). It was then listed as a limit of the design.

**How it showed.** With 1,000 clients and no fault, 4,502 of 5,349 writes got `UNCERTAIN`, and `/readyz` failed.

**Cause.** A key is lent to one home at a time, and nothing bounded its queue. A leader counted a request's wait for a loan as a sign that its group had stopped.
A forwarder resent a refused write until its time ran out, usually with an attempt on its way.

**What has been done.**

1. `keepsWaiting` counts from when a request last stopped waiting for its keys.
2. From format level 11, a lender answers `Crowded` if 64 Lends wait for the key already, and at the pace of its latest loans they will take over 600 ms. The home then answers `TRYAGAIN` at once.
3. The Go client, and so each forwarder, does not resend such a write with less than 1.2 s left.

Each row is one run of 10 s, on four cores that the simulator's tests were also using.

| With | `OK` | `TRYAGAIN` | `UNCERTAIN` | `/readyz` failed |
|---|---|---|---|---|
| 1 and 2 | 3,292 | 976 | 3,046 | once, for a node that was behind |
| all three | 3,038 | 9,511 | 648 | never |

Logging why each call fell into doubt then showed two more causes, both in the Go client.

4. A refusal waits on its link behind the writes that were let into the queue. The client took that link for stalled, and sent the write again on a lane or to a new leader. After that, no refusal can show that it is not done.
   A write across slots now stays until its link has been silent for 800 ms.
5. The first reply of a pipeline is a bare `TRYAGAIN`, which the third rule did not recognise. It now does.

With the fourth, 18 of 20 runs had no `UNCERTAIN`. Before it, every run had hundreds. One of the other two had a single one, probably from the fifth cause.

6. Slow disks then showed the bug at will: 64 waiters were always let in, however long each loan took, and the pace was learned only over ten loans. Now four are, and the first two loans set the pace.

| Each sync takes | `OK`, `UNCERTAIN` before | After |
|---|---|---|
| 5 ms more | 681, 1,914 | 1,221, 0 |
| 20 ms more | 77, 3,279 | 758, 203 |
| 50 ms more | 68, 2,714 | 593, 476 |

Allowing a queue of 1 s in place of 600 ms brought `UNCERTAIN` back even with quick disks. Keeping a write on a silent link for 1.2 s cured it at 20 ms but not at 50, and leaves a failover too little time, so it was dropped.

**What is left.** With syncs of 10 ms or more, a refusal still waits on its link behind a write that was let in, until the forwarder resends it or gives up. A cure needs replies that can pass one another.
Of the two runs above that failed with quick disks, the other had 827, while the machine's load was several times its cores, and was not traced. A forwarder gives up before a node does, so a write that stays in a queue for 1.7 s is still `UNCERTAIN`.
`/readyz` failed once or twice in some runs. Where that was timed, it was in the first second, when a new cluster hands groups over, and the control did the same. `open.TestCrowdBorrowsOneKey` stays marked.

**Tests.** `group.TestACrowdIsTurnedAwayEarlyWhereLoansAreSlow`, `group.TestOneSlowLoanTurnsNobodyAway`, `group.TestACrowdThatOneKeyCannotServeInTimeIsTurnedAwayEarly`, `group.TestALongWaitForALoanDoesNotMakeAGroupLookStopped`, `dispatch.TestAWriteAcrossSlotsWaitsForItsRefusal` and `dispatch.TestAContendedWriteIsNotSentAgainWithLittleTimeLeft`.

**Cost.** Part of a burst that would have been served in 0.6 to 1.8 s now gets `TRYAGAIN`. With 50 clients and syncs of 5 ms, 502 `OK` and 11 `UNCERTAIN` became 540 `OK` and 244 `TRYAGAIN`. A write across slots leaves a silent connection up to 650 ms later.

Writes of one home now [share a loan](../one-train.md#journeys). The bug remains for those that cannot, such as writes with a condition.
