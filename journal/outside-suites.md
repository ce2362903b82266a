# What outside suites and libraries still fail

**The problem.** We aimed to pass 53 of 54 library checks with cluster clients, and 60 of 65 with plain clients on database 0. Nobody had counted them,
and Valkey's tests had not been run since commands began to cross groups.

## The 54 and the 65 cannot be counted

The study that made those checks kept neither their code nor their names. It kept only the commands that they sent, and how many checks needed each family.
So we replayed a list of 94 requests made from its commands, options and features of scripts, at the proxy and at a cluster address, and compared each reply with Valkey 9.1's.
Apart from the clock, two replies differed, both by design: a wait for keys of two slots, and an undeclared key of another slot in a script whose first key has a tag.

| What the study says that a check needs, and Tappet may refuse | Cluster checks | Plain checks |
|---|---|---|
| Tracking, if the check goes on to cache a read | 0 or 1 | 0 or 1 |
| `expired_keys` in `INFO`, if the check insists on it | 0 or 1 | 0 or 1 |
| An undeclared key that is only on the same node | 0 or 1 | |
| Blocking on keys of several slots. Celery does, but `BRPOPLPUSH` would pass | | 1 to 3 |
| `KEYS`, if it is in a script | | 0 or 1 |
| **So many would pass** | **51 to 54** | **59 to 64** |

This is an inference, and it assumes that the plain checks put no tags in their keys. It shows neither target to be met or missed.

## A new list, run with real libraries

We wrote a short use of each library below. The list is our own choice, and no Java library is on it. Queues got a `{tag}` only with cluster clients. Each check ran against
`tappet dev --nodes 3 --groups 6 --proxy …`, with no faults, and against Valkey 9.1, both alone and as a cluster of three. None was replayed. The checks are not in the repository.

| Language | Libraries | Proxy, database 0 | Cluster address |
|---|---|---|---|
| Python | redis-py 5.3, limits, Django's cache, django-redis, Flask-Caching, Flask-Session, dogpile.cache, APScheduler, RQ 2.4, Celery 5.6, Huey, arq | 17 of 19 | 9 of 9 |
| Ruby | redis-rb, Rack::Attack, rollout, Rails's cache, redis-namespace, redis-rack, Sidekiq 6 | 7 of 7 | 3 of 3 |
| PHP | phpredis and its sessions, Predis, six uses of Laravel 8, six of Symfony | 15 of 15 | 15 of 15 |
| Go | go-redis and its cache, rueidis, rueidislock, redigo, redsync, redislock, redis_rate, ulule/limiter, throttled, asynq, watermill, scs, gocraft/work | 15 of 17 | 13 of 15 |
| Node | ioredis, node-redis, Valkey GLIDE, mqemitter, and [the 18 that we had tried](other-libraries.md) | 22 of 22 | 19 of 19 |
| Tools | `redis-cli`'s `--bigkeys`, `--memkeys`, `--pipe` and `--cluster check`, `redis-benchmark`, redis_exporter, Perl's client | 6 of 6 | 5 of 5 |
| **All** | | **82 of 86** | **64 of 66** |

Valkey passed all 86, and 65 of the 66: it refuses a Redlock on two slots. Two more cluster checks are left out, because they failed in the same way on Valkey (dogpile.cache, and redis-py's `transaction`).

| Failure | Why | What works |
|---|---|---|
| rueidis's `DoCache`, and rueidislock, at both addresses | They need to be told when a key changes | A plain read, and the other lock libraries |
| Celery | It waits on lists in several slots | Database 1 |
| `reset` in limits | Its script sends `KEYS` | Database 1 |

Sidekiq and RQ passed with one queue. With two they get `CROSSSLOT` on database 0, and not on database 1.

We then tried more through the proxy, and none tripped: Bull Board with BullMQ's schedulers and metrics, GroupMQ, graphql-redis-subscriptions, aedes-persistence-redis, iovalkey,
both layers of Django Channels, Action Cable, Redis Commander, iredis, `rq info`, and `redis-cli --stat` and `--keystats`.

## Valkey's tests

Against one node, 1,345 of 1,412 pass. That is one more than before, since `CLIENT NO-TOUCH` is now accepted.

Those tests put the tag `{t}` on the keys of one command, so they never cross groups. We removed the tags, and ran all but two stress files through the proxy of one node with six groups.
Then 1,286 of 1,399 passed, where 1,332 had. Of the 46 new failures, 43 wait for keys of several slots, one depends on such a test's connection, and one on the length of a key's name.
In the last, a script still ran after `SCRIPT FLUSH` at the proxy. None showed a wrong result of a command across groups.

One earlier run had `SSCAN` miss a member. By mistake, a second copy of the suite was flushing the same server. That file then passed in five runs of five.

## What changed, and what did not

- The errors that Celery and limits get now name the numbered databases. `BGSAVE`, `ACL`, `MONITOR` and the setting for keyspace notifications name what takes their place.
- **Waiting on several slots** would let Celery use database 0, but a leader would have to hear of changes in another group.
- **`expired_keys`** is still missing. Every replica sweeps by itself, and replays its sweeps at a restart, so a true count needs new state where entries are applied. A constant 0 would be false. No tool above needed it.
- **`CLIENT NO-EVICT`** is still refused. It promises that a connection is never closed for its memory, and ours can be.
- **`CONFIG RESETSTAT`** stops nine tests, but they are there to read figures of `INFO`, such as `expired_keys` and the counts of errors, most of which we lack.
