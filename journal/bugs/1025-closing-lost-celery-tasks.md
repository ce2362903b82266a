# B1025: closing a worker's subscription lost Celery's tasks

**How it showed.** Found by a model that tested the fixes of B799 and B812. Celery lost 2 to 7 acknowledged tasks in each run in which the proxy could not reach a node for 2.5 s, had a connection reset, or met an outage of 8 s.

**Cause.** The proxy closed subscribers whenever it could not rule a loss out. A worker that loses its subscription drops all its connections, and we infer that one of those had just popped a task. Celery also lost one on Valkey after `CLIENT KILL`.

**Fix.** A listener resumes by place at the same leader too. If a leader is out of its reach, it listens to a follower, which has the same log. Below format level 11 it closes nobody at a change of leader, as the earlier release did not.

**Test.** `publishing.TestSubscriptionsOutlastADetour`, `TestASubscriberMissesNothingIfItsLeaderHangsUpOnItsForwarder` and `pubsub.TestWhereSubscriptionsMayGoOn`.

**Cost.** B812 remains until `upgrade finish`, and until then a lost connection to the same leader still closes subscribers. A worker can still lose a task when it is closed for a real gap,
which includes a restart of all of a group's nodes before it has heard their last word. A hub keeps its 8 MiB for a minute.
