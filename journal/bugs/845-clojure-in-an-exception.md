# B845: a `history.edn` was refused for what was inside an exception

**How it showed.** Found by a model that tested the checker, bench and torture. An `#object`, a ratio or a pattern in a field that bears on nothing made the checker exit 2.

**Cause.** Jepsen writes with Clojure's printer, and every field had to be strict EDN.

**Fix.** An event ends where its brackets do. If it is not EDN, its fields are read one by one, and those that bear on no verdict are kept as text. A client's `:value` must still be EDN.

**Test.** `check.TestClojuresOwnFormsAreRefusedOnlyWhereTheyMatter`. Jepsen itself was not run.

**Cost.** None.
