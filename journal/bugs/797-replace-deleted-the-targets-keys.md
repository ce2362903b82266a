# B797: `import --replace` deleted the target's own keys

**How it showed.** Found by a model that tested the importer. Holds expired at the source during an import, and 106 of the sales that the target had on those seats were deleted.

**Cause.** A key that had gone between `SCAN` and its read went through the test for overwriting, which `--replace` passes.

**Fix.** `verify` only writes. A key that the source lacks is left to the sweep, whose `remove` is the one place that deletes: with `--prune`, or under a watch if the value is the one that this import wrote.

**Test.** `imports.TestOnlyPruneDeletesTheTargetsOwnKey`.

**Cost.** None.
