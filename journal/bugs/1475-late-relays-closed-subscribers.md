# B1475: late relays closed a subscriber whose messages were in order

**Who found it.** A model that tested the fix of [B1303](1303-an-overdue-message-was-overtaken.md), which caused it.

**How it showed.** Twelve clients published from scripts through one proxy, with syncs of 300 ms. The subscriber was closed 10 to 19 times in 25 s, and missed up to 85 messages of 229.

**Cause.** That fix logged a gap if a relay came after its publisher had been answered, and anything had been published on its channel since. A leader cannot tell one publisher's messages from another's, so on a busy channel every late relay did that.

**Fix.** We undid the fix of B1303.

**Test.** It has none of its own, since the undoing also removed the field by which a relay said that it was late.

**Cost.** B1303 is open again.
