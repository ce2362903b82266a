# B108: a snapshot that was sent again was refused while the first was slow to save

**How it showed.** Found by fresh seeds. At `ed50dd1`, 7200014652, 7200017973 and 7200038408 missed the 5 s with syncs of 500 ms. A majority needed a snapshot, and one leader after another sent it every 100 ms.

**Cause.** [B84](84-a-snapshot-of-another-history.md)'s fix refused any snapshot while one of its index was being saved. In the simulator a save takes up to ten syncs, and a sender gives up after about a second.
Its next copy had been saved beside the first, and the quickest counted. Now the group waited for the first, up to 5 s. A real disk that is evenly slow would save the copy no sooner; one on which a single write is stuck may.

**Fix** (`Engine.Offer`). A copy of the same lineage, term and index holds the same state, so it is saved beside the first, as at `58d8208`. Any other of that index is still refused, and the group takes no checkpoint, until the last copy has ended.

**Test.** `engine.TestOnlyASnapshotThatIsNeededIsSavedAndNothingElseUnderItsName`. It had required that a copy be refused, and now requires that of another history's, beside the first and beside the copy.
The three seeds pass at `ed50dd1` with this fix alone. 7200013960 passes with [B107](107-late-frames.md)'s too, but was not traced, and may only have been drawn again.

**Cost.** A slow disk may be given one snapshot more than once, as before B84.

**Review.** An independent AI model ran 52 rounds on real processes, with stuck and failing renames, and kills. Twenty saved one name twice, and no snapshot was lost. It found that the changed test no longer told lineages apart, and mended that.
