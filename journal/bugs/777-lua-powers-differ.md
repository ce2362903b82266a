# B777: rounded powers and logarithms differed from Redis's

**How it showed.** It was found by a model that tested commands and scripts. `math.ceil(10000 * 0.9^4)` gave 6562, and Valkey gives 6561.

**Cause.** Lunar uses Go's `Pow`, `Exp`, `Log` and `Log10`, which can be wrong in the last few bits.

**Fix.** Package `libm` computes them with twice the precision and rounds once, and the rewriter turns `a^b` into a call. To call the C library would need cgo. Of 50,000 random cases, these many differ from glibc:

| | `pow` | `exp` | `log` | `log10` |
|---|---|---|---|---|
| Package `math` | 35,952 | 5,421 | 2,419 | 10,003 |
| Package `libm` | 35 | 16 | 3 | 4 |

We had expected none to be left. But glibc does not always round to the nearest either: 3^34 lies exactly between two numbers, and it takes the odd one. The trigonometric functions are still Go's.

**Test.** `script.TestPowersAndLogarithmsRoundAsInC` and `libm.TestResultsAreThoseOfGlibc`.

**Cost.** A fractional power takes about 1.2 µs.
