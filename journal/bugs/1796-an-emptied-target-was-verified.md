# B1796. An import called its keys verified after the target had been emptied

**Found by:** a model that [tested the new features](../trying-limits-and-moves.md) before their release.

**How it showed.** While an import followed its source, somebody sent `FLUSHALL` to the target. The import ended with `20 keys are verified to be equal` and the status 0, and the target had none.

**Cause.** A follower looks at a copy again only when the source names its key. The manual said that any change in the target is listed.

**Fix.** The follower keeps the names of up to 16 copies in each database. It asks for them every 2 s and before it finishes, and compares all keys again if one has gone before its expiry. The lost keys are then listed, or copied again with `--replace`.
To compare all keys at the end would bring back the stop that grows with the data. `DBSIZE` would be hidden by the target's own keys, and confused by expiries. Neither was built.

**Test:** `imports.TestAFollowerNoticesThatItsTargetWasEmptied`.

**Cost.** The finish takes one more round trip. A change to a single copy was still not seen, which is [B1861](1861-a-changed-copy-was-verified.md).
