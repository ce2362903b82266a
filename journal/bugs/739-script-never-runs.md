# B739: two kinds of script with undeclared keys could never run

**Who found it.** A model that tested requests across groups, on real processes of 0d1a02ad.

**How it showed.** A script of 55 ms that used an undeclared key in another slot of its own group always got `TRYAGAIN`.
A script with `local key = KEYS[1]`, and also a loop variable or a parameter named `key`, always got "ERR Script attempted to access keys that do not hash to the same slot".

**Cause.** The first was run again in the same turn, which refuses work once it has taken 50 ms. The second was judged by its text to keep to its keys, since `namesOfKeys` saw only plain assignments.

**Fix.** If the turn is used up, the script rests until the next tick, and then starts with the keys that it has found.
`namesOfKeys` strikes out the names of loops, of parameters and of assignments to several variables, and reads an expression that goes on in the next line.

**Tests.** `group.TestASlowScriptRunsWithAnUndeclaredKeyOfItsOwnGroup`, `script.TestOnlyAPlainScriptIsTakenToKeepToItsKeys`.

**Cost.** A few more scripts count as using any slot, and so run alone on their connections.
