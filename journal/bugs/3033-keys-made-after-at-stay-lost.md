# B3033: undoing a deploy left out the keys that were made after `--at`

**Who found it.** A model that tested the archive, restores and salvage on real processes. A failure of `TestABadDeployIsUndone` had pointed at it.

**How it showed.** Seven tickets were sold after `--at` and deleted by the deploy. They were neither put back nor counted. A seat that was held at `--at` and sold afterwards got its hold back. The command exited 0.

**Cause.** It went through the keys of the first cut, and only asked the log when each had last changed.

**Fix.** Every key that changed in the window is now accounted for.

| At `--at` | In the window | What happens |
|---|---|---|
| Present | Deleted or overwritten | It comes back as it was, as before. |
| Present | Written, and then deleted | It comes back as it was at `--at`, and is listed. The command exits 3. |
| Absent, or a hold that has expired since | Written, and then deleted | It comes back with its last value, and is listed. |
| The same | The same, but that value cannot be told | It is listed. The command exits 3. |
| Either | Anything else that is not put back | It is listed with the reason. |

No cut need have the last value, since a key can come and go between two. So a second walk replays the effects of just those keys into an empty state. A collection that lost elements is not rebuilt, since a deploy that empties a list pops it down to its last item first.

**Other ways.** Giving every deleted key its last value would suit the seat that was sold. But an operator who has deleted a deploy's garbage by hand would get that garbage back in every key, where the manual promises the state of `--at`. Nothing in the log tells the two apart, so we keep the promise and list the key. Only listing the new keys, and putting none back, would have left each ticket to be restored by hand with a time of its own.

**The test was wrong too.** `TestABadDeployIsUndone` restored to 300 ms before the time that the history gave. Cuts are 250 ms apart, so that went back two of them, and on a quick machine to before its own sales. It now restores to the cut that it waited for before the deploy. It also requires that the history's time lies between its two times, and that this time has the ticket, which it did not check before.

**Tests.** That one, and `replay.TestEveryKeyThatChangedInTheWindowIsPutBackOrListed`.

**Cost.** The window is read twice if it has such keys. A key that a program made and deleted on purpose between the two times now comes back, as a refund between them always has. The output has a line for each such key.
