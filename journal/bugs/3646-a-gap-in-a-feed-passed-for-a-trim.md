# B3646: `bench backend --readers` said valid when a feed lost entries

**Who found it.** A model that tested the operator's tools, with a relay that made readers skip 36 of about 330 entries.

**Cause.** Any jump in the ids was counted as a trim, with no proof.

**Fix.** A feed of the benchmark holds about a thousand changes. So a jump is a trim only if at least 256 later changes had been sent when the reader got that entry. Otherwise the verdict is invalid. The tester's script now passes.

**What is left.** A store that loses entries only while a reader is over 256 changes behind is still believed. To ask for the feed's first id would settle that, but it moves on while the question travels.

**Test.** `backend.TestAReaderMayMissEntriesOnlyOfAFeedThatIsFull`.
