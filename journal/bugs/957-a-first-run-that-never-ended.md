# B957: one group that was down kept a new ledger from reporting gaps in the others

**How it showed.** A model that tested the connectors suspected it, and a test with a stand-in store showed it. A feed that was declared after the ledger's start, and then trimmed or deleted, made no gap.

**Cause.** A first run may begin in the middle of a feed, and it lasted until one listing of the whole cluster had succeeded.

**Fix.** Each slot counts from its own first listing. The cursor names the slots that have had none.

**Test.** `changes.TestAGroupThatIsDownFromTheStartHidesNoGapInTheOthers`.

**Cost.** The cursor is longer until then. Nodes of the earlier release have no tallies, so with them the old rule holds.
