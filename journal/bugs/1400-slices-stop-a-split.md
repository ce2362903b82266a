# B1400: requests that ran in slices kept their group from giving slots away

**Fixed.** No release had it.

**How it showed.** A model that tested the fix of [B1113](1113-slices-made-holds-late.md) found it. While one worker kept moving 12,000 jobs with a script, `tappet split` made no progress for 30 s. It ended 3 s after the worker did.

**Cause.** That fix has reads run against the leader's draft for a while after slices. The steps by which a giver exports its slots are reads too, but they need the committed state. They answered that the copy was lost, so it began anew each time.

**Fix.** Those steps read the committed state, as commands about the whole group already did. No other command needs it.

**Test.** `group.TestAHandoffGoesOnJustAfterSlices`.

**Cost.** None.
