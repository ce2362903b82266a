# B3007: a plain address uses up its node's files

This bug is open. No fix has been tried. Its script has passed twice on later builds, and nobody has traced why.

**How it shows.** A model that tested crowds of connections showed it on release 1.2.0. With a limit of 1,024 files, 320 ordinary clients of eight users at a plain address use up all of a node's files, though it admits 512. It accepts nothing and saves no snapshot, but goes on leading, so writes through other nodes fail too.

**Cause.** A forwarder's own links grow with its users times the nodes, and are not counted against the limit on files.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
