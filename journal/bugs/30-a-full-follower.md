# B30: in a cell of nine a node held five times its limit, and retry records kept their memory for minutes

**How it showed.** A writer filled one node's groups in turn, each through a leader that still had room. Separately, 25 s of 100,000 tokens a second took memory for over three minutes.

**Cause.** Only a leader's own memory could refuse a write, and a follower must store what is committed. And once writes stopped, lapsed records were swept at 8 pages an entry, however many there were. So were expired keys.

**Fix.** Each node tells its peers the sizes of the groups that they lack (`engine/memory.go`). From those, its own replicas and the map, it adds up what each neighbour has to hold,
and answers `OOM` in the groups of one that is an eighth over its limit. Asking the follower would not do: one that is down says nothing, and must take it all in later.
Sweeping also goes by the size of the table, a tenth of it in a second. What is swept had expired already, and no answer depends on how far that has got, so a token runs once as before.

**Tests.** `sim.TestALeaderRefusesForAFollowerThatIsFull`, `memory.TestUnevenWritesTakeNoNodeFarPastItsLimit` (a node now ends at 1.1 times its limit), `group.TestRecordsGiveTheirMemoryBackWithinAboutAMinute`.

**Cost.** Uneven data meets `OOM` sooner. Peer protocol 9: ten times a second the limit and up to 40 sizes; a longer list goes less often, and a cell of five has none.
One entry may sweep up to 512 pages more.

**What it does not cover.** A node with a lower limit than its leaders' is held to theirs, as before. Removing nodes moves data whether or not it fits.
In a cell with so few groups that two have only one node in common, and no other group joins them, neither learns the other's size while that node is down.
`sim.TestLeadersThatNeverMeetRefuseForANodeThatIsDown` shows the last, and is marked.

**Review.** An independent review found a false `OOM` that lasted. A leader did not tell of a group that deletes had made small, so the word of a follower that had missed them stood for as long as
it stayed behind. Leaders now tell of any size (`sim.TestAFollowerThatIsBehindCausesNoOOM`). A member that is down is charged what its groups hold now, so deletes and expiry free it as they do any other.
