# B1005: a `GETEX` with an unchanged expiry broke no watch

**How it showed.** A model that compared commands with Valkey's found it. Two rival transactions each gave a watched key the expiry that it had, and both committed.

**Cause.** As in [B724](724-unchanged-field.md), watches go by effects, and this write had none unless its key was borrowed.

**Fix.** `GETEX` always writes an expiry that it is given. As in Valkey, `PERSIST` does nothing to a key that has none.

**Test.** `group.TestAWriteThatLeavesAKeyAsItWasBreaksAWatch`.

**Cost.** Such a write is logged.
