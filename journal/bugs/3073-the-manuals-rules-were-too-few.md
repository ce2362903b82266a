# B3073: the manual's ACL rules were too few

**How it showed.** A model that tested moving in made its users from the manual. An import from a Valkey 9 Cluster with a numbered database failed, and so did an export.

**Cause.** The manual asked for `+select` only for a single server. For an export's target it left out reading and `INFO`, which the comparison needs.

**Fix.** The manual has both lists in full. The code needs all of those rights, so it does not change. The script that found this has the old lists written into it. A copy with the new ones passes.

**Test.** `imports.TestTheManualsRulesAreEnough` makes its users from the manual's text. It uses single servers.
