# B63: nodes that rested together changed their minds at every tick

Found by an independent review of B35's fix.

**How it showed.** Five leaders resigned at once. Each node then said 1,226 times in 30 s that it avoided leading, or was fit again, and logged it. The order of standing in elections goes by that word.

**Cause.** Only a minority may rest: those whose rests end last. A report is a little old when it is read, so each took the others' rests for longer, and reported none. On hearing that, all rested again.

**Fix.** A node that has once seen enough longer rests goes without this one.

**Test.** `sim.TestNodesThatRestTogetherDoNotKeepChangingTheirMinds`.

**Cost.** If three or more begin at one moment, none may rest. B40's `TestThreeSoundNodesServeAfterLargeEntries` passed with this fix alone, but on only two seeds of eight.

**Review.** An independent review found no fault. A rest is waived only while that one lasts: the next group that the node loses begins another.
In a cell of three or four, two that begin at one moment are enough for neither to rest.
