# B1130: `upgrade finish` lost messages, and closed subscribers

**How it showed.** Found by a model that tested upgrades. Around the finish, 3 or 4 messages of confirmed transactions never came, and up to 6 of 50 subscribers were closed.

**Cause.** Nodes learn of level 11 at different times. A leader that had it asked for a `RELAY`, which the channel's leader refused with a final error. It refused the report of the loss too.

**Fix.** That leader answers `TRYAGAIN`, so both are sent again. Running them would let any client have it log what an older build cannot read.

**Test.** `group.TestARelayIsToBeSentAgainIfItsLeaderHasYetToLearnOfTheLevel`.

**Cost.** Such a transaction's reply waits until the map has spread.
