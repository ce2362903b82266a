# B3622: a rolling restart behind HAProxy failed and lost jobs of RQ

**Who found it.** A model that tested the clients. With round robin and TLS, 6 jobs failed before they had begun, in 5 runs of 7. With `balance source`, 34 were lost in 70 restarts.

**Cause.** RQ forks for each job, and the child opens a connection of its own, often at another node than its job came from. A node that was stopping passed health checks up to its last moment.
It then closed the connections that were logging in, and those that had yet to select a database. With `balance source`, HAProxy also went on choosing the closed port until three checks had failed, and hung up on those children.

**Fix.** It has three parts, which [the specification](../../spec/ends.md#a-planned-stop) states.

- An address fails checks from the start of its drain, and the drain lasts until each host that checks it has failed three.
- A client that is logging in when the port closes may finish, within 1 s of its arrival. Only then do the loops begin to stop.
- A connection under 0.3 s old is treated as one in a numbered database, since it may be about to select one.

| Other option | Why not |
|---|---|
| Stay for a fixed time. | HAProxy's defaults need 6 s, which every stop would pay, even with no load balancer. |
| Fail every `PING`. | Programs send it too, and go-redis resends a whole pipeline whose first reply is `LOADING`. |
| Stay until no new connection has come for a while. | A worker with long jobs connects rarely, so a silence shows nothing. |

**What failed.** The first version only answered a check with an error. With checks every 2 s, stops were too short and two new connections were lost.
HAProxy's `tcp-check expect` seems to wait for the reply that it wants until its timeout, so that the next check comes after 4 s. A failed check is therefore hung up on too.

**Result.** The tester's script passed twice, with 18 restarts and about 1,400 jobs each. With `balance source`, 20 restarts of five nodes lost none of 620 jobs. Those runs had checks every 0.5 s. With checks every 2 s and `balance source`, 10 restarts lost none of 553 jobs of RQ and 1,122 of Celery, and no call failed.
[The next page](3623-a-stop-lost-tasks-at-other-nodes.md#on-valkey) has the same workers on Valkey.

**Cost.** A stop behind a load balancer lasts for three of its checks. A program whose first command is `PING` gets `LOADING` from an address that is stopping.

**Test.** `forward.TestADrainLastsUntilItsLoadBalancerHasFailedThreeChecks` and `TestAClientThatIsLoggingInAtAStopIsServed`.
`TestADrainKeepsNoPopWaitingLongPastItsTimeout` used a lone `PING` to see that the port was still open, and now uses `ECHO`.
