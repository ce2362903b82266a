# B1451: a slow reader had the replies of its host's healthy connections refused

**Fixed.** No release had it.

**How it showed.** A model that tested the fix of [B104](104-the-pool-of-replies.md) found it. While slow readers that had written held over half of the pool of replies, another connection of one of their hosts got `TRYAGAIN` for every `GET` of 5 KB.

**Cause.** That fix kept a slow reader's whole client out of the second half of the pool, even if nothing had been closed. The rule is only there to stop a closed reader from coming back for as much.

**Fix.** It now holds only for the connections that a client opens after it has lost one, and only above 64 KiB.

**Test.** `front.TestASlowReaderCostsItsHostsOtherConnectionsNothing`.

**Cost.** A slow reader can take the pool again through connections that it had opened before, until each of those is closed too.
