# B1952: a key's history showed elements as they are stored

**Who found it.** A model that tested the archive from its manual. It was never in a release.

**How it showed.** After `HSET h buyer ann`, `tappet archive history` said `element "\xd0\x05\xa7Ubuyer" set to "ann"`. One `ZADD` gave three lines of bytes. The plan of `tappet recover --archive` did the same.

**Cause.** The log has only effects, and an element's stored name has a hash, a score or a position in it.

**Fix.** `command.Narrator` puts them into words. It tells the type from the name, since the key may have been made before the history begins. To read the type from a base instead, the walk would have had to follow every rename and handoff.

**Test.** `restores.TestAHistoryNamesElementsAsCommandsDo`.

**Cost.** None. A list's lines give no index, and a removed item is not named, since the log has neither.
