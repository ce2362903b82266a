# A Lua engine of our own

**The problem.** Every real booking backend writes by script, and in a rush all of them go to one leader. A call cost 1.2 to 2.2 times what Valkey's does, and loops 4 to 13 times.
The targets are 1.25 and 3. [scripts.md](scripts.md) shows that a cheaper bridge to Lunar was spent: the cost lay in Lunar's own calls, and in the polls that we had to rewrite into every script.

**The result.** Packages `syntax`, `lua` and `lib` replace Lunar, the rewriter and the watchdog. These are µs for a call, from `BenchmarkShortScripts` in `internal/lab/e2e/scripts`.
They are medians of three alternating runs, on three cores of a busy machine. The ratio is to Valkey 9.1 in the same run, with its range. Commands are included, and the log and the network are not.

| | Lunar | Ours, as first built | Valkey | Ratio |
|---|--:|--:|--:|--:|
| `empty` | 1.4 | 0.78 | 1.06 | 0.71 (0.62–0.81) |
| `hold-wins` | 21.8 | 11 | 19.2 | 0.55 (0.49–0.61) |
| `hold-loses` | 7.11 | 3.77 | 5.93 | 0.60 (0.56–0.66) |
| `confirm` | 7.55 | 5.18 | 6.88 | 0.67 (0.59–0.81) |
| `release` | 13.9 | 10.5 | 10.1 | 1.01 (0.86–1.14) |
| `unlock` | 2.97 | 2.15 | 2.72 | 0.74 (0.53–1.03) |
| `limiter` | 13.2 | 6.77 | 7.73 | 0.96 (0.91–1.00) |
| `bullmq-add` | 42.1 | 19.6 | 23.1 | 0.89 (0.83–1.00) |
| `loop` | 118 | 5.77 | 7.82 | 0.91 (0.74–1.24) |
| `calls` | 616 | 40.2 | 65.5 | 0.65 (0.59–0.78) |
| `sieve` | 500 | 130 | 60.2 | 2.35 (1.98–2.54) |
| `seats` | 757 | 72.9 | 88.4 | 0.88 (0.75–0.89) |
| `records` | 938 | 250 | 279 | 0.83 (0.83–1.06) |
| `strings` | 461 | 32.7 | 51.2 | 0.69 (0.62–0.77) |
| `patterns` | 324 | 46.8 | 65.2 | 0.86 (0.56–0.91) |
| `cjson` | 290 | 17.6 | 37.5 | 0.56 (0.52–0.70) |
| `cmsgpack` | 285 | 21.6 | 44 | 0.53 (0.30–0.78) |

## The design

| Choice | Why | What else we weighed |
|---|---|---|
| A register machine | All that a script holds is on one stack, so its memory can be added up exactly. Coroutines and tail calls need no goroutine. Operands are read when C reads them, which several bugs of the rewriter were about. | Go closures, which the earlier page proposed, would keep temporary values on Go's stack, where no limit can see them, and would need a goroutine for each coroutine. |
| A value is a pointer and 64 bits | A number allocates nothing, and Go's collector still sees every object. | An interface allocates for each number. NaN boxing hides pointers from Go. |
| Our own parser | It has Valkey's messages and line numbers, and tells the compiler which variables are captured or assigned. | gopher-lua's parser words its errors differently, and we would have had to walk its tree again. |
| Globals are looked up by the compiler | They are read-only. A local that only ever holds a constant is then one too, and so is a function that uses no other locals. BullMQ's local functions take no code until they are called. | Making closures lazily needs a test at each use. |
| A closure copies the variables that never change, and shares a cell for the others | The stack can move, and nothing has to be closed. | C's open upvalues. |
| The first objects of a run come from a pool, which is emptied as a whole | A short script gives Go's collector nothing to do. | Go's heap for everything. |
| Tables keep other keys in the order of insertion | No order depends on a hash or an address, so the seed can be random, and no script can choose keys that collide. | To copy Valkey's order would need its unseeded hash. No script may rely on it, since Lua leaves it open. |
| Two tiers: `sprint` has the common cases and calls nothing, and `step` has the rest | Go has no registers that a callee saves, so a call in the loop would make it store its variables at every instruction. | One tier was not measured. Go still stores four of them, so this may gain less than we thought. |

**Time.** All work uses fuel, and the clock is read after 20,000 units, which is about 0.1 ms. A loop pays for its length, and a function pays as it begins and again as it ends, since a deep recursion can do all its work on the way back.
Long strings pay by their length, and the pattern matcher pays for each step, so no timer is needed. A stall still counts for at most 15 ms.

**Memory.** The machine counts what it allocates. Only when that could pass 16 MiB does it walk the live data, which also clears weak tables.
Two things could have hidden memory from that walk. A part of a string would keep the whole alive, so parts are copied. Garbage in the pool would keep what it refers to alive, so the walk clears it.

## Closures against registers

We chose registers for the reasons above, and measured closures afterwards. Commit `b8182d34` has the trial, and `583fc85c` removes it. It shares the values, the tables and the fuel, and covers only what these three scripts need.
It is that design's best case, since it keeps no line numbers, has one result for each function, and does not count its temporary values. Times are medians of five alternating runs, with the range.

| | Registers, µs | Closures, µs | Registers, thousands of instructions | Closures |
|---|--:|--:|--:|--:|
| A sum of 1,000 | 6.4 (6.1–9.1) | 6.2 (6.0–7.2) | 121 | 117 |
| `fib(15)` | 33 (30–51) | 35 (29–43) | 671 | 430 |
| Filling and reading a list | 14 (13–21) | 16 (14–23) | 268 | 273 |

So the gain over Lunar came from the values and the built-in limits, which both designs have. Closures take a third fewer instructions for a call, but no less time.

## The slowest corners

We then wrote 28 more small scripts, each for one feature, and ran each once beside Valkey. Six were over three times slower. Each change below concerns other scripts than the rest, so its gain is its own.
Instructions are from `valgrind --tool=cachegrind`, with `GOMAXPROCS=1 GOGC=off GODEBUG=asyncpreemptoff=1`, as two rounds less one. The ratios are from single runs, and so are rough.

| Change | Script | Thousands of instructions | Time, to Valkey's |
|---|---|--:|--:|
| `libm` looks up a table and sums a short series | fractional powers | 1,361 → 256 | 48 → 2.4 |
| | logarithms and `exp` | 795 → 261 | 14 → 1.1 |
| And it reduces ordinary angles without `math/big` | angles | 5,524 → 569 | 26 → 1.3 |
| Whole powers by squaring | whole powers | 362 → 233 | 4.4 → 1.7 |
| `struct` reads its format without closures | pack and unpack | 800 → 249 | 5.1 → 1.0 |
| A table takes the program's bytes for a name, once that has been looked up | fields of a small decoded object | 650 → 204 | 4.4 → 0.5 |
| And the compiler hashes names | fields of a larger one | 636 → 191 | 2.9 → 0.9 |
| Numbers are hashed by two multiplications | counting by number | 667 → 598 | 1.7 → 1.6 |
| That, and `sprint` reads an array's holes | `sieve` | 1,266 → 1,224 | 2.4 → 2.3 |

The new `libm` gave the same bits as the old for 500,000 random arguments of each of its 13 functions.

**What remains.** `sieve` fills an array out of order, so its table is rebuilt many times, and Go's collector takes the old ones. In a short script, most of the time is now in the commands.
An instruction of ours takes about 60 of the processor's, of which about 15 only find the next one. To keep a pointer in place of an index should save some of those, at the price of more `unsafe`. We did not try it.

## How it was checked

- The comparison with Valkey now includes the text of every error. A new one tries patterns, `string.format`, lengths, the order of ties in a sort, mistakes and faults of syntax.
  With `-seeds 3000`, 570,000 random programs ran. They differed only in the 17th digit of a number that was passed to a command, in three seeds, as they did before.
- It found that an error which C raises inside a native, as when `table.sort` compares a string with a number, has no position. Ours had one.
- We first let a list that was filled backwards keep its later keys among the others, so `pairs` gave 1, 3, 2. A comparison with the old engine showed that. The array now takes them in.
- To set an absent key to `nil` makes C resize the table, which can change the length of one with holes. We do not copy that.
- Of Valkey's own tests of scripts, 105 of 120 pass, against 104 before. The rest need commands or `loadstring` that we lack, or pass our limits.
- The runaways have 15 new ones that aim at the fuel and the walk. Several old ones now meet another limit first.

## What it cost

- We own Lua's semantics, and the code uses `unsafe` for its values.
- The order of `pairs` and of the keys in `cjson.encode` changed, and it still is not Valkey's.
- A coroutine that has begun takes 5 KiB, since each stack has room for 256 registers so that none needs its bounds checked. A script can have about 3,000 at once, where Lunar allowed 5,000 at least.
