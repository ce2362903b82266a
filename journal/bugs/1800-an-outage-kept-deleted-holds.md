# B1800. After an outage of the target, even `--replace` kept the copies of deleted holds

**Found by:** a model that [tested the new features](../trying-limits-and-moves.md) before their release.

**How it showed.** The target lost its majority for 5 s while an import followed a busy source. From then on, a key with an expiry that the source deleted stayed in the target, and was listed as changed there. Only `--prune` helped, which a target with keys of its own cannot use.

**Cause.** The target's time stands still in an outage, so its copies expire later than the import has noted. Beyond 5 s, the import takes that for another client's write.

**Fix.** With `--replace`, the import also deletes a copy that has the value that it wrote, and only expires later. Without that flag the key is still listed, since a client may have extended a hold.

**Test:** `imports.TestReplaceAlsoDeletesACopyThatOnlyExpiresLater`.

**Cost.** With `--replace`, a hold that a client has extended in the target goes when the source deletes it.
