# B706: a pipeline was reordered around a script that the forwarder lacked

**How it showed.** Two models sent `EVALSHA` through a second proxy. Most of the `SET`s behind it were overwritten by it.

**Cause.** `MayRoam` took an unknown script for one that keeps to its declared keys, while the leader had the text and ran it.

**Fix.** A forwarder answers `NOSCRIPT` itself, so the client sends the text. In a transaction or under a token, an unknown script counts as roaming. To do only the latter would have left such a proxy running scripts one at a time for good.

**Test.** `forward.TestAScriptThatOnlyTheLeaderHasIsNotRun`.

**Cost.** A script must be loaded at each forwarder, as clients do after `NOSCRIPT`.
