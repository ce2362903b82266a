# B1472: closing subscribers during an upgrade lost Celery's tasks

**Who found it.** A model that tested the fix of [B1301](1301-messages-lost-before-an-upgrade-is-finished.md), which caused it.

**How it showed.** Celery ran through six kills on a cluster whose upgrade had not been finished. Four confirmed tasks never ran.

**Cause.** That fix closed a slot's subscribers whenever a leader that logs no messages failed. A worker whose subscription is closed drops all its connections, including one whose pop has just taken a task, as in [B1025](1025-closing-lost-celery-tasks.md).

**Fix.** We undid the fix of B1301.

**Test.** `pubsub.TestWhereSubscriptionsMayGoOn` requires that a subscription passes from such a node to another.

**Cost.** B1301 is open again.
