# B20: a counterexample was misquoted, not minimal, or falsely explained

Found by an independent review of `8d8a9ea`.

| How it showed | Cause | Fix | Test in `check` |
|---|---|---|---|
| A core quoted operations on an innocent key | The original of a record was found by its line and its call, which a Jepsen array on one line repeats | It must also say, of each key, just what the record does | `TestTheQuotedCoreIsTheOneThatWasProved` |
| A stream's core said that it was minimal, and was not | A key remembers only its own part of a read. The core was minimal with that part, but the whole read was quoted | The core is shrunk and confirmed again, with its operations as they will be quoted | `TestACoreOfAStreamIsMinimalAsItIsQuoted` |
| A count that an increment had left was called a phantom | The explanation took only numbers of 62 bits for numbers, to keep its sums from overflowing | Whether an increment can leave a value needs no sum, so any of 64 bits will do | `TestALargeCountThatAnIncrementLeftIsNoPhantom` |

**Cost.** A stream's counterexample may be shrunk twice.

**Review.** An independent review read the matching of quotes and the second shrinking, and found each case of the reproduction in a test at least as strict. It found nothing wrong.
