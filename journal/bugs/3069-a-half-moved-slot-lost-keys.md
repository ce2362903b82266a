# B3069: an import missed the keys of a slot that was half moved

A model that tested Tappet against other programs interrupted a resharding of a Valkey Cluster towards a new master. The import missed 100 keys of 1,200, and called the copy verified.

**Cause.** It takes its masters from `CLUSTER SLOTS`, which leaves out one that has no slot yet. Only `--follow` looked for open slots.

**Fix.** Every survey of a cluster looks for them, so a dry run and an export's target do too. We did not try to copy from both ends of the slot, since its keys may still be moving.

**Cost.** The user at a Redis Cluster needs `+cluster|nodes`, which only `--follow` needed before.

**Test.** `imports.TestASourceWithASlotThatIsHalfMovedIsRefused`.
