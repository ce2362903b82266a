# B776: a script's reply depended on earlier scripts

**How it showed.** It was found by a model that tested commands and scripts. `ARGV[2] = nil return {unpack(ARGV, 3)}` changed its answer once another client had run a script with more arguments.

**Cause.** `KEYS` and `ARGV` were emptied and used again, but a table keeps its size and its dead keys.

**Fix.** The shared tables go only to a script that merely indexes them, takes their length, unpacks them or loops over them (`passesListsOn`). Any other script gets copies. Nothing can then soil the shared ones, so the checks for that are gone. To copy for every script would be simpler, but those tables were most of a short script's garbage.

**Test.** `script.TestArgumentsShowNothingOfEarlierScripts`.

**Cost.** A script that passes `KEYS` or `ARGV` to a function makes two more tables in each run.
