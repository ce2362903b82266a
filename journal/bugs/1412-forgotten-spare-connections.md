# B1412: each spare connection that a firewall had forgotten failed a pop

**How it showed.** A model that tested the forwarder dropped the flows that had been idle for 20 s. The next 8 `BRPOP`s of 10 got `UNCERTAIN`.

**Cause.** A wait took a spare connection of up to a minute's age, unchecked.

**Fix.** A spare is closed after a second, which is as long as a shared connection is trusted.

**Test.** `dispatch.TestAWaitGetsNoConnectionThatHasLongBeenIdle`.

**Cost.** A worker whose jobs take over a second makes the forwarder connect anew for each wait.
