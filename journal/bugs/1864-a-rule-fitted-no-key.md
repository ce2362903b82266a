# B1864. An `--into` rule that fitted no key was ignored

**Found by:** a model that [tested the new features](../trying-limits-and-moves.md) before their release.

**How it showed.** With `--into 'bul:*=1'`, a queue stayed in database 0, and the import exited with 0.

**Cause.** Nothing checked that a rule was used.

**Fix.** Before it writes anything, a copy lists the source's keys until each rule has fitted one, and fails if a rule is left. A note at the end would come after the keys had gone to the wrong database.

**Test:** `imports.TestARuleThatFitsNoKeyIsRefused`.

**Cost.** A rule for keys that are yet to come is refused too. A rare prefix costs up to one more scan of its database's names.
