# B112: a replica's successor could rest on a snapshot that was about to be discarded

**How it showed.** Found by reading, in an independent review of [B108](108-a-copy-was-refused.md), and then shown by a test of the engine. No run has shown it.

**Cause.** When a replica leaves a node, its snapshots up to its last index are discarded, once the record of its end is synced. An empty successor may be offered a snapshot before then.
That is past the old replica's index, as it lists the new one, unless the group's history has become shorter: an operator has forced a vouch, or has vouched wrongly. Then the discard took the successor's file.
The next start would find it missing, and copy the group from the others, if there were any. Or the file took the name of the old replica's own, and a crash brought that replica back on another history's state, as in [B84](84-a-snapshot-of-another-history.md).

**Fix** (`Engine.doomed`). A snapshot is refused while a discard that would take it is pending or under way, and its leader sends it again. The engine is now told when a discard has ended.

**Test.** `engine.TestASnapshotIsNotSavedWhereAnEarlierReplicasDiscardWouldTakeIt`.

**Cost.** One more event for each discard. With one history nothing is refused, and seeds are the same runs as before.

**Review.** An independent AI model moved groups on and off a node 18 times, with kills and slow renames, and lost nothing. The refusal never came about, and a forced vouch was not tried.
