# B22: the unit never restarted a crashed node, and the container did not survive a reboot

**How it showed.** A node that crashes ends with status 2, which the unit took for a bad flag. The Docker recipe had no restart policy, and
after a reboot Docker would make `/run/tappet` again as root's, in which the node cannot write.

**Cause.** An exit status cannot tell what trying again will mend; and nothing made the witness directory at boot.

**Fix.** The unit restarts a node whatever ended it, and has no limit on starts, which would have left one down after five quick failures.
The recipe has `--restart unless-stopped`, and a `tmpfiles.d` rule makes the directory for user 65532. It is given by `--mount`, which never makes one.

**Tests.** `tools.TestTheServiceIsRestartedAfterACrash` and `tools.TestTheContainerIsStartedWithItsOwnWitnessAfterAReboot`. They read the shipped files.
Neither systemd nor Docker was itself run.

**Cost.** A node with a bad flag, or one that was removed, logs its error every second until its unit is disabled.
