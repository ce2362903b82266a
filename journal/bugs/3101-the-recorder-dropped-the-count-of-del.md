# B3101: the recorder left out what `Del` answered

**How it showed.** A model that tested the programs that give verdicts found it. An acknowledged `Set`, followed by a `Del` that found no key, was called valid.

**Cause.** The client's recorder kept the results only of `Get` and `Incr`.

**Fix.** A history has no count, but it has conditions. A `Del` that found all its keys is recorded as one that needed them to be present. One that found none is recorded as refused, or for several keys as one that needed them to be absent.
The format does not change.

**What is left.** A count in between is still not checked, since no condition says "one of these two". Nor is `TimeToLive`. check/README.md now says so.

**Test.** `dispatch.TestTheCountOfADelIsRecorded`.
