# B1831: writes that were yet to be taken ran beside their copies

**Who found it.** The simulator, once its clients sent pipelines in pieces and were excused nothing.

**How it showed.** A client left a stalled connection open, and resent only its unanswered writes. The forwarder had had no room to take the last of those. They ran on the new connection, and on the old one after the stall.
A whole copy did the same if it paused behind the requests that had been taken, or if a shorter equal volley had used the mark up.

**Cause.** The mark of a single write stood for nothing behind it, and any copy ended at its first pause beyond the requests that had been taken.

**Fix.** If the marked connection may still take more, its marks stand for all the bytes that had come behind their writes.

**Cost.** If it had unread input too, the end of the copy is known only by a pause of 0.25 s. So calls that follow the copy at once, on its connection, can get `UNCERTAIN` for up to 3.5 s.

**Tests.** `patience.TestACopyIsRefusedAsFarAsItsOriginalMayStillBeTaken`, and the seeded runs.
