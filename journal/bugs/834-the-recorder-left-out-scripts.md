# B834: the Go client's recorder left out scripts, and said nothing

**How it showed.** Found by a model that tested the checker, bench and torture. `HoldBest` and `Confirm` got a healthy cluster called invalid.

**Cause.** The format has no place for a script, a transaction or `Send`, yet the history was closed as complete.

**Fix.** `Recorder.LeaveOut` makes `Ops` and `Close` fail, and stops the watermarks, so the file is inconclusive from there on. `HoldBest` is not recorded as the write that it made: after an unknown outcome nobody knows which seats those were.

**Test.** `clients.TestAHistoryThatLacksAScriptNeitherPassesNorBlamesTheStore`.

**Cost.** A test that runs scripts on other keys needs a second client, with no Recorder.
