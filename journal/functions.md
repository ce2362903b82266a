# Libraries of functions

**The problem.** A script is a cache, which a client refills after `NOSCRIPT`. A library is state: no client sends it again, so every address must have it as soon as `FUNCTION LOAD` has answered.
No address may run the old code after a `REPLACE`, even one that was paused or cut off. And an `FCALL` may cost no more than an `EVALSHA`. [spec/functions.md](../spec/functions.md) has the rules.

## Where a library lives

We built only the last of these. Each of the others fails a requirement, or needs all that the last one needs and more.

| Design | Why not |
|---|---|
| In group 0, which each call asks | It doubles the round trips, and makes one group the limit of the whole cluster. |
| In the map, spread by gossip | A node that was paused runs the old code until it hears. Backups do not have the map. |
| In one group, with a lease for each address | A wrong clock would give a wrong answer, which only `--leases` may risk. Each change waits for a lease to end, and every call fails while that one group is down. |
| In one group, cached at each address, with a version in every group's log that refuses older callers | It still writes to every group, and passes a number through handoffs and restores. On top of that come a cache, a way to refill it, and a new refusal that forwarders must hide. It would save memory. |
| As keys in a hidden slot | Backups would come for free, but each call would borrow from that slot's group. |
| **A copy in every group's state** | A change costs a commit in each group, and needs them all. Each replica keeps up to 512 KiB. |

With a copy in each group, the question of a stale address does not arise. Addresses have no code, and a stale leader can already answer nothing.
Snapshots, digests, backups, salvage and the archive all carry a group's notes, so they needed no change. Handoffs and restores go by slots, and each got one more step.

- **The catalog goes whole.** To send only the change would need each group to have all earlier ones. With whole catalogs and "the newer wins", any step may come late or twice.
- **The taker gets it in a step of its own,** and not with the Take. The overlay does not follow the catalog, so this way no call depends on when a leader first serves slots that it has taken.

## Making a change one instant

The first design gave each group the new catalog in one round, so old code ran after new ([B2040](bugs/2040-old-functions-ran-after-new.md)). Only the last of these was built.

| Design | Verdict |
|---|---|
| Keep one round, and mend a change whose address has died | It ends the lasting split, but a caller still sees the new code for one key and then the old for another. |
| Let a group that has a staged catalog ask a deciding group, and run the old code if the change is undecided | The answer is stale by the time that the call runs. |
| Two rounds, with a deciding group that may also abort | Calls would go on when a group stops in the middle of a change. But every group must keep two catalogs, and there is a third kind of step, for a window of one commit. |
| Hold only the functions that the change touches | The catalog would have to list them. The library that is being deployed is usually the one in use. |
| **Two rounds, and anybody may finish them** | Chosen. The two forms differ only in the last bit of the version, so "the newer wins" still orders every step, and snapshots, backups and handoffs need nothing new. |

- **Waiting calls cause the mending.** No node polls the groups, and a change that nobody waits for stays as it is. A caller may be a user who may not change libraries, so its node does the work, over the peers' port.
- **`LIST` now asks one group.** It used to ask all, and show the oldest copy.
- **The model found a hole in the first draft.** A group that had been recovered from an old copy could give its slots to a taker whose catalog was released, later than the giver's, and still out of date. So a Pause waits for the release too.

With three nodes, 12 groups and a proxy on three busy cores, redis-py made 20 changes while six threads called. A change took a median of 14 ms through the proxy, and the slowest call took 21 ms. With a library of 120 kB those were 47 and 74 ms. These are single runs.

A model also made 653 changes at random addresses in 70 s, with 15 kills and pauses, 8 splits and 7 backups. None of 103,390 calls and lists by go-redis saw old code after new, 47,230 pipelined writes kept their order, and the three backups that were restored had one version for every key.

## Running a function

A connection attaches a script that has only the function's name. So pacing, the forwarder's routes, tokens, transactions and borrowing treat a function as a script, with no code of their own.
The leader finds the name in an index of its catalog, which all groups of the process share. It compiles a library at its first call, on the loop.

Nothing that a run makes outlasts it, so a call runs the library's top level anew. As in Valkey, `LOAD` gives that level no globals but `redis`, so it does the same every time.
A callback that has captured no variable is kept after its first call, and later calls skip the top level. Local functions and constants do not count, since the compiler has folded those.

## What it costs

These are µs for a call, from `go test ./internal/script -bench 'Scripts|Functions'`. They are medians of five runs on three cores of a busy machine, with the range. The library has 50 other functions.

| | As a script | As a function | As one that uses a table of its library |
|---|--:|--:|--:|
| `empty` | 0.55 (0.48–0.77) | 0.64 (0.51–0.74) | 6.0 (5.8–9.6) |
| `release` | 1.7 (1.5–1.9) | 1.8 (1.6–2.1) | 7.0 (6.5–9.7) |
| `limiter` | 6.0 (5.4–6.4) | 7.1 (5.8–7.2) | 13 (11–14) |

So to keep the callback gains about 0.1 µs for each function of the library. The first two columns overlap, and in an earlier set of runs `limiter` was quicker as a function.

These are thousands of requests a second, in two alternating runs of `valkey-benchmark -c 50 -P 8 -n 40000`, against one node on the same three cores. The script is one `INCR`.

| | `EVALSHA` | `FCALL` |
|---|--:|--:|
| Cluster address, keys with a `{tag}` | 146, 143 | 152, 163 |
| Proxy, keys with a `{tag}` | 117, 120 | 135, 117 |
| Cluster address, keys without one | 133, 152 | **32, 36** |
| Proxy, keys without one | 90, 90 | **26, 26** |

On that node, with four groups, a small library took 13 ms to load, and one of 1,000 functions in 112 kB took 29 ms. Both include starting `valkey-cli`.

## What is left

- **A pipeline of calls whose first key has no tag misses the target.** A connection goes by a script's text to know that it keeps to its declared keys, and it has no function's text. So each call runs alone, as a long script does.
  An address could guess from the catalog that it last saw, but the leader would then have to send back a call whose guess was stale. By then the calls behind it, in other groups, have run. The two rounds of a change do not help, since they do not reach the addresses.
- A function that uses a table of its library pays for the top level in each call. Tables that no function changes could be built once.
- A cluster client's change is asked of every group by every node, which we have not tried in a large cluster.
- The simulator plays no change of a catalog. The tests on real processes cover a paused leader, a restart, a split during changes, both kinds of restore, `tappet recover`, and an address that dies in the middle of a change.
- There is no `FUNCTION DUMP` or `RESTORE`, and `tappet import` only says that it has not copied the libraries.

## Beside Valkey

Of the 89 tests in Valkey 9.1's `functions.tcl` that its own cluster passes, 76 pass. Seven need `DUMP` or `RESTORE`, and three need `CONFIG SET` to kill a script. One reads Lua's memory from `INFO`, one passes our 512 KiB, and one wants other words for an error.
Its `scripting.tcl` can send every script as a function, and 80 of those 89 pass. The rest need commands or `loadstring` that we lack, or pass our limits.

For 22 bad libraries, our error was the same as Valkey's, byte for byte. An error at run time names the function, which Valkey 9.1 leaves out. redis-py and ioredis were run by hand, as cluster clients and through a proxy, and the tests use go-redis.
