# B1341: Lua's errors named the rewriter's temporaries, and long chains of powers did not compile

**Fixed.**

**How it showed.** A model that compared scripts with Valkey found both. In a script that uses `setmetatable`, `t.seats[1] = 1` failed with `attempt to index local '__guardt0'`, where Redis says `field 'seats'`.
And 150 chained powers needed "more than 250 registers".

**Cause.** Such an assignment is spelt out with temporaries, so that a `__mode` can be checked. Each power became a call inside the one before it, which takes two registers where Lua takes one.

**Fix.** A table in a temporary passes through a helper, which fails with the name that the script gave it. A chain of powers is one call.

**Tests.** `script.TestAFailedAssignmentNamesWhatTheScriptDoes` and `TestALongChainOfPowersCompiles`.

**Cost.** Such a script makes one more call for each of those assignments. In rare forms the words still differ: `t["a"][1] = 1` names the field `'?'`.
