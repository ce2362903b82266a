# Booking

The store kept every promise, and the code that we told users to copy still sold a seat twice.

`Confirm` was `SET seat ann IFEQ ann`: the hold's own value, without its expiry. An independent review stalled one connection for
4.5 s. Ann's `Extend` timed out, her `Confirm` succeeded, and then the `Extend` arrived, found `ann`, and put an expiry on the sold
seat. Ten seconds later Bob bought it. A `Release` freed a sold seat without even being late. [client.md](client.md#order) had said that
a write of unknown outcome may land after later ones, and that "conditions are the guard". This condition could not tell before from after.

## Why the tests missed it

- **The load had a protocol of its own.** It gave every write a new value, to make checking cheap, and that happened to be safe.
  So hours of torture never ran `Confirm`.
- **The one test of the helpers required the bug:** it confirmed a seat, released it, and expected `true`.
- **The checker answers another question.** The store did just as it was asked, so the history was linearizable.
- **The audit excused it.** A booking's claim ended when its owner first asked to change it, and an owner could release a sale.
- **No fault held a request up.** `timeouts` lost replies, so the request had always arrived before the client went on.
- **The examples were tested on the happy path,** through failovers. They never extended or released.

## The protocol

A value for sold would have mended the reproduction. Asking of every step "what if it comes last, or twice?" found more:

| What if | Choice | Turned down |
|---|---|---|
| Ann holds the seat again, and a step of her first hold arrives | The value has a random id, drawn by `Hold` | An order number from the caller: retrying an order uses it again |
| A buyer is called `sold:…` | State and id come first, and the name last | Forbidding names |
| `Extend` by one minute arrives after `Extend` by ten | The length is fixed by `Hold`, so a late extension only lengthens | A new value for each extension: after one of unknown outcome, the caller would not know what to expect |
| A `Hold` of unknown outcome arrives after its `Confirm` was refused, and a late `Confirm` then sells it | Only an acknowledged `Hold` gives a handle | A handle in every case. The price: such seats stay taken until the hold ends |
| A `Confirm` is repeated, and finds `sold:` | After a refusal, read the seat, and answer for the booking | `SET … GET`, which saves that read, but has no form for a party |
| The repeat is never sent | It says *unknown*, never *not done* | Passing the client's error on, which is true of the attempt and false of the sale |
| A caller confirms half of a party, or names a seat twice | The handle has the seats, and `Hold` refuses a repeat | Seats as an argument of every call |
| A ticket is given back | `Refund`, conditional on that sale | Nothing: users would send `DEL`, and a late one frees the next buyer's seat |

All of it rests on one invariant: a value that has gone never comes back. That is also why the read after a refusal is final.
Refusals are errors and not booleans, since `_, err :=` drops a boolean. Handles have no exported fields, and turn into text, because
a booking spans several web requests. The text is quoted as in Go; JSON strings would have mangled keys that are not UTF-8.

We looked for the same overflow as the client's in the server's handling of times, and found none (`TestNoLengthOfTimeOverflows`).

## Making the load use it

We could have shared only the building of commands. But three of the rows above are in what a call does with its reply, so the load calls
the desk itself, on whichever driver carries it. The desk's calls block, and the generator had been built to need no goroutines.

| A write is | Generator's CPU an operation, on 32 cores | Held to 2 cores | Write p50 there |
|---|---|---|---|
| a command that the load builds, as before | 42 to 48 µs | 9.2 to 10.2 µs | 2.1 to 2.7 ms |
| a goroutine | 51 to 55 | 11.3 to 12.2 | 8.5 to 9.1 |
| a new coroutine (`iter.Pull`) | 51 to 53 | 11.1 to 11.5 | 3.4 to 3.9 |
| **a coroutine from a pool** | 50 to 52 | 11.0 to 11.2 | 3.3 to 3.6 |

`[GOMAXPROCS=2] tappet bench --against-nothing --duration 6s`, three to six runs each, at a load average near 12. The figures include the
listeners, and on 32 cores are mostly the scheduler's spinning. We expected more of the pool, since growing stacks took 1.1 µs in a profile.
What remains is spread thin: the id, the desk's allocations, looking the owner up. Against a real cluster at the peak, in seven pairs of
`tappet bench --duration 8s --check=false`, the generator took a median of 1.6 µs more, on 8 to 15. The machine was too busy to compare waits.

The mix had to change. A sold seat is now refunded, where it used to be passed on or refunded. And in `bench` an owner waits for one call
before making the next: otherwise racing calls are refused, each then needs its read, and the p99 would be that of two round trips.
Torture lets them race (`--impatient`). At the peak 58 to 60% of writes change something, against 54 to 56% before.

## The audit, and the fault

The audit now goes by what each buyer was *told*, and by every read. It does not know that a sale has another value than a hold, so it
cannot share that mistake. `late-delivery` sends half of the writes over connections that jam, and delivers what they held after the
client has hung up. Some of those calls have given up by then, and others have succeeded by a second attempt.

With the old `Confirm` put back, and owners who wait for their answers:

| Fault, struck once | Runs in which the audit failed |
|---|---|
| `delay`, `timeouts`, `kill`, `pause`, `split` | none, of one each |
| `late-delivery`, as first written | 18 of 20 |
| `late-delivery`, with owners who confirm next after a call that had no answer | 60 of 60 |

`tappet torture --faults F --duration 0 --overlap=false --impatient=false --seats 500 --rate 3000`, built as
`TestTheAuditCatchesASaleThatIsTheSameValueAsItsHold` builds it. Delivering late was not enough by itself: the harm needs a sale between
the giving up and the arrival, and owners who chose at random seldom made one.

The test for a token that aged in the client's queue passed on the old code at first. It set a node's clock by a faults file with
serial number 0, which a node takes for no news. Only putting the bug back showed that.

## Examples that are safe to copy

A trial backend copied the README's commands into stock clients. When a leader was killed, go-redis resent a `SET … IFEQ` that had worked, got null, and told
the buyer that the hold had ended. The rule that covers this (read the seat after a refusal) was on another page. People copy commands, and not rules.

| Option | Verdict |
|---|---|
| A token on every step | Chosen for the manual's table: a repeat gets the first reply. It cannot be pasted from a README, as a token lasts 30 s |
| `GET` on the `SET` | Chosen for the README: the repeat finds its own value. `MSETEX` has no `GET` |

The same trial found that ioredis puts `keyPrefix` only on the keys of commands in its built-in table, so `ONCE k … SET k` held another key than `SET k`.

| Option | Verdict |
|---|---|
| Fix it in the server | Impossible: both keys are valid, and ioredis never asks `COMMAND` |
| Prefix the keys in the example's `sendCommand` | By reading: a pipeline has chosen its node by then, and a resend passes through it again |
| Wrap `Command._iterateKeys` (`keys.mjs`) | Chosen. It covers pipelines, plain connections and routing. The method is private, so the file checks at import that it has worked |

A program that uses `keyPrefix` without that file is still exposed. The manual says so beside the table.
`e2e/clients/resend_test.go` takes the commands from the README and the manual, and sends each twice.
