# B3625: one equal write had a connection refused for hours

**Who found it.** A model that tested real clients. Release 1.2.0 has it too.

**How it showed.** A bulk load stalled for 1.3 s. Another connection then sent an `INCR` that equalled one in the middle of that load, and all its later commands were refused for as long as it stayed busy.

**Cause.** A copy is refused for as many bytes as its original had sent. The mark of a later write has none of those bytes, so no input could differ from them, and the refusal had no end in time.

**Fix.** A true copy repeats the marked writes until it has come to the last of them. So a write before that which has no mark ends the refusal. Any pause also ends it, from 3.5 s after the mark has expired. The tester's script then passed.

**What is left.** A connection whose write equals the very last marked one is still refused until then, and so are the reads that follow any equal write, up to the next write.

**Test.** `patience.TestAWriteThatEqualsOneInTheMiddleOfAStalledLoadCostsItsConnectionLittleElse`.
