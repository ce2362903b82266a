# B1652: RESET drops the messages that are on their way

This bug is open. A model that tested the fix of [B1600](1600-unsubscribing-dropped-messages.md) found it. Release 1.0 has it too.

**How it shows.** With no fault, a subscriber at the proxy sends `RESET` just after a message was acknowledged. In 810 tries of 3,000 it never got the message. Valkey lost none, and nor does a subscriber that unsubscribes first.

**Cause.** `RESET` ends the subscriptions at once, without waiting for their leaders.

**Why it is open.** No fix has been tried. `RESET` would have to run alone on its connection, and put off its logout and its change of protocol until the leaders have answered.

**Test.** `open.TestResetDropsMessages`, marked as expected to fail.
