# B3900 and B3901: a program's `PING` passed for a health check

**Who found them.** A model that read the fix of B3622, which had caused them. It showed them in a test rig with the real kombu and redis-py, and not on a cluster. No release had them.

**How they showed.** With no password, Celery begins each connection with `PING`. In a drain that got `LOADING`, even with no load balancer (B3901).
Behind a balancer, three such connections used up its three checks, so the port closed after 0.4 s and not after 6.1 s (B3900).

**Cause.** Any first `PING` counted as a check.

**Fix.** A `PING` that is followed by anything but `INFO` or `QUIT` is taken back. Only a host that has two checks left gets the error. If its programs begin with `PING` too, its failures are not counted, and it gets the whole 9 s.

**What is left.** Behind a balancer, such a program still gets `LOADING` in a drain, since its first bytes are those of a check.

**Cost.** A host that checks less often than every 3 s is no longer told of a drain. It never was waited for.

**Tests.** `front.TestADrainFailsNoPingOfAHostThatHasOnlyPrograms` and `TestProgramsPingsDoNotUseUpTheChecksOfTheirLoadBalancer`. A test of the drain has its `PING` back, which had been changed to `ECHO` to get past B3901.
