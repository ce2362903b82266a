# B759: A feed that has lost its stream begins another

A model that tested suspected losses found this. After a recovery during a restore, every leader panicked in turn.

**Cause.** The writer of a feed took its stream for granted.

**Fix.** It makes the stream, in a new era, so readers learn that they have missed entries.

**Test.** `TestAFeedThatHasLostItsStreamBeginsAnother` fails without the fix.

**Cost.** None is known.
