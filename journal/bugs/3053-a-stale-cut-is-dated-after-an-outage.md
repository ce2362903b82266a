# B3053: a cut from early in an outage stood for its end

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** After an outage of a cell and of the place, the archive recommended a time whose state lacked sales that had been acknowledged long before.

**Cause.** All the cuts of an outage get the `Until` of its end. A cut served its own `Until` however old it was, which is harmless only if the last of them can be read.

**Fix.** No time names a cut whose `Until` is over 2 s after its `Time`, and no span has one. `Moment.IsStale` is that rule for `--at`, `status` and `history`. Such a cut can still be the latest, and is then described by its `Time`. We did not have the writer leave them out: existing archives have them, and they hold acknowledged writes that no other cut may have.

**Test.** `replay.TestACutFromEarlyInAnOutageStandsForNoTime`.

**Cost.** None.
