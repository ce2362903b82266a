# B971. A recovery can keep half of a write across groups

**Partly open. Found by:** a model that read the journal for losses of which the manual only warned.

**How it shows.** A transaction books a seat in one cell and charges an account in another. The seat's cell is recovered from a log that lacks it, so the charge stays without the seat.

**Cause.** Each group's log has only its own part. The home keeps the lenders' parts only until they have committed them, and no lender ever sees the home's.

**Why there is no fix.** The missing part was only on the disks that are gone. To undo the other part would discard an acknowledged write of a group that lost nothing, and every later write that had read it.
To redo it, every group would have to keep the others' parts for as long as any replica or backup may be behind, which has no bound. Nor would that do: the part may rest on lost writes within one slot, which no other group has seen, so redoing it could make a state that never was.
Only a copy of every write in a second cell would cure it, and both cells can be lost too. These were only reasoned through.

The survivors cannot even know what to redo. Take two runs whose transactions charge the same account, but book different seats. Once the write has ended, the account's cell and the stale survivor have the same state in both, so a recovery gives both the same seat, or none.

**What could be cured.** A write that was under way can have its outcome in one salvaged backup, and its loan in another. The backups that are given to one recovery now share their outcomes (`TestALoanInOneBackupIsSettledByTheOutcomeInAnother`).
That left the likelier case, in which the other side is a running cell. A whole cell was killed under 64 buyers, salvaged with every disk, and recovered. Nothing had been lost, yet journeys were half sold.
The command now asks the logs for the outcomes of the backups' loans, and founds a group with the outcomes that the logs' loans wait for (F13 of [spec/recover.md](../../spec/recover.md)).
A group that is being refilled acknowledges no Return, or an interrupted run would not find the outcome again.

**Listing the halves.** With `--archive` the command lists them, [even after the survivors have restarted](3039-torn-writes-unlisted-without-group-0.md), and exits 3 if its list may lack some.
To do that without an archive was weighed, and not built. Each group could keep, for each other group, the latest position of that one's log at which a shared write ended. A recovered copy that is short of it would then prove that something is torn.
But that names no key, since the keys would have to be kept for as long as any replica or backup may be behind. It would cost every such write two more effects, to tell an operator who has already given `--accept-loss` only yes or no.

**Cost.** Homes repeat those Returns until the refill ends. A group is founded with at most 5 MiB of such outcomes, so that the order fits in one command. Writes beyond that are still torn.

**Tests:** `rescue.TestJourneysThatWereUnderWayInASalvagedCellStayWhole` and `group.TestAHomeKeepsItsOutcomeUntilItsLenderIsRefilled`.
`open.TestRecoveryKeepsHalfAJourney` shows the case in which one part is on no surviving disk, and is marked as expected to fail.
