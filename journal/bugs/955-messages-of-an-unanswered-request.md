# B955: a request that commits but is never answered loses its messages for other slots

**How it showed.** A model that read the fix of B861 found it. A script set a key and published on a channel of another slot. Its reply was dropped and nobody resent it. The subscriber got nothing, and stayed connected.

**Cause.** Only the process that got the reply relayed those messages, or reported their loss. They were also lost if it ended while it was still trying to report one.

**Fix.** The request's entry puts a dispatch in its group's ledger for each other slot, with the relay's id and the text. A request with no token now gets an id too.
Four times a second, the leader asks the channels' groups which ids they have, and strikes those. One that is missing in twelve answers is sent in a letter, and published under its id, so it comes once.
No subscriber is closed for that, so [B1024](1024-subscribers-closed-for-nothing.md) and [B1025](1025-closing-lost-celery-tasks.md) do not come back.

| Rejected | Why |
|---|---|
| Keep only the id, and log a gap | The kill of one node would close every pattern's subscriber, which is B1025. |
| Send the text at once, or after a fixed time | After an outage of the channel's group, it would race with the report of a failed relay, whose client has been told of success and has published more. Counting answers leaves that report 3 s in which the group can be reached. |
| Have a report of a loss name its ids | A full node could not record them all. The report leaves one mark for its slot, and a late dispatch that finds the mark becomes a gap. |
| Refuse requests while too many dispatches wait | One group's outage would stop others' writes. Beyond 65,536, the oldest become one gap for each slot. |

**What failed.** Inquiries were first paced as other letters are. A round's letters come in one turn, so a busy leader answered only the first, and a backlog would have ended in gaps.

**Test.** `publishing.TestAnUnansweredRequestsMessagesArrive` and `TestAnUnansweredRequestsMessagesOutlastItsLeader`, and those in `group/mail_test.go`.

**Cost.**

- Such a request logs its messages once more, and one that only publishes is now logged too. One with no token leaves one more retry record at each channel's group. We have not measured the speed.
- A new leader cannot serve before its first commit if the rest of its log has a dispatch, as with a loan.
- Subscribers that are closed for a failed relay are closed again about 3 s later. An outage of over 30 s of only the publishing group can close some that have missed nothing.
- If a forwarder tells of success, and ends before it can relay or report, the message now comes late and may follow that client's newer ones. It used to be lost.
