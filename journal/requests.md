# One shape of request, and one owner of its order

## The problem

A command was a struct whose eleven fields changed meaning with its verb, so a new one touched seven places, and nothing could hold two commands or a nested reply.
The order of a pipeline was kept by a map of bars that `front` and `group` both changed, and by a second map in each leader. Groups called `front` from the middle of a turn.
So `front` could not move to another thread, and nothing kept a later command from reaching a slot's new group while an earlier one waited at the old.

## What was built

**A request is a batch of argument lists for one slot,** and a command is one row and one function. A lone command, a transaction, a script and a forwarded pipeline are all batches.
Retry records hash the batch's encoding. Those of the last release hashed another, so a repeat that meets one gets `UNCERTAIN`, and does not run.

**A stream has a half for each side** (`group/stream.go`). These were the options for a bar, which the group raises and the connection lifts. Only the last was built.

| Option | Verdict |
|---|---|
| A flag under a lock, or an atomic one | It costs every request a shared cache line. A request that was sent before the lift, and is still on its way, would pass |
| Lifting starts a new stream | A read in the new stream would not see an unanswered write of the old one |
| Each request carries the last reply that its client may have seen. It runs only if no later request of its stream was turned away | The sides share nothing, and lifting all of a connection's bars is one assignment |

The engine hands over a turn's answers as one list. The only thing of `front`'s that a group still changes is the account of large replies, which is now atomic.
An allowance that is fixed before the turn would have to be either the largest reply for every connection, or too small for an honest one.

We expected to end with less code. The change added 387 lines and removed 239, without tests, since it also pins routes, pools streams and splits files.

## What it costs

This is a node's CPU time for one command, in microseconds: the median of 11 runs in turn of `redis-benchmark -n 500000 -P 100 -c 20 -r 100000 -d 64`, on a single node with 12 groups.
The machine had a load of over 100 on 32 cores, so trust only the ratios.

| Build | `GET` | `SET` |
|---|--:|--:|
| cd4e996 | 1.62 | 3.64 |
| With a table of keys for each slot, just before batches | 1.97 | 5.07 |
| With batches, streams, all the data types and scripts (0de14530) | 2.32 | 5.81 |

**So plain commands got slower, which they were not meant to.** No one place has the second step. In a profile of `front` alone, a `GET` takes 490 ns, of which finding and
closing its stream takes 78 and finding its row 19. That lookup used to be the engine's, and now leaves the engine's thread along with `front`.
Much of the first step is in `kv.Prefetcher.Fetch`, which waits for a slot's own cache misses one key at a time.
`BenchmarkCell` allocates as often as before: 0 times for a read, and 87 for a write on five nodes. `BenchmarkPipeline` allocates 4 times where it was 3, all in its stand-in for the store.

Of 8,000 random commands, most of them wrong, every one that succeeded in either build got the same reply from both. A command with two mistakes may be told of the other one.

## Limits

A train's seat map is an `MGET` of 4,500 keys, and the limit was 4,096 arguments. The parser began a command afresh with each piece of it, which only that low limit made bearable.
It now resumes, and skips a command that is too large without keeping it.

Raising the limit to 131,072 was not enough. A `DEL` of that many keys took 450 to 540 ms of CPU, and on three busy nodes its leader was replaced. So keys count towards a request's
limit on work, which allows about 100,000 to be read and 35,000 to be written. Beside such requests, the slowest `PING` then took 80 ms, where it had taken 418 on a busier machine.
Seven of them in a row still made the node seem slow, so that it handed its group over. That is left to `leading`.

redis-py writes a whole pipeline before it reads. With 16 MiB of replies unread the node stopped reading, and each side waited for the other. After 10 s the node sent one error and closed,
and the client, short of replies, sent everything again. The node now takes in up to 32 MiB of commands from a client that has read nothing for a second or two. Commands are usually far
smaller than their replies, so this is cheaper than keeping more replies. Beyond that, each command that was not run gets the error, which the client then shows.

## Admission stays as it is

The aim was two budgets, of requests and of replies, and the fair queue. Replies now have their own account. The two windows, the lanes and the lines remain, because each has a test that one budget of
requests would not pass: a stalled group must not hold up another's large writes, and a crowd of single calls must not shut out a pipeline. That was reasoned, and not tried.
