# B812: After one kill, a Celery caller goes on waiting for a stored result (`user-celery-result-never-comes.py`)

A model that tested the product as a new user found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "crash or hang", and it takes an ordinary fault.

A failover loses a message while the subscription stays open, so Celery's `get()` waits for ever.

Hang of a promised client; an ordinary fault.

Twelve calls still waited over 10 s after their results were stored, in 3 of 3 runs. Kills of followers, which are the control, caused none, and nor did twelve planned stops of the leader. Celery rereads a result only when its subscription breaks, and the proxy hides that. I would offer to close subscribers' connections when messages may have been lost.

## State

It is open, and no fix has been tried yet. `open.TestCeleryResultNeverComes` shows it, and is marked as expected to fail.
