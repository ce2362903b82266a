# B782: a reader could make an empty node answer OOM

**How it showed.** It was found by a model that tested the guards. After 64 `SCRIPT LOAD`s, or 160 connections that had subscribed and unsubscribed, an empty node refused every write.

**Cause.** The cache took compiled code to be eight times its source, and it can be 67 times. And a Go map keeps its room when its entries are deleted, while the account counted only the entries.

**Fix.** A script is weighed once it is compiled, and the cache, open transactions and sandboxes go by that weight. The maps of topics and of their connections are copied once they have lost more entries than they hold.

**Test.** `front.TestTheCacheKeepsToItsSizeWhateverTheScriptsCompileTo` and `audience.TestEndedSubscriptionsKeepNoMemory`.

**Cost.** Compiling makes one empty Lua state more.
