# B731: A move across groups takes nothing for a client that has gone

A model that tested suspected losses found this. A job was moved to the list of a worker whose connection had closed.

**Cause.** A request that had borrowed its keys ran without that check.

**Fix.** `Group.run` checks every request that has been blocked or has borrowed.

**Test.** `TestAMoveTakesNothingIfItsClientHasGoneWhileItBorrowed` fails without the fix.

**Cost.** None is known.
