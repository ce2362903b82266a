# B777: rounded powers, logarithms and angles differed from Redis's

**How it showed.** It was found by a model that tested commands and scripts. `math.ceil(10000 * 0.9^4)` gave 6562, and Valkey gives 6561. `math.floor(math.tan(math.pi/4))` gave 1 for 0.

**Cause.** Lunar uses Go's package `math`, which can be wrong in the last few bits, and in many more for `acos` near 1 or `sin` near π.

**Fix.** Package `libm` computes them with twice the precision and rounds once, and the rewriter turns `a^b` into a call. To call the C library would need cgo.
`log10` and the hyperbolic functions round at the same steps as glibc does.

**Why no fix can leave nothing.** Redis has no one answer: it passes these calls to whatever C library it was built with, and glibc picks its code by the processor.
We ran one C program on 50,000 random arguments between -7 and 7 (-1 and 1 for `asin` and `acos`). So many results differ from those of glibc 2.36 on a processor with FMA:

| | `pow` | `exp` | `log` | `sin` | `cos` | `tan` | `asin` | `acos` | `atan` | `atan2` | `sinh` | `cosh` | `tanh` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Package `math` | 28,813 | 6,566 | 4,266 | 11,562 | 13,688 | 16,155 | 16,281 | 15,639 | 11,900 | 13,052 | 10,980 | 6,156 | 3,523 |
| Package `libm` | 36 | 41 | 27 | 78 | 65 | 129 | 79 | 27 | 52 | 98 | 4,549 | 39 | 933 |
| The same glibc, told that there is no FMA | 45 | 42 | 3 | 36 | 32 | 0 | 19 | 10 | 17 | 34 | 27 | 31 | 6 |
| musl, which Alpine's images use | 45 | 42 | 3 | 1,503 | 1,547 | 1,884 | 3,017 | 3,872 | 3,365 | 7,179 | 36 | 305 | 2,809 |

So one binary gives `sin(0.259)` as 0.2561140335348203 or as 0.2561140335348204, and `GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4` switches between them. No answer equals both.
What is left is glibc's own rounding: 3^34 lies exactly between two numbers, and it takes the odd one. Only `sinh` is further from glibc than the other builds are by much, most likely because both libraries share an `expm1` that does not round to the nearest.
To follow that we would have to copy it. [The manual](../../docs/scripts.md#other-differences-from-redis) lists the difference.

**Tests.** `script.TestPowersAndLogarithmsRoundAsInC`, `script.TestAnglesRoundAsInC` and `libm.TestResultsAreThoseOfGlibc`.

**Cost.** A fractional power takes about 1.2 µs, and an angle a few, where Go's took a few hundredths.
