# B700: a planned stop threw away popped items

**How it showed.** Two models, which tested public reports and a user's work, restarted nodes and the proxy with SIGTERM while workers waited in `BLPOP`. Acknowledged jobs were lost, and the `UNCERTAIN` made RQ and Celery workers exit.

**Cause.** A forwarder that was stopping treated its blocked clients as if they had left. It closed each try's connection with the reply unread.

**Fix.** A wait is now either abandoned, because its client has gone, or recalled. A recalled try is sent again under its token, in the form that cannot wait (`settleIfRecalled`). It gets the item from the retry record, or a Pending that is recorded, after which the try can take nothing. The client gets the item, or its connection is closed with no reply, as by Redis. `CLIENT KILL` and a changed password recall a wait too.
To half-close the try and read its last answer would need a second mechanism for when that answer is lost. A resend is a step that `spec/blocking.murphi` has already.

**Test.** `forward.TestAStoppingForwarderSettlesItsWaits`.

**Cost.** A stop takes one more commit. If the group cannot commit during the stop, the item can still be lost.
