# B94: `tappet check --follow` passed `--memory` on a stream of many keys

**How it showed.** Found by an independent check of the promises (P68). Before it gave up, the checker took 255 MiB of an allowed 200, and 955 of 900. No verdict was wrong.

**Cause.** Its estimate ([B53](53-checker-limits.md)) counts keys and undecided operations, but not the program, nor the batch that it is checking.

**Fix.** The command sets 80 MiB aside for those. The same streams now peak at 159 and 828 MiB. `bench` and `torture` give their checker that much more, so it holds as many seats as before.

**Test.** `tools.TestAStreamOfManyKeysKeepsToItsMemory`.

**Cost.** A given limit holds some 400,000 fewer keys. Under 160 MiB only half is set aside, and the limit may be passed. For a file, `--memory` is still only what is planned for: 1.5M keys took 413 MiB of a planned 200.

**Review.** An independent AI model ran six streams, which all kept to their limits.
