# B916: a pop across groups forgot a large item

**Who found it.** A model that tested the fixes of scripts and of the proxy. It is lost data, and a remainder of B703.

**How it showed.** A client sent `ONCE a token LMPOP 2 a b LEFT`, lost its connection, and resent it. The item of 6 kB had left `b`, which is in another group, and the resend got `UNCERTAIN`.

**Cause.** A long reply is kept only if its write removes data. `Draft.Removes` looked at the draft's effects, but those on borrowed keys had by then been moved to their Returns.

**Fix.** `TakeBorrowed` notes whether it has taken a removal, and `Removes` counts that.

**Test.** `group.TestATokenRemembersAnItemThatWasPoppedInAnotherGroup`.

**Cost.** Such an item is logged once more, at the home.
