# B1341: Lua's errors named the rewriter's temporaries, and long chains of powers did not compile

**Fixed.**

**How it showed.** A model that compared scripts with Valkey found both. In a script that uses `setmetatable`, `t.seats[1] = 1` failed with `attempt to index local '__guardt0'`, where Redis says `field 'seats'`.
And 150 chained powers needed "more than 250 registers".

**Cause.** Such an assignment is spelt out with temporaries, so that a `__mode` can be checked. Each power became a call inside the one before it, which takes two registers where Lua takes one.

**Fix.** If such a temporary is nil or false, a helper fails with the name that the script gave it. A chain of powers is one call.

**Tests.** `script.TestAFailedAssignmentNamesWhatTheScriptDoes` and `TestALongChainOfPowersCompiles`.

**Review.** At first every table passed through the helper. A model that tested the fix found those assignments twice as slow, so that 400,000 ran out of time. `rewrite.TestASoundAssignmentCallsNoHelper` covers that.

**Cost.** In rare forms the words still differ from Redis's. `t["a"][1] = 1` names the field `'?'`, and a number or a string in place of the table gets no name.
