# B3605: a write that came in a forwarder's hiccup ran twice

**Who found it.** Two models, which tested the cluster's limits and its promises. The second numbered it B3667. Release 1.2.0 has it too.

**How it showed.** The proxy stood still for 0.3 to 0.7 s as a write came, and the write then waited for its group. Its client closed after 1 s and resent. All 40 of 40 ran twice.

**Cause.** The loop knew of the gap, but used one of under 0.85 s only for a deadline. So at the close the write seemed too young to have timed out, and left no mark.

**Fix.** A write is dated from the start of any gap in which it may have come. The kernel's age of the last input would be exact, but TLS's farewell resets it. Both testers' scripts now pass.

**Cost.** After a hiccup, a write can seem up to 0.85 s older than it is. So its marks come sooner, and a client that has closed only its own half can get `NOTDONE`.

**Test.** `front.TestAWriteIsDatedFromBeforeAShortHiccup`.
