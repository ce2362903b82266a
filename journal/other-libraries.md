# Libraries that we had not tried

The commands were chosen from what one list of libraries sends. To see what that list had missed, we ran others through the proxy of three nodes, and against Valkey 9.1 as a control.
The build had commands across groups, but a script could not yet use undeclared keys of other slots.

| Library's own tests | Pass on Tappet | On Valkey | What failed |
|---|---|---|---|
| asynq 0.26, two packages | 270 | 271 | `INFO` lacked `used_memory_peak_perc`, which it now has |
| watermill-redisstream 1.4.5 | 42 | 42 | |
| bsm/redislock 0.10 | 23 | 23 | |
| ulule/limiter 3.11 | 3 | 3 | |
| gocraft/work 0.5.1 | 54 | 59 | One script ran out of its 100 ms. We read the four others that failed in a later run: two read on one connection without awaiting their writes on another, and two gave several writes only 10 ms |
| throttled 2.15 | 0 | 1 | It wants `TIME` to the microsecond, and a key to expire with no delay |

We also wrote a short use of each of 18 Node libraries and adapters. All pass on Valkey, and 14 passed on database 0.
Bull, BullMQ and rsmq build their keys' names inside scripts, and Bee-Queue blocks across slots. That is why scripts may now [borrow undeclared keys](lending.md), and why `BRPOPLPUSH` may cross slots.

Of the 15 that we could give a cluster client, 14 passed at the cluster address. Bull's client sent `INFO` on a subscribed connection and was refused. We had no control for that run.

On `3892c4e4`, which has both of those changes, all 18 passed on database 0, and all 15 at the cluster address. We do not know why Bull's client no longer failed there.
