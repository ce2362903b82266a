# B1340: a read of thousands of streams was cut short although it fitted

**Fixed.** No release had it.

**How it showed.** A model that tested the fix of [B962](962-one-backlog-hides-other-streams.md) saw `XREAD` of 33,000 streams return 1 of the 100 new entries of one. Release 1.0 returns all of them.
With 6,000 streams of ten new entries each, it returned one of each. A reader that went on from the last id missed nothing, but one that reads only once did.

**Cause.** A read with no `COUNT` returns what fits in the limit on work. It estimated the search of each stream at twice its cost, and a stream's first entry at over ten times. So no room seemed to be left.

**Fix.** `XREAD` searches every stream before it takes any entry, so it now subtracts what the searches really cost.
`XREADGROUP` still estimates, because it changes each stream as it goes. Its group keeps its place, so the next read gets the rest.

**Test.** `command.TestAReadOfThousandsOfStreamsThatFitsIsNotCut`.

**Cost.** None.
