# B1300: removing a user lost the items that it was popping

**How it showed.** A model that tested the forwarder saw it once, and another repeated it. Fifteen workers popped through forwarders while their user was removed. In three rounds of five, up to five items reached nobody.

**Cause.** A forwarder closed that user's client as soon as any node denied it, with replies on their way. It also ended a wait by closing its connection, and meant to fetch the item again, which such a user cannot.

**Fix.** The client stays for 5 s more. A recalled pop only ends its output, and reads the reply to its own attempt for up to 1.5 s. Ten rounds then lost none.

**Tests.** `forward.TestARemovedUserGetsTheRepliesThatAreOnTheirWay` and `TestARecalledPopReadsTheReplyToItsOwnAttempt`.

**Cost.** A forwarder with waiting pops takes about half a second longer to stop. If the reply is also lost on its way, the removed user still gets `UNCERTAIN`.
