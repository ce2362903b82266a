# B3092: scripts lacked some names that Valkey has

**How it showed.** A model that tested scripts showed it on release 1.2.0. `redis.debug`, `redis.breakpoint`, `gcinfo` and `string.dump` were missing, and `rawget(_G, name)` found nothing. The manual listed none of these.

**Cause.** The functions were never written. `_G` is an empty table whose metatable finds the globals, which `rawget` passes by.

**Fix.** The first two do what they do in Valkey outside its debugger, which is nothing. `gcinfo` gives the run's own count of its memory, and `rawget` looks through `_G`.

**Still open.** `string.dump` is missing, and the manual now lists it beside `loadstring`. Its result is the bytecode of another interpreter, which no script could load, here or in Valkey. The script that found this passes over a difference that the manual lists.

**Test.** `script.TestAScriptFindsWhatIsLeftOfADebuggerAndCanAskForAGlobal`. `TestAFunctionCanBeDumped` is marked.
