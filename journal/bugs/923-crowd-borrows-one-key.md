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

**What is left.** The remaining `UNCERTAIN`s have not been traced. `open.TestCrowdBorrowsOneKey` shows them, and is marked as expected to fail.

**Tests.** `group.TestACrowdThatOneKeyCannotServeInTimeIsTurnedAwayEarly`, `group.TestALongWaitForALoanDoesNotMakeAGroupLookStopped` and `client.TestAContendedWriteIsNotSentAgainWithLittleTimeLeft`.

**Cost.** Part of a burst that would have been served in 0.6 to 1.8 s now gets `TRYAGAIN`.
