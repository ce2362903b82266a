# B795: Lua refused what Redis runs

**How it showed.** It was found by a model that tested commands and scripts. `s:find(':', nil, true)`, arithmetic on the score `inf`, and `[[` inside a block comment all failed.

**Cause.** Lunar's string functions test only whether an argument is present, it does not read infinities, and its lexer keeps a check that Redis leaves out.

**Fix.** The string functions' wrappers put in the defaults. Strings have arithmetic metamethods that read what C's `strtod` does, and so do the `math` functions, `string.format`, `tonumber` and the bounds of a `for`. The rewriter raises the level of long brackets that hold `[[`.

**Test.** `script.TestNilStandsForAnOptionalArgument`, `TestAnInfiniteScoreIsANumber` and `TestLongBracketsMayHoldOpeningOnes`.

**Cost.** `string.sub`, `string.byte` and the `math` functions take one more call. An error in arithmetic with a string no longer names the variable.
