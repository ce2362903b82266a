# B351: after an outage, an import takes its own copies for conflicts

It lost nothing. The audit's case P113 met it in one run of three, and `imports.TestAnImportKnowsItsOwnCopiesAfterAnOutage` is its test.

A group's time stands still while the group is down, so its keys expire later by that much. The import allows a copy to outlast its original by 5 s.
Beyond that, a second run says that the target has another value, and exits with 1, although only the expiry differs. `--replace` is meant for such keys.
A fix would let an equal value that merely expires later be given the source's expiry. But it could not tell that from a hold that a client of the target had extended.

**Fix.** So the import changes nothing. Without `--replace`, a key whose value is equal and which merely expires later counts as copied, and the import says how many there are.
That agrees with the rule that failures make a hold longer, never shorter. A copy that this run has written itself still follows a source that shortens its life.
