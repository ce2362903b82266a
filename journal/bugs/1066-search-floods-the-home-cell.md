# B1066: a large letter to a cell that was down flooded its sender's cell

**Who found it.** A model that tried to break the fix of B735, which caused it. No release has it.

**How it showed.** A lender's cell died before it had acknowledged a Return of 1 MB. The home's cell then sent 11 MB/s, which filled links of 100 Mbit/s and moved its leader. No request failed.

**Cause.** A leader searches for a way to a silent group by writing to every member of both groups. The pause after a search counted the letter's bytes once, and not for each copy.

**Fix.** It counts every copy. Small letters have a pause of their own, so that they do not wait for seconds behind a large one.

**Test.** `engine.TestALargeLetterSearchesSeldomAndHoldsUpNoSmallOne` fails with the old pause. The finder's script now shows 2.1 MB/s, and 3.0 MB/s for a Return of 3 MB. With 0d1a02ad, which never searches, the finder saw 0.2 MB/s.

**Cost.** If only a large letter is searching, a way round a partial split is found later: up to 2.5 s for each MB, between groups of five.
