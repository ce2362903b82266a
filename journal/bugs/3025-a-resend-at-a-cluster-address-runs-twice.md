# B3025: a resend at a cluster address runs twice

This bug is open. A trial cured it, and refused honest writes.

**How it shows.** A model that tested a record against the promises showed it on release 1.2.0. A write that is resent at a cluster address after a timeout runs twice.

**Cause.** A cluster address has no guard against copies that have no token.

**The trial.** A node knows that it had not answered a write when its client's input ended. `adc7b906` has it refuse one equal write within 3.5 s, if that one was 0.85 s old, and `ddd7022e` removes it.
The script passed twice, in 32 stalls. But a client on a healthy cluster sent 60 slow scripts, and closed its own half a second later. Another client's equal script then got `UNCERTAIN`, three times of three, and never without the trial.
A rule in the group, for writes whose commit is late, would spare that client. It would be a second guard beside the forwarders', and would miss any copy that goes to a new leader. We did not build it.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
