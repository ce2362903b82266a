# Trying to break the forwarder's new rules

A model that had written none of it tested [patience](forwarder-patience.md), the retries, [subscriptions](../spec/subscriptions.md), [embargoes](embargoes.md) and `TIME` on running clusters for about half an hour.
Most had three nodes and a proxy, on four cores of a machine that was overloaded. So no figure here says anything about speed.

## What broke

All four finds came from one method or its sequels. Each of 130 clients drew a timeout, a way to close, a pause before resending, a database, an address and one of 18 shapes of pipeline. Each counted its calls, and had a counter of its own. They went through seven stalls, of nodes or of the forwarder.

| Bug | A write ran twice if it | State |
|---|---|---|
| [B1785](bugs/1785-a-large-write-ran-twice-after-a-pause.md) | had 70 kB, and the proxy stood still | Fixed |
| [B1786](bugs/1786-a-write-behind-a-stalled-request-ran-twice.md) | was behind a stalled `WATCH` or pop | Fixed |
| [B1787](bugs/1787-a-given-up-write-ran-after-a-pause.md) | came on a new connection or behind `INFO`, and the proxy stood still | Fixed |
| [B1788](bugs/1788-a-pipeline-in-pieces-runs-twice.md) | was answered before the rest of its pipeline was sent | Open |

Three of them lie in how `front` tells the rule what has happened, which the simulator does not run. After the first two fixes, a second seed found nothing, although B1787 was still there. It took a directed test to show that every time.

The same happened to ioredis with `socketTimeout: 1000` when the proxy was restarted during a stall. A new process has no marks, and the manual now says so.

## Errors in a healthy cluster that 1.1.0 did not give

These follow from the rule, and stay. In each, the forwarder cannot tell the client from one that has timed out.

- A client closes while it is blocked in a pipeline, such as `INCR` with `BLPOP`, or `BRPOP` with `LLEN`. The next equal pipeline of its host within 3.5 s is refused once.
- A client reads all the replies to a pipeline that took a second, and then closes with a reset. The same follows.

## What held

| Load | Faults | Check |
|---|---|---|
| Six publishers, by `PUBLISH`, scripts and transactions across two feeds; ten subscribers that kept joining and leaving; pops; equal `INCR`s that were resent; scripts that stored `TIME` in borrowed keys | None; or stalls, cuts, kills, restarts, splits, backups and pauses of the proxy | No gap, repeat or disorder in 1,702 subscriptions. No item was lost, no counter passed its calls, and `TIME` never went back or was refused. |
| The same, with nodes going back and forth between 1.1.0 and this build, and a proxy of each | Splits, kills and stalls | Two messages were lost before a `RESET`, both at addresses of 1.1.0, which has that bug. |
| go-redis, redis-py, redis-rb, node-redis, and ioredis in three settings, in databases 0 and 1 | Restarts and pauses of the proxy, stalls and a kill | Of 56,000 acknowledged pushes none was lost, and only the four of ioredis above ran twice. |
| Sidekiq, BullMQ, RQ and Celery together, at a proxy | Nine kinds, with stalls of 7 s | The first three ran every job once, and kept their workers. |
| Leaving a channel or a pattern | Full memory, a proxy cut off from one or two nodes, growth from three nodes to seven, a restart of all, limited users, a change of password | Each subscriber had its messages, or was closed for its old password. |
| Pipelines that mix scripts, journeys and `PUBLISH`, at every kind of address | None, or a stall of the channel's leader | The order held. |
| Equal writes in pipelines of 60,000, slow readers, clients that close their own half, `valkey-cli --pipe`, 50,000 channels | None | The answers were those of 1.1.0. |
| 9,000 clients that wrote, popped or subscribed, and left | An outage of 45 s | The proxy stayed under 100 MiB. |

Celery 5.2's workers often stop taking tasks after their server restarts. That looked like our bug, but they do the same with Valkey.
At one node's plain address with no load balancer, a planned restart of that node lost the job that each of RQ's two workers had just taken. Only a proxy let workers finish before it stopped ([B1820](bugs/1820-a-restart-of-a-node-ended-a-busy-worker.md)).

We did not try wrong clocks, `tappet recover`, a restore, or Jedis and Redisson themselves.
