# B1070: go-redis was taken for Sidekiq

**How it showed.** A model that tested the forwarder sent `ZADD schedule` from a nameless go-redis. In a later stall of 5.5 s, each of its writes ran twice.

**Cause.** The fix of B1020 gave such a connection the long patience for good.

**Fix.** Only the commands that move the job get it, and not on a connection that greets as go-redis 9 does.

**Test.** `forward.TestGoRedisIsNotKeptWaitingForUsingSidekiqsKeys`.

**Cost.** Sidekiq's other commands get an error after 1.7 s, as in release 1.0. A go-redis 8 that queues jobs exactly as Sidekiq does still cannot be told from it, and may queue one twice.
