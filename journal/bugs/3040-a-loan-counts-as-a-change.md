# B3040: a key that was only borrowed counted as changed

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** A transaction across groups read tickets that had expiries. `restore --changed-until` then took them for changed later, and left a deploy's garbage in them.

**Cause.** A loan logs one effect that takes a key's expiry away, and another that gives it back. The walk took every effect for a client's.

**Fix.** The walk follows the loans and the expiries of the keys that it wants. The loan's record says which expiries it lifted, so a `PERSIST` just before it still counts. Marking such effects in the log would have needed a new format level, and would not have helped existing archives. The same reading showed that the keys which hold a large reply for an instant were taken for changes too.

**Test.** `replay.TestALoanThatOnlyReadsIsNoChange`.

**Cost.** The walk keeps the expiry of each matching key that has one.
