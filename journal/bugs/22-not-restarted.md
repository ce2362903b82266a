# B22: the unit never restarted a crashed node, and the container did not survive a reboot

Found by an independent review of `8d8a9ea`.

**How it showed.** A node that crashes ends with status 2, which the unit took for a bad flag. The Docker recipe had no restart policy, and
after a reboot Docker would make `/run/tappet` again as root's, in which the node cannot write.

**Cause.** An exit status cannot tell what trying again will mend; and nothing made the witness directory at boot.

**Fix.** The unit restarts a node whatever ended it, but for its removal, and has no limit on starts, which would have left one down after five quick failures.
The recipe has `--restart unless-stopped`, and a `tmpfiles.d` rule makes the directory for user 65532. It is given by `--mount`, which never makes one.

**Tests.** `tools.TestTheServiceIsRestartedAfterACrash` and `tools.TestTheContainerIsStartedWithItsOwnWitnessAfterAReboot`. They read the shipped files.
Neither systemd nor Docker was itself run.

**Cost.** A node with a bad flag logs its error every second until that is mended.

**Review.** An independent review found that a removed or replaced node was restarted for ever, as it had been before. Once its directory was deleted, as its own error advises,
it would join again unasked. Such a node now ends with status 3, not 1, and the unit leaves it down: `tools.TestTheServiceLeavesARemovedNodeDown`. Docker cannot tell statuses apart, so there the container must be removed first.
